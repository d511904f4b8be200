#include "data/prepare.h"

#include <sentencepiece_processor.h>
#include <sentencepiece_trainer.h>

#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "base/random.h"
#include "data/dataset.h"
#include "data/passage_reader.h"
#include "data/sentencepiece_model.h"
#include "data/test_files.h"
#include "data/tokenizer.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

std::string GenerateText(uint64_t seed, size_t min_size_bytes, std::string_view line_end = "\n") {
  const std::vector<std::string_view> words = {"the ",   "pipeline ", "of ",    "stage", "  ",
                                               "\t",     "42",        "Übung ", "сеть ", "模型",
                                               "مرحبا ", "🙂",      "\u2581", "</s>",  "\ufb01"};
  const RandomStream random = {seed};
  std::string text;
  for (uint64_t i = 0, size = 0; size < min_size_bytes; ++i) {
    const uint64_t index = random.GetBelow(i, words.size() + 3);
    text += index < words.size() ? words[index] : line_end;
    size += index < words.size() ? words[index].size() : 1;
  }
  return text;
}

std::vector<std::string> ReadPassages(const fs::path& path) {
  std::vector<std::string> texts;
  PassageReader({}, [&](Passage passage) {
    texts.push_back(std::move(passage.text));
  }).ReadFile({path, path});
  return texts;
}

class PrepareTest : public FileTest {
 protected:
  PrepareOptions CreateOptions(const std::string& input_path, std::string_view output_name) const {
    return {
        .input_paths = {input_path}, .output_directory = GetPath(output_name), .vocab_size = 330};
  }

  // Returns the name and content of each file in the output directory.
  static std::map<std::string, std::string> ReadOutput(const PrepareOptions& options) {
    std::map<std::string, std::string> files;
    for (const auto& entry : fs::directory_iterator(options.output_directory)) {
      files[entry.path().filename()] = ReadTextFile(entry);
    }
    return files;
  }

  static std::map<std::string, std::string> RunPrepare(const PrepareOptions& options) {
    PrepareCorpus(options, [](std::string_view, int64_t, int64_t) {});
    return ReadOutput(options);
  }

  // Returns the text of each document in the shards of `side`.
  std::multiset<std::string> ReadDocuments(const std::string& output_name, const char* side) const {
    const auto tokenizer = LoadTokenizer(GetPath(output_name + "/tokenizer.model"));
    const std::vector<int32_t> tokens = ReadAllTokens(output_name + "/" + side + "_*.bin");
    std::multiset<std::string> texts;
    for (auto start = tokens.begin(); start != tokens.end();) {
      const auto end =
          std::find(start, tokens.end(), SelectDocumentTokens(tokenizer->GetFile()).end_id);
      texts.insert(tokenizer->Decode({start, end}));
      start = end == tokens.end() ? end : end + 1;
    }
    return texts;
  }

  void ExpectRejection(std::string_view name, std::string_view content, const std::string& regex) {
    const PrepareOptions options = CreateOptions(WriteFile(name, content), "rejected");
    EXPECT_THAT([&] { RunPrepare(options); }, ThrowsError(regex));
    EXPECT_FALSE(fs::exists(options.output_directory));
  }
};

TEST_F(PrepareTest, WholeDocumentsAreHeldOutTogetherWithTheirDuplicates) {
  for (const int distinct_count : {2, 3, 20, 400}) {
    std::multiset<std::string> expected;
    std::string lines;
    for (int i = 0; i < 2 * distinct_count; ++i) {
      const std::string text = GenerateText(i % distinct_count, 100'000 / distinct_count);
      expected.insert(text);
      lines += nlohmann::json({{"text", text}}).dump() + "\n";
    }
    PrepareOptions options = CreateOptions(WriteFile("input.jsonl", lines), "output");
    options.max_shard_tokens = 5000;
    options.validation_fraction = 0.05;
    options.overwrite = true;
    RunPrepare(options);
    std::multiset<std::string> train = ReadDocuments("output", "train");
    const std::multiset<std::string> validation = ReadDocuments("output", "val");
    EXPECT_GE(validation.size(), std::max(2, distinct_count / 20));
    EXPECT_LE(validation.size(), std::max(2, distinct_count / 5));
    for (const std::string& text : validation) EXPECT_FALSE(train.contains(text));
    train.insert(validation.begin(), validation.end());
    EXPECT_TRUE(train == expected) << distinct_count;
  }
}

TEST_F(PrepareTest, OnlyDocumentIsCutWhateverItsHash) {
  for (int seed = 0; seed < 4; ++seed) {
    const std::string text = GenerateText(seed, seed == 0 ? 1'100'000 : 5000);
    PrepareOptions options = CreateOptions(WriteFile("input.txt", text), "output");
    options.validation_fraction = 0.5;
    options.overwrite = true;
    RunPrepare(options);
    const std::vector<int32_t> tokens = ReadAllTokens("output/*.bin");
    EXPECT_TRUE(LoadTokenizer(GetPath("output/tokenizer.model"))->Decode(tokens) == text);
    EXPECT_EQ(ReadAllTokens("output/train_*.bin").size(), tokens.size() / 2);
  }
}

TEST_F(PrepareTest, OutputIsIndependentOfThreadsLineEndsAndByteOrderMark) {
  const auto expected =
      RunPrepare(CreateOptions(WriteFile("lf.txt", GenerateText(2, 30'000)), "lf"));
  PrepareOptions options =
      CreateOptions(WriteFile("crlf.txt", "\ufeff" + GenerateText(2, 30'000, "\r\n")), "crlf");
  options.thread_count = 3;
  EXPECT_TRUE(RunPrepare(options) == expected);
  EXPECT_TRUE(RunPrepare(CreateOptions(WriteFile("cr.txt", GenerateText(2, 30'000, "\r")), "cr")) ==
              expected);
}

TEST_F(PrepareTest, ReadBlocksMayDivideCharactersAndLineEnds) {
  for (size_t padding = (1 << 20) - 6; padding <= 1 << 20; ++padding) {
    const std::string start(padding, 'a');
    EXPECT_TRUE(ReadPassages(WriteFile("crlf.txt", start + "🙂\r\nb")) ==
                ReadPassages(WriteFile("text.jsonl", "{\"text\": \"" + start + "🙂\\nb\"}")));
  }
}

TEST_F(PrepareTest, JsonLinesRecordsAreDocuments) {
  PrepareOptions files = CreateOptions("", "files");
  files.input_paths.clear();
  std::string lines = "\ufeff";
  for (int i = 0; i < 20; ++i) {
    const std::string text = GenerateText(i, 500);
    files.input_paths.emplace_back(WriteFile(fmt::format("{}.txt", i), text));
    lines += nlohmann::json({{"id", i}, {"body", text}}).dump(-1, ' ', i % 2 == 0) + "\r\n \r\n";
  }
  PrepareOptions records =
      CreateOptions(WriteFile("all.JSONL", lines + R"({"body": ""})"), "records");
  records.reading.text_field = "body";
  EXPECT_TRUE(RunPrepare(records) == RunPrepare(files));
  const int32_t end_id =
      SelectDocumentTokens(ReadTokenizerFile(GetPath("files/tokenizer.model"))).end_id;
  EXPECT_THAT(ReadAllTokens("files/*.bin"), testing::Contains(end_id).Times(20));
}

TEST_F(PrepareTest, ScriptWithMoreCharactersThanTokensIsLossless) {
  std::string text;
  for (int i = 0; i < 6000; ++i) {
    text += nlohmann::json::parse(fmt::format(R"("\u{:04x}")", 0x4e00 + i * i % 1999))
                .get<std::string>();
  }
  RunPrepare(CreateOptions(WriteFile("input.txt", text), "output"));
  const auto tokenizer = LoadTokenizer(GetPath("output/tokenizer.model"));
  EXPECT_EQ(tokenizer->Decode(tokenizer->Encode(text)), text);
}

// Llama's tokenizer prepends a space to whatever it encodes.
TEST_F(PrepareTest, ExistingTokenizerAddsNoSpaceBetweenPassages) {
  const std::string input_path = WriteFile("input.txt", GenerateText(3, 20'000));
  ASSERT_TRUE(sentencepiece::SentencePieceTrainer::Train(
                  "--model_type=bpe --vocab_size=320 --byte_fallback --minloglevel=2 "
                  "--normalization_rule_name=identity --remove_extra_whitespaces=false --input=" +
                  input_path + " --model_prefix=" + GetPath("llama"))
                  .ok());
  const auto tokenizer = LoadTokenizer(GetPath("llama.model"));
  std::vector<int32_t> tokens = tokenizer->Encode("the stage\n");
  const std::vector<TokenizerInput> inputs = {{"of\u2581 the", false}};
  const std::vector<int32_t> continuation = tokenizer->EncodeBatch(inputs).front();
  tokens.insert(tokens.end(), continuation.begin(), continuation.end());
  EXPECT_EQ(tokenizer->Decode(tokens), "the stage\nof\u2581 the");

  sentencepiece::SentencePieceProcessor processor;
  ASSERT_TRUE(processor.Load(GetPath("llama.model")).ok());
  const std::string text = RestoreSpaces(GenerateText(6, 20'000));
  EXPECT_EQ(tokenizer->Encode(text), processor.EncodeAsIds(text));

  PrepareOptions options = CreateOptions(input_path, "output");
  options.tokenizer_path = GetPath("llama.model");
  EXPECT_TRUE(RunPrepare(options).at("tokenizer.model") == ReadTextFile(options.tokenizer_path));
  options.vocab_size = 300;
  EXPECT_THAT([&] { RunPrepare(options); }, ThrowsError("has 320 tokens, more than .*300"));
  options.tokenizer_path = input_path;
  EXPECT_THAT([&] { RunPrepare(options); }, ThrowsError("input.txt is not a SentencePiece model"));
}

// SentencePiece's default normalizer turns line ends into spaces and strips them from both ends.
TEST_F(PrepareTest, CutsChangeNoTokenOfANormalizingTokenizer) {
  const std::string sample_path = WriteFile("sample.txt", GenerateText(3, 20'000));
  ASSERT_TRUE(sentencepiece::SentencePieceTrainer::Train(
                  "--model_type=bpe --vocab_size=80 --minloglevel=2 --input=" + sample_path +
                  " --model_prefix=" + GetPath("model"))
                  .ok());
  sentencepiece::SentencePieceProcessor processor;
  ASSERT_TRUE(processor.Load(GetPath("model.model")).ok());
  std::string lines;
  while (lines.size() < 1'100'000) lines += "stage\u3000\nof\n";
  for (const std::string& text : {GenerateText(5, 200'000), lines}) {
    PrepareOptions options = CreateOptions(WriteFile("input.txt", text), "output");
    options.tokenizer_path = GetPath("model.model");
    options.overwrite = true;
    RunPrepare(options);
    std::vector<int32_t> expected = processor.EncodeAsIds(text);
    expected.push_back(processor.eos_id());
    EXPECT_TRUE(ReadAllTokens("output/*.bin") == expected);
  }
}

TEST_F(PrepareTest, InterruptedReplacementIsRefusedAndThenFinished) {
  PrepareOptions options = CreateOptions(WriteFile("input.txt", GenerateText(4, 9000)), "new");
  const auto expected = RunPrepare(options);
  options.output_directory = GetPath("output");
  options.max_shard_tokens = 500;
  for (const std::string name : {".prepare-committed", ".prepare-installing"}) {
    fs::remove_all(options.output_directory);
    fs::create_directory(options.output_directory);
    if (name == ".prepare-committed") RunPrepare(options);
    fs::copy(GetPath("new"), options.output_directory / name);
    if (name == ".prepare-installing") {
      fs::rename(options.output_directory / name / "val_000000.bin",
                 GetPath("output/val_000000.bin"));
    }
    EXPECT_THAT(
        [&] {
          Dataset::Open({{GetPath("output/*.bin")}}, {0, 330, 1, 4});
        },
        ThrowsError("has not finished replacing the corpus"));
    EXPECT_THAT([&] { RunPrepare(options); }, ThrowsError("already exists"));
    EXPECT_TRUE(ReadOutput(options) == expected);
  }
}

TEST_F(PrepareTest, BadInputNamesFileAndLineAndWritesNothing) {
  ExpectRejection("latin1.txt", "one\ncaf\xe9 au lait\n", "latin1.txt:2: byte 0xe9 is not UTF-8");
  ExpectRejection("cut.txt", "one\n\n\xe6\xa8", "cut.txt:3: byte 0xe6 is not UTF-8");
  ExpectRejection("utf16.txt", {"a\0b\0", 4}, "utf16.txt:1: byte 0x00 is not UTF-8");
  ExpectRejection("cut.jsonl", "{\"text\": \"a\"}\n{\"text\": \"b", "cut.jsonl:2: invalid JSON");
  ExpectRejection("field.jsonl", "\n{\"text\": 1}", "field.jsonl:2: .*string field \"text\"");
  ExpectRejection("array.json", "[]", "array.json:1: expected a JSON object");
  ExpectRejection("part-1", "cut line\"}\n{\"text\": \"a\"}\n", "part-1:1: invalid JSON");
  ExpectRejection("empty.txt", "", "0 bytes of text");
  EXPECT_THAT([&] { ReadPassages(GetPath("absent.txt")); },
              ThrowsError("cannot open .*absent.txt"));
}

TEST_F(PrepareTest, ExistingCorpusIsReplacedOnlyOnRequestAndOnSuccess) {
  PrepareOptions options = CreateOptions(WriteFile("input.txt", GenerateText(4, 9000)), "output");
  options.max_shard_tokens = 500;
  const auto original = RunPrepare(options);
  EXPECT_THAT([&] { RunPrepare(options); }, ThrowsError("already exists.*--overwrite"));
  options.overwrite = true;
  options.vocab_size = 100;
  EXPECT_THAT([&] { RunPrepare(options); }, ThrowsError("vocabulary size 100 is below"));
  EXPECT_TRUE(ReadOutput(options) == original);
  options.vocab_size = 300;
  options.max_shard_tokens = 1'000'000;
  EXPECT_EQ(RunPrepare(options).size(), 3);
}

}  // namespace
}  // namespace farpipe
