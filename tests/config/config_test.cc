#include "config/config.h"

#include <fstream>

#include "base/text_file.h"
#include "config/settings_table.h"
#include "stage/load_config.h"
#include "support/expect_error.h"

namespace farpipe {
namespace {

const std::filesystem::path kSourceDirectory = std::filesystem::canonical(FARPIPE_SOURCE_DIR);
const std::filesystem::path kFenmarkPath = kSourceDirectory / "configs/fenmark.toml";

Digest GetFenmarkDigest(const std::vector<std::string>& overrides) {
  return ComputeDefinitionDigest(LoadConfig(kFenmarkPath, overrides).definition);
}

TEST(ConfigTest, TheMainJobsSampleTheirBackwardPass) {
  for (const char* path : {"configs/fenmark.toml", "configs/fenmark-1300m.toml"}) {
    for (const std::vector<std::string>& overrides :
         {std::vector<std::string>(), {"training.steps=9"}, {"training.steps=30"}}) {
      EXPECT_EQ(LoadConfig(kSourceDirectory / path, overrides).definition.training.backward,
                "sampled")
          << path;
    }
  }
}

TEST(ConfigTest, OnlyTheSmallMainJobDelaysMicrobatches) {
  EXPECT_EQ(LoadConfig(kFenmarkPath, {}).definition.training.delayed_microbatches, 32);
  EXPECT_FALSE(
      LoadConfig(kSourceDirectory / "configs/fenmark-1300m.toml", {}).definition.HasPartialDelay());
}

TEST(ConfigTest, ReadsTheMainJob) {
  const Config config = LoadConfig(kFenmarkPath, {});
  EXPECT_EQ(config.definition.GetStageCount(), 8);
  EXPECT_EQ(config.definition.GetTokensPerStep(), 64 * 2048);
  EXPECT_EQ(config.data.train.at(0), kSourceDirectory / "configs/../data/corpus/train_*.bin");
  EXPECT_EQ(config.cluster.workers.at(2).speed, 0.5);
  EXPECT_EQ(config.cluster.links.at(1).round_trip_ms, 90);
  EXPECT_NO_THROW(ValidateCluster(config));
}

TEST(ConfigTest, IgnoresByteOrderMarkAndCarriageReturns) {
  const std::string text = ReadTextFile(kFenmarkPath);
  std::string windows_text = "\xef\xbb\xbf";
  for (const char character : text)
    windows_text += character == '\n' ? "\r\n" : std::string{character};
  EXPECT_EQ(FormatConfig(ParseConfig(windows_text, "/", {})),
            FormatConfig(ParseConfig(text, "/", {})));
}

TEST(ConfigTest, FormattedTextParsesToTheSameConfig) {
  const std::string text = FormatConfig(LoadConfig(
      kFenmarkPath, {"compression.boundary.2.ratio=16", "optimizer.epsilon=1.25e-17",
                     "optimizer.clip_norm=1e18", "data.train=/a \"quoted\" \xc3\xa9\\dir/*.bin"}));
  const Config config = ParseConfig(text, "/elsewhere", {});
  EXPECT_EQ(FormatConfig(config), text);
  EXPECT_EQ(config.definition.compression.boundaries.at(2).ratio, 16);
  EXPECT_EQ(config.data.train.at(0), "/a \"quoted\" \xc3\xa9\\dir/*.bin");
}

TEST(ConfigTest, OverridesAcceptTomlAndBareStrings) {
  const Config config =
      LoadConfig(kFenmarkPath, {"optimizer.name=adamw", " optimizer.decay = \"cosine\" ",
                                "model.layers_per_stage=[2, 3]", "data.train=shards/*.bin"});
  EXPECT_EQ(config.definition.optimizer.name, "adamw");
  EXPECT_EQ(config.definition.optimizer.decay, "cosine");
  EXPECT_EQ(config.definition.model.layers_per_stage, (std::vector{2, 3}));
  EXPECT_EQ(config.data.train.at(0), std::filesystem::current_path() / "shards/*.bin");
}

TEST(ConfigTest, PatternCharactersInTheBaseDirectoryAreLiteral) {
  EXPECT_EQ(ParseConfig("data.train = '*.bin'", "/runs[1]", {}).data.train.at(0),
            "/runs\\[1]/*.bin");
}

TEST(ConfigTest, ErrorsNameTheSetting) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"training.step=3", "unknown setting training.step;"},
      {"trainig.steps=3", "unknown setting trainig.steps;"},
      {"training.steps", "--set expects table.key=value"},
      {"training.steps=0", "training.steps must be an integer from 1"},
      {"training.steps=2.5", "training.steps must be an integer"},
      {"training.steps=many", "training.steps must be an integer"},
      {"optimizer.learning_rate=nan", "optimizer.learning_rate must be a number"},
      {"optimizer.name=sgd", R"(optimizer.name must be one of "muon", "adamw")"},
      {"model.hidden_size=500", "model.hidden_size (500) must be divisible by"},
      {"model.hidden_size=504", "must be even"},
      {"model.num_key_value_heads=3", "must be divisible by model.num_key_value_heads (3)"},
      {"model.head_dim=7", "model.head_dim (7) must be even"},
      {"model.head_dim=32768", "x model.head_dim (32768) must be at most"},
      {"model={qk_norm=true,qkv_bias=true}", "set model.attention_bias instead"},
      {"model.rope_scaling.low_freq_factor=4", "high_freq_factor (4) must exceed"},
      {"training.end_of_document_token=4096", "must be below model.vocab_size (4096)"},
      {"model.layers_per_stage=[]", "model.layers_per_stage must list"},
      {"compression.anchors=1", "compression.anchors must be true or false"},
      {"compression.boundary.7.ratio=4", "compression.boundary.7"},
      {"cluster.workers=[{name='../a'}]", "cluster.workers[0].name must be"},
      {"cluster.workers=[{name='a',site='us east'}]", "cluster.workers[0].site must be"},
      {"cluster.workers=[{name='a'},{name='a'}]", "cluster.workers[1].name \"a\" is used twice"},
      {"cluster.workers=[{name='a',sped=1}]", "unknown setting cluster.workers[0].sped"},
      {"cluster.links=[{sites=['east']}]", "cluster.links[0].sites must name two"},
  };
  for (const auto& test_case : cases) {
    EXPECT_ERROR(Error, LoadConfig(kFenmarkPath, {test_case.first}), test_case.second);
  }
  EXPECT_ERROR(Error, ParseConfig("[model]\nhidden_size = = 3", ".", {}), "line 2");
  EXPECT_ERROR(Error, LoadConfig("missing.toml", {}), "missing.toml: No such file");
  EXPECT_ERROR(Error,
               ValidateCluster(LoadConfig(kFenmarkPath, {"cluster.workers=[{name='a',stage=0}]"})),
               "no worker for stage 1");
}

TEST(ConfigTest, DigestCoversTheDefinitionOnly) {
  const Digest digest = GetFenmarkDigest({});
  EXPECT_EQ(GetFenmarkDigest({"data.train=other", "checkpoint.keep_last=7", "cluster.links=[]",
                              "compression.ratio=8.0", "optimizer.weight_decay=-0.0"}),
            digest);
  EXPECT_NE(GetFenmarkDigest({"training.seed=2"}), digest);
  EXPECT_NE(GetFenmarkDigest({"optimizer.learning_rate=0.020000000000000004"}), digest);
  EXPECT_NE(GetFenmarkDigest({"compression.boundary.0.ratio=4"}), digest);
}

TEST(ConfigTest, EverySettingIsDocumented) {
  const std::string manual = ReadTextFile(kSourceDirectory / "docs/configuration.md");
  Config config;
  for (const Setting& setting : ListSettings(config)) {
    EXPECT_NE(manual.find("`" + setting.name.substr(setting.name.find('.') + 1) + "`"),
              std::string::npos)
        << setting.name << " is missing from docs/configuration.md";
  }
}

// A setting without a legacy value would be added to the definition of every stored run.
TEST(ConfigTest, KeepsTheLinesOfReleasedDefinitions) {
  std::ifstream file(FARPIPE_SOURCE_DIR "/tests/config/definition-0.1.0.txt");
  std::vector<std::string> lines;
  for (std::string line; std::getline(file, line);) lines.push_back(line);
  const RunDefinition stored = ParseDefinition(lines);
  EXPECT_EQ(ListDefinition(stored), lines);

  Config config;
  ResolveDefinition(config, &stored);
  EXPECT_EQ(ListDefinition(config.definition), lines);

  lines.emplace_back("model.later_setting = 3");
  EXPECT_ERROR(Error, ParseDefinition(lines), "model.later_setting = 3, which needs a later");
}

TEST(ConfigTest, TakesUnsetSettingsFromTheStoredRun) {
  const RunDefinition stored =
      LoadConfig(kFenmarkPath, {"optimizer.beta1=0.5", "optimizer.beta2=0.6"}).definition;
  const Config config = CompleteConfig(ReadConfig(kFenmarkPath, {"optimizer.beta2=0.7"}), &stored);
  EXPECT_EQ(config.definition.optimizer.beta1, 0.5);
  EXPECT_EQ(config.definition.optimizer.beta2, 0.7);
}

}  // namespace
}  // namespace farpipe
