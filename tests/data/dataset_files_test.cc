// What a Dataset does with its files: changes, records, weights and tokenizers.

#include <fstream>
#include <map>
#include <numeric>
#include <set>

#include "data/dataset.h"
#include "data/shard_writer.h"
#include "data/test_files.h"
#include "data/tokenizer_record.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

constexpr SamplingSettings kSettings = {.seed = 1, .vocab_size = 1 << 20, .sequence_length = 4};

class DatasetFilesTest : public FileTest {
 protected:
  DatasetFilesTest() { fs::create_directory(GetPath("run")); }

  // Writes `count` consecutive tokens, and returns the shard's path.
  std::string WriteShard(const std::string& prefix, int first_token, int count,
                         const TokenizerIdentity& tokenizer = {.vocab_size = 1 << 20}) const {
    std::vector<int32_t> tokens(count);
    std::iota(tokens.begin(), tokens.end(), first_token);
    fs::create_directories(fs::path(GetPath(prefix)).parent_path());
    ShardWriter writer(GetPath(prefix), tokenizer, count);
    writer.AppendTokens(tokens);
    return writer.paths().front();
  }

  static void ExpectOpenError(const DataSources& sources, const std::string& regex) {
    EXPECT_THAT([&] { Dataset::Open(sources, kSettings); }, ThrowsError(regex));
  }
};

TEST_F(DatasetFilesTest, ChangedFileIsNeverReturned) {
  const std::string path = WriteShard("train", 0, 9);
  const Dataset dataset = Dataset::Open({{path}}, kSettings);
  const std::vector<int32_t> expected = dataset.ReadTrainingSequences(0, 2);
  const auto read_tokens = [&] { dataset.ReadTrainingSequences(0, 2); };
  WriteShard("train", 1, 9);
  EXPECT_THAT(read_tokens, ThrowsError("train_000000.bin changed after the run started"));
  fs::resize_file(path, 1030);
  EXPECT_THAT(read_tokens, ThrowsError("train_000000.bin is truncated"));
  WriteShard("train", 0, 9);
  fs::rename(WriteShard("other", 5, 9), path);  // The open file is unaffected.
  EXPECT_EQ(dataset.ReadTrainingSequences(0, 2), expected);
}

TEST_F(DatasetFilesTest, RecordSavesReadingUnchangedFiles) {
  const DataSources sources{.train_patterns = {WriteShard("train", 0, 200'000)},
                            .validation_patterns = {WriteShard("val", 7, 9)},
                            .record_directory = GetPath("run")};
  std::set<std::string> scanned_phases;
  const auto open_and_save = [&] {
    scanned_phases.clear();
    const Dataset dataset = Dataset::Open(
        sources, kSettings,
        [&](std::string_view phase, int64_t, int64_t) { scanned_phases.emplace(phase); });
    dataset.SaveRecord(sources.record_directory);
    dataset.ReadTrainingSequences(0, 20);
    return dataset.digest();
  };
  const Digest digest = open_and_save();
  EXPECT_EQ(scanned_phases.size(), 2);
  EXPECT_EQ(open_and_save(), digest);
  EXPECT_THAT(scanned_phases, testing::IsEmpty());
  EXPECT_THAT([&] { Dataset::Open(sources, {.vocab_size = 9, .sequence_length = 4}); },
              ThrowsError("model.vocab_size is 9"));

  for (const auto& entry : fs::directory_iterator(GetPath("run/data_index"))) {
    std::fstream(entry.path()) << "damage";
  }
  EXPECT_EQ(open_and_save(), digest);
  EXPECT_EQ(scanned_phases.size(), 2);

  fs::rename(WriteShard("other", 1, 200'000), sources.train_patterns[0]);
  EXPECT_NE(open_and_save(), digest);
  EXPECT_THAT(scanned_phases, testing::ElementsAre(testing::HasSubstr("train_000000.bin")));
  EXPECT_EQ(std::distance(fs::directory_iterator(GetPath("run/data_index")), {}), 2);
}

TEST_F(DatasetFilesTest, FileOnBothSidesIsRefused) {
  WriteShard("train", 0, 9);
  const std::string path = WriteShard("val", 9, 9);
  ExpectOpenError({{GetPath("*.bin")}, {path}}, "both match .*val_000000.bin;");
  fs::create_symlink(path, GetPath("train_link.bin"));
  ExpectOpenError({{GetPath("train_*.bin")}, {path}}, "both match .*train_link.bin, as .*val_");
}

TEST_F(DatasetFilesTest, SourcesTakeTurnsByWeightAndHaveEpochsOfTheirOwn) {
  DataSources sources{.train_patterns = {WriteShard("a", 0, 41), WriteShard("b", 1000, 401),
                                         WriteShard("c", 2000, 29), GetPath("unused")},
                      .train_weights = {5, 3, 2, 0}};
  const Dataset dataset = Dataset::Open(sources, kSettings);
  std::map<int, std::vector<int32_t>> window_starts;
  for (int row = 0; row < 1000; ++row) {
    const std::vector<int32_t> tokens = dataset.ReadTrainingSequences(row, 1);
    ASSERT_EQ(tokens.back(), tokens.front() + 4);
    window_starts[tokens.front() / 1000].push_back(tokens.front());
    for (int source = 0; source < 3; ++source) {
      ASSERT_NEAR(window_starts[source].size(), (row + 1) * sources.train_weights[source] / 10, 2);
    }
  }
  for (const auto& [source, window_count] : {std::pair(0, 10), {1, 100}, {2, 7}}) {
    const auto epoch = window_starts[source].begin() + window_count;
    EXPECT_EQ(std::set(epoch, epoch + window_count).size(), window_count);
  }
  sources.train_weights = {0.5, 0.3, 0.2, 0};
  EXPECT_EQ(Dataset::Open(sources, kSettings).digest(), dataset.digest());
  sources.train_weights = {5, 2, 3, 0};
  EXPECT_NE(Dataset::Open(sources, kSettings).digest(), dataset.digest());
  sources.train_weights = {3, 0, 0, 0};
  EXPECT_EQ(Dataset::Open(sources, kSettings).digest(),
            Dataset::Open({{sources.train_patterns[0]}}, kSettings).digest());
  sources.train_weights = {0, 0, 0, 0};
  ExpectOpenError(sources, "data.train_weights must have an entry above 0");
  sources.train_weights = {1, 2};
  ExpectOpenError(sources, "data.train_weights has 2 entries, but data.train has 4");
}

TEST_F(DatasetFilesTest, ShardsAndRunHaveOneTokenizer) {
  const TokenizerIdentity first{ComputeDigest(AsBytes("first")), 100, 2};
  const TokenizerIdentity second{ComputeDigest(AsBytes("second")), 100, 2};
  const std::string first_path = WriteShard("a/train", 0, 9, first);
  const std::string second_path = WriteShard("b/train", 0, 9, second);
  ExpectOpenError({{first_path, second_path}}, "a/train.* and .*b/train.* different tokenizers");
  ExpectOpenError({{first_path}, {second_path}}, "different tokenizers");
  WriteFile("a/tokenizer.model", "second");
  ExpectOpenError({{first_path}}, "a/tokenizer.model belong to different tokenizers");
  WriteFile("a/tokenizer.model", "first");

  fs::create_directory(GetPath("c"));
  WriteFile("c/tokenizer.model", "second");
  ExpectOpenError({{first_path, WriteFile("c/headerless.bin", "\1\2\3\4")}},
                  "different tokenizers");

  Dataset::Open({{first_path}}, kSettings).SaveRecord(GetPath("run"));
  ExpectOpenError({.train_patterns = {second_path}, .record_directory = GetPath("run")},
                  "another tokenizer than .*run/tokenizer/tokenizer.model");
  EXPECT_EQ(ReadRecordedTokenizer(GetPath("run")).file.value_or(TokenizerFile()).content, "first");
}

}  // namespace
}  // namespace farpipe
