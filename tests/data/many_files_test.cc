// A Dataset of more token files than it keeps open.

#include <numeric>

#include "base/descriptor_limit.h"
#include "data/dataset.h"
#include "data/shard_writer.h"
#include "data/test_files.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

constexpr SamplingSettings kSettings = {.seed = 1, .vocab_size = 1 << 20, .sequence_length = 4};

std::vector<int32_t> ListTokens(int first_token, size_t count) {
  std::vector<int32_t> tokens(count);
  std::iota(tokens.begin(), tokens.end(), first_token);
  return tokens;
}

size_t CountDescriptors() { return std::distance(fs::directory_iterator("/proc/self/fd"), {}); }

class ManyFilesTest : public FileTest {
 protected:
  std::string WriteShard(const std::string& prefix, const std::vector<int32_t>& tokens) const {
    ShardWriter writer(GetPath(prefix), {.vocab_size = 1 << 20}, std::ssize(tokens));
    writer.AppendTokens(tokens);
    return writer.paths().front();
  }
};

TEST_F(ManyFilesTest, FilesBeyondTheLimitAreReopenedAndVerified) {
  RaiseDescriptorLimit();
  const int file_count = static_cast<int>(GetMaxOpenTokenFileCount()) + 20;
  DataSources sources;
  for (int index = 0; index < file_count; ++index) {
    sources.train_patterns.push_back(WriteShard(std::to_string(index), ListTokens(9 * index, 9)));
  }
  const size_t expected_count = CountDescriptors() + GetMaxOpenTokenFileCount();
  Dataset::Open(sources, kSettings);
  const Dataset first = Dataset::Open(sources, kSettings);
  EXPECT_EQ(CountDescriptors(), expected_count);
  const Dataset second = Dataset::Open(sources, kSettings);
  EXPECT_EQ(CountDescriptors(), expected_count);
  const Dataset in_memory =
      Dataset::CreateFromTokens(ListTokens(0, size_t{9} * file_count), ListTokens(0, 9), kSettings);
  const std::vector<int32_t> expected = in_memory.ReadTrainingSequences(0, 8);
  EXPECT_EQ(first.ReadTrainingSequences(0, 8), expected);

  const auto read_tokens = [&] { return second.ReadTrainingSequences(0, 8); };
  const std::string& path = sources.train_patterns.front();
  fs::remove(path);
  EXPECT_THROW(read_tokens(), FileReadError);
  fs::rename(WriteShard("other", ListTokens(1, 9)), path);
  EXPECT_THAT(read_tokens, ThrowsError("changed after the run started"));
  fs::rename(WriteShard("other", ListTokens(0, 9)), path);
  EXPECT_EQ(read_tokens(), expected);
}

TEST_F(ManyFilesTest, ACopyIsToldFromFilesThatDifferOnlyInTheirLastToken) {
  std::vector<int32_t> tokens = ListTokens(0, 10'000);
  fs::create_directory(GetPath("run"));
  DataSources sources{.record_directory = GetPath("run")};
  for (int index = 0; index < 6; ++index) {
    tokens.back() = index;
    (index % 2 == 0 ? sources.train_patterns : sources.validation_patterns)
        .push_back(WriteShard(std::to_string(index), tokens));
  }
  EXPECT_NO_THROW(Dataset::Open(sources, kSettings));
  tokens.back() = 2;
  WriteShard("5", tokens);
  EXPECT_THAT([&] { Dataset::Open(sources, kSettings); },
              ThrowsError("5_000000.bin of data.validation has the same tokens as .*2_000000.bin"));
}

}  // namespace
}  // namespace farpipe
