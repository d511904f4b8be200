#include "data/shard.h"

#include <malloc.h>

#include <fstream>
#include <numeric>

#include <numeric>

#include "base/random.h"
#include "data/dataset.h"
#include "data/shard_writer.h"
#include "data/test_files.h"

namespace farpipe {
namespace {

constexpr SamplingSettings kSettings = {.vocab_size = 100, .sequence_length = 2};

template <typename T>
std::string PackIntegers(const std::vector<T>& values) {
  return std::string(AsText(AsBytes(std::span(values))));
}

template <typename Token>
std::string PackLlmcShard(const std::vector<Token>& tokens) {
  std::vector<int32_t> header = {sizeof(Token) == 2 ? 20240520 : 20240801,
                                 sizeof(Token) == 2 ? 1 : 7, static_cast<int32_t>(tokens.size())};
  header.resize(256);
  return PackIntegers(header) + PackIntegers(tokens);
}

// Returns the index of two sequences, of 2 and 3 tokens.
std::string PackMegatronIndex(char type_code, int64_t token_size_bytes) {
  return std::string("MMIDIDX\0\0", 9) + PackIntegers<uint64_t>({1}) + type_code +
         PackIntegers<uint64_t>({2, 3}) + PackIntegers<int32_t>({2, 3}) +
         PackIntegers<int64_t>({0, 2 * token_size_bytes}) + PackIntegers<int64_t>({0, 1, 2});
}

std::string PackNumpyDictionary(const std::string& dictionary) {
  return std::string("\x93NUMPY\1\0", 8) +
         PackIntegers<uint16_t>({static_cast<uint16_t>(dictionary.size())}) + dictionary;
}

std::string PackNumpyHeader(std::string_view type, std::string_view shape,
                            std::string_view is_fortran = "False") {
  return PackNumpyDictionary(fmt::format(
      "{{'descr': '{}', 'fortran_order': {}, 'shape': {}, }}  \n", type, is_fortran, shape));
}

class ShardTest : public FileTest {
 protected:
  Dataset OpenDataset(std::string_view pattern) const {
    return Dataset::Open({.train_patterns = {GetPath(pattern)}}, kSettings);
  }
  auto CreateOpener(std::string_view pattern) const {
    return [this, pattern] { OpenDataset(pattern); };
  }
};

TEST_F(ShardTest, EveryFormatAndDivisionGivesTheSameTokensAndDigest) {
  const std::vector<int32_t> wide = {5, 0, 99, 7, 1};
  const std::vector<uint16_t> narrow(wide.begin(), wide.end());
  WriteFile("llmc16.bin", PackLlmcShard(narrow));
  WriteFile("llmc32.bin", PackLlmcShard(wide));
  WriteFile("nanogpt [1].bin", PackIntegers(narrow));
  WriteFile("megatron16.bin", PackIntegers(narrow));
  WriteFile("megatron16.idx", PackMegatronIndex(8, 2));
  WriteFile("megatron32.bin", PackIntegers(wide));
  WriteFile("megatron32.idx", PackMegatronIndex(4, 4));
  WriteFile("part_2.bin", PackLlmcShard<int32_t>({99, 7, 1}));
  WriteFile("part_1.bin", PackLlmcShard<uint16_t>({}));
  WriteFile("part_0.bin", PackLlmcShard<uint16_t>({5, 0}));
  WriteFile("8.npy", PackNumpyHeader("|u1", "(5,)") + PackIntegers<uint8_t>({5, 0, 99, 7, 1}));
  WriteFile("16.npy", PackNumpyHeader("<u2", "(5,)") + PackIntegers(narrow));
  WriteFile("32.npy", PackNumpyHeader("<i4", "(1, 5)") + PackIntegers(wide));
  WriteFile("64.npy", PackNumpyHeader("<i8", "(5,)") + PackIntegers<int64_t>({5, 0, 99, 7, 1}));
  const Digest expected = Dataset::CreateFromTokens(wide, wide, kSettings).digest();
  const std::string validation_path = WriteFile("validation.bin", PackIntegers(narrow));
  for (const char* pattern :
       {"llmc16.bin", "llmc32.bin", "nanogpt [1].bin", "megatron16.bin", "megatron32.bin",
        "part_*.bin", "8.npy", "16.npy", "32.npy", "64.npy"}) {
    EXPECT_EQ(ReadAllTokens(pattern), wide) << pattern;
    EXPECT_EQ(Dataset::Open({{GetPath(pattern)}, {validation_path}}, kSettings).digest(), expected)
        << pattern;
  }
}

TEST_F(ShardTest, NumpyHeadersOfOtherWritersAreRead) {
  const std::string content = PackIntegers<uint16_t>({5, 0, 300});
  for (const std::string& file :
       {PackNumpyDictionary(R"({"shape":(3,),"fortran_order":False,"descr":"<u2"})") + content,
        PackNumpyDictionary("{ 'descr' : '=u2', 'shape' : (1L, 3L), 'fortran_order' : False }" +
                            std::string(4000, ' ')) +
            content,
        PackNumpyHeader("uint16", "(3,)") + content,
        PackNumpyHeader("<i2", "(3, 1)", "True") + content,
        PackNumpyHeader(">u2", "(3,)") + std::string("\0\5\0\0\1\x2c", 6)}) {
    WriteFile("tokens.npy", file);
    EXPECT_THAT(ReadAllTokens("tokens.npy"), testing::ElementsAre(5, 0, 300)) << file;
  }
}

TEST_F(ShardTest, ColumnMajorNumpyArrayIsReadInRowMajorOrder) {
  std::vector<uint16_t> stored(24);
  for (uint16_t index = 0; index < 24; ++index) {
    stored[index / 12 + 2 * (index / 4 % 3) + 6 * (index % 4)] = index;
  }
  const Shard shard = OpenShard(
      WriteFile("tokens.npy", PackNumpyHeader("<u2", "(2, 3, 4)", "True") + PackIntegers(stored)));
  for (int begin = 0; begin < 24; ++begin) {
    for (int end = begin; end <= 24; ++end) {
      std::vector<int32_t> expected(end - begin);
      std::iota(expected.begin(), expected.end(), begin);
      std::vector<int32_t> tokens(end - begin);
      shard.ReadTokens(begin, tokens);
      EXPECT_EQ(tokens, expected);
    }
  }
}

TEST_F(ShardTest, ValidationDataIsOptional) {
  WriteFile("train.bin", PackLlmcShard<uint16_t>({1, 2, 3}));
  const Dataset dataset = OpenDataset("train.bin");
  EXPECT_EQ(dataset.validation_token_count(), 0);
  EXPECT_THAT(dataset.ReadTrainingSequences(0, 1), testing::ElementsAre(1, 2, 3));
}

TEST_F(ShardTest, TruncationAtAnyByteNamesTheFile) {
  const std::string shard = PackLlmcShard<uint16_t>({1, 2, 3, 4});
  for (size_t size = 0; size < shard.size(); ++size) {
    WriteFile("short.bin", shard.substr(0, size));
    EXPECT_THAT(CreateOpener("short.bin"), ThrowsError("short.bin is truncated")) << size;
  }
}

TEST_F(ShardTest, MalformedFilesNameTheCause) {
  const std::string tokens = PackIntegers<uint16_t>({1, 2, 3, 4, 5});
  WriteFile("long.bin", PackLlmcShard<uint16_t>({1, 2, 3}) + "ab");
  EXPECT_THAT(CreateOpener("long.bin"), ThrowsError("long.bin is malformed.*1032.*1030"));
  std::string newer_shard = PackLlmcShard<uint16_t>({1, 2, 3});
  newer_shard[4] = 9;
  WriteFile("version.bin", newer_shard);
  EXPECT_THAT(CreateOpener("version.bin"), ThrowsError("version.bin .*version 9, expected 1"));
  WriteFile("odd.bin", tokens + "a");
  EXPECT_THAT(CreateOpener("odd.bin"), ThrowsError("odd.bin is truncated"));
  EXPECT_THAT(CreateOpener("absent_*.bin"), ThrowsError("no file matches .*absent_"));

  WriteFile("pair.bin", tokens.substr(2));
  WriteFile("pair.idx", PackMegatronIndex(8, 2));
  EXPECT_THAT(CreateOpener("pair.bin"), ThrowsError("pair.bin is truncated.*pair.idx"));
  WriteFile("pair.bin", tokens);
  EXPECT_THAT(CreateOpener("pair.*"), ThrowsError("pair.idx is a Megatron index"));
  WriteFile("pair.idx", PackMegatronIndex(7, 4));
  EXPECT_THAT(CreateOpener("pair.bin"), ThrowsError("pair.idx has token type code 7"));
}

TEST_F(ShardTest, TokenOutsideTheVocabularyNamesFileAndPosition) {
  WriteFile("part_0.bin", PackLlmcShard<uint16_t>({1, 2, 3}));
  WriteFile("part_1.bin", PackLlmcShard<uint16_t>({99, 100}));
  EXPECT_THAT(CreateOpener("part_*.bin"), ThrowsError("part_1.bin: token 100 at position 1 .*100"));
  WriteFile("negative.bin", PackLlmcShard<int32_t>({1, 2, -1}));
  EXPECT_THAT(CreateOpener("negative.bin"), ThrowsError("token -1 at position 2"));
}

TEST_F(ShardTest, MutatedHeadersAreRejectedOrReadWithinBounds) {
  const std::vector<uint16_t> tokens = {1, 2, 3, 4, 5};
  WriteFile("pair.bin", PackIntegers(tokens));
  int rejection_count = 0;
  for (uint64_t seed = 0; seed < 2000; ++seed) {
    const RandomStream random = {seed};
    const bool is_index = seed % 2 == 0;
    std::string content = is_index ? PackMegatronIndex(8, 2) : PackLlmcShard(tokens);
    for (uint64_t i = 0; i <= seed % 3; ++i) {
      content[random.GetBelow(i, is_index ? 42 : 12)] = static_cast<char>(random.GetBits(8 + i));
    }
    WriteFile(is_index ? "pair.idx" : "llmc.bin", content);
    try {
      const Dataset dataset = OpenDataset(is_index ? "pair.bin" : "llmc.bin");
      EXPECT_THAT(dataset.ReadTrainingSequences(0, 2),
                  testing::UnorderedElementsAre(1, 2, 3, 3, 4, 5))
          << "seed " << seed;
    } catch (const Error&) {
      ++rejection_count;
    }
  }
  EXPECT_GT(rejection_count, 1500);
}

TEST_F(ShardTest, WriterSplitsShardsAndWidensTokensAbove16Bits) {
  for (const int vocab_size : {65536, 65537}) {
    std::vector<int32_t> tokens(10);
    std::iota(tokens.begin(), tokens.end(), vocab_size - 10);
    const std::string prefix = std::to_string(vocab_size);
    ShardWriter writer(GetPath(prefix), {.vocab_size = vocab_size}, 4);
    writer.AppendTokens(std::span(tokens).first(3));
    writer.AppendTokens(std::span(tokens).subspan(3));
    writer.CloseShard();
    EXPECT_EQ(ReadAllTokens(prefix + "_*.bin"), tokens);
    // The header's unused part differs: it identifies the tokenizer.
    EXPECT_EQ(ReadTextFile(GetPath(prefix + "_000002.bin")).replace(12, 28, 28, '\0'),
              vocab_size == 65536 ? PackLlmcShard<uint16_t>({65534, 65535})
                                  : PackLlmcShard<int32_t>({65535, 65536}));
  }
}

TEST_F(ShardTest, OtherFilesAreNotReadAsTokensWithAnyVocabulary) {
  const auto expect_error = [&](const char* name, const std::string& content, const char* regex) {
    const DataSources sources{.train_patterns = {WriteFile(name, content)}};
    EXPECT_THAT([&] { Dataset::Open(sources, {.vocab_size = 1 << 20, .sequence_length = 2}); },
                ThrowsError(name + std::string(regex)));
  };
  std::vector<int32_t> tokens(100);
  std::iota(tokens.begin(), tokens.end(), 0);
  expect_error("small.bin", PackIntegers(tokens), " .*wider than 16 bits");
  expect_error("64.bin", PackIntegers(std::vector<int64_t>(tokens.begin(), tokens.end())),
               " .*wider than 16 bits");
  for (int32_t& token : tokens) token *= 1499;
  expect_error("large.bin", PackIntegers(tokens), " .*wider than 16 bits");
  expect_error("part-0", "{\"text\": \"some words\"}\n\n", " is text, not a token file");
  expect_error("a.bin", "PAR1\x15\x04\x15\x80", " is a Parquet file");
  expect_error("b.bin", "\x1f\x8b\x08\x08\x81\x82", " is a gzip file");
  expect_error("c.bin", "\x28\xb5\x2f\xfd\x81\x82", " is a zstd file");
  expect_error("d.bin", "PK\x03\x04\x81\x82", " is a zip archive");
  expect_error("latin1.TXT", "caf\xe9 au lait", " is a .TXT file");
  const std::string content(24, '\1');
  expect_error("a.npy", PackNumpyHeader("<f4", "(6,)") + content, " has NumPy type '<f4'");
  expect_error("b.npy", PackNumpyHeader("<u2", "(6,)") + content, " is malformed");
  expect_error("c.npy", PackNumpyHeader("<i2", "(3,)") + PackIntegers<int16_t>({1, 2, -100}),
               ": token -100 at position 2");
  expect_error("d.npy", PackNumpyHeader("<u2", "(13,)") + content, " is truncated");
  expect_error("e.npy", PackNumpyHeader("<i8", "(3,)") + PackIntegers<int64_t>({1, 2, 1LL << 32}),
               ": token .* at position 2");
}

TEST_F(ShardTest, HeaderlessTokensOfEveryVocabularySizeAreRead) {
  for (const int vocab_size : {1, 2, 16, 65, 256, 257, 4096, 50257, 65536}) {
    const RandomStream random = {1};
    std::vector<uint16_t> tokens(100);
    for (size_t i = 0; i < tokens.size(); ++i) tokens[i] = random.GetBelow(i, vocab_size);
    WriteFile("tokens.bin", PackIntegers(tokens));
    EXPECT_THAT(ReadAllTokens("tokens.bin"), testing::ElementsAreArray(tokens));
  }
}

// Returns the resident KiB of the process's mappings of `path`.
int64_t GetResidentKib(const std::string& path) {
  std::ifstream mappings("/proc/self/smaps");
  int64_t resident_kib = 0;
  bool is_selected = false;
  for (std::string line; std::getline(mappings, line);) {
    is_selected = is_selected || line.ends_with(path);
    if (is_selected && line.starts_with("Rss:")) {
      resident_kib += std::stoll(line.substr(4));
      is_selected = false;
    }
  }
  return resident_kib;
}

int64_t GetAllocatedKib() {
  const struct mallinfo2 heap = mallinfo2();
  return static_cast<int64_t>((heap.uordblks + heap.hblkhd) / 1024);
}

TEST_F(ShardTest, TokensDoNotStayResident) {
  const std::string path = WriteFile("large.bin", PackLlmcShard(std::vector<uint16_t>(8 << 20, 7)));
  const int64_t initial_kib = GetAllocatedKib();
  const Dataset dataset = OpenDataset("large.bin");
  for (uint64_t sequence = 0; sequence < 200; ++sequence) {
    ASSERT_THAT(dataset.ReadTrainingSequences(sequence, 1), testing::Each(7));
  }
  EXPECT_LT(GetResidentKib(std::filesystem::canonical(path)), 1024);
  EXPECT_LT(GetAllocatedKib() - initial_kib, 1024);
}

}  // namespace
}  // namespace farpipe
