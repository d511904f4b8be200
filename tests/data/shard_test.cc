#include "data/shard.h"

#include <fstream>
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

class ShardTest : public FileTest {
 protected:
  Dataset OpenDataset(std::string_view pattern) const {
    return Dataset::Open({GetPath(pattern)}, {GetPath(pattern)}, kSettings);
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
  const Digest expected = Dataset::CreateFromTokens(wide, wide, kSettings).digest();
  for (const char* pattern : {"llmc16.bin", "llmc32.bin", "nanogpt [1].bin", "megatron16.bin",
                              "megatron32.bin", "part_*.bin"}) {
    EXPECT_EQ(ReadAllTokens(pattern), wide) << pattern;
    EXPECT_EQ(OpenDataset(pattern).digest(), expected) << pattern;
  }
}

TEST_F(ShardTest, ValidationDataIsOptional) {
  const Dataset dataset =
      Dataset::Open({WriteFile("train.bin", PackLlmcShard<uint16_t>({1, 2, 3}))}, {}, kSettings);
  EXPECT_EQ(dataset.validation_token_count(), 0);
  EXPECT_THAT(dataset.ReadTrainingMicrobatch(Step(1), Microbatch(0)),
              testing::ElementsAre(1, 2, 3));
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
      EXPECT_THAT(dataset.ReadValidationMicrobatch(Microbatch(0)), testing::ElementsAre(1, 2, 3))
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
    ShardWriter writer(GetPath(prefix), vocab_size, 4);
    writer.AppendTokens(std::span(tokens).first(3));
    writer.AppendTokens(std::span(tokens).subspan(3));
    writer.CloseShard();
    EXPECT_EQ(ReadAllTokens(prefix + "_*.bin"), tokens);
    EXPECT_EQ(ReadTextFile(GetPath(prefix + "_000002.bin")),
              vocab_size == 65536 ? PackLlmcShard<uint16_t>({65534, 65535})
                                  : PackLlmcShard<int32_t>({65535, 65536}));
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

TEST_F(ShardTest, TokensDoNotStayResident) {
  const std::string path = WriteFile("large.bin", PackLlmcShard(std::vector<uint16_t>(8 << 20, 7)));
  const Dataset dataset = OpenDataset("large.bin");
  for (Step step(1); step < Step(200); ++step) {
    ASSERT_THAT(dataset.ReadTrainingMicrobatch(step, Microbatch(0)), testing::Each(7));
  }
  EXPECT_LT(GetResidentKib(std::filesystem::canonical(path)), 1024);
}

}  // namespace
}  // namespace farpipe
