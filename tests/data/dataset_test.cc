#include "data/dataset.h"

#include <algorithm>
#include <numeric>
#include <set>

#include "data/test_files.h"

namespace farpipe {
namespace {

constexpr int kSequenceLength = 4;

std::vector<int32_t> CreateSequence(int count) {
  std::vector<int32_t> values(count);
  std::iota(values.begin(), values.end(), 0);
  return values;
}

// Each token equals its position, so a row's first token identifies its window.
Dataset CreateDataset(int window_count, uint64_t seed) {
  const std::vector<int32_t> tokens = CreateSequence(window_count * kSequenceLength + 1);
  return Dataset::CreateFromTokens(tokens, tokens, {seed, 1 << 20, 2, kSequenceLength});
}

void AppendWindows(const std::vector<int32_t>& microbatch, std::vector<int32_t>& windows) {
  ASSERT_EQ(microbatch.size(), 2 * (kSequenceLength + 1));
  for (size_t i = 0; i < microbatch.size(); ++i) {
    const int column = static_cast<int>(i % (kSequenceLength + 1));
    if (column == 0) windows.push_back(microbatch[i] / kSequenceLength);
    ASSERT_EQ(microbatch[i], windows.back() * kSequenceLength + column);
  }
}

std::vector<int32_t> ListTrainingWindows(const Dataset& dataset, size_t count) {
  std::vector<int32_t> windows;
  while (windows.size() < count) {
    AppendWindows(dataset.ReadTrainingSequences(windows.size(), 2), windows);
  }
  windows.resize(count);
  return windows;
}

std::vector<int32_t> ListValidationWindows(const Dataset& dataset, size_t count) {
  std::vector<int32_t> windows;
  for (int i = 0; windows.size() < count; ++i) {
    AppendWindows(dataset.ReadValidationMicrobatch(Microbatch(i)), windows);
  }
  windows.resize(count);
  return windows;
}

TEST(DatasetTest, EachEpochVisitsEveryWindowOnce) {
  for (const int window_count : {1, 2, 3, 16, 17, 255, 1000}) {
    const Dataset dataset = CreateDataset(window_count, 1);
    for (auto windows : {ListTrainingWindows(dataset, 2 * window_count),
                         ListValidationWindows(dataset, 2 * window_count)}) {
      for (const int start : {0, window_count}) {
        std::vector<int32_t> epoch(windows.begin() + start, windows.begin() + start + window_count);
        std::sort(epoch.begin(), epoch.end());
        EXPECT_EQ(epoch, CreateSequence(window_count));
      }
    }
  }
}

TEST(DatasetTest, TrainingOrderDependsOnSeedAndEpochButNotOnEarlierReads) {
  const Dataset dataset = CreateDataset(600, 1);
  const std::vector<int32_t> windows = ListTrainingWindows(dataset, 1200);
  EXPECT_FALSE(std::equal(windows.begin(), windows.begin() + 600, windows.begin() + 600));
  EXPECT_NE(windows, ListTrainingWindows(CreateDataset(600, 2), 1200));
  EXPECT_EQ(dataset.ReadTrainingSequences(460, 2),
            CreateDataset(600, 1).ReadTrainingSequences(460, 2));
}

TEST(DatasetTest, FirstWindowsCoverEveryTenthOfTheData) {
  const Dataset dataset = CreateDataset(10'000, 1);
  for (const auto& windows :
       {ListTrainingWindows(dataset, 128), ListValidationWindows(dataset, 16)}) {
    std::set<int32_t> deciles;
    for (const int32_t window : windows) deciles.insert(window / 1000);
    EXPECT_EQ(deciles.size(), 10);
  }
}

TEST(DatasetTest, ValidationIsIndependentOfTheSeed) {
  EXPECT_EQ(ListValidationWindows(CreateDataset(100, 1), 40),
            ListValidationWindows(CreateDataset(100, 2), 40));
}

TEST(DatasetTest, DigestCoversEveryTokenAndTheSplit) {
  const auto compute_digest = [](std::vector<int32_t> train, std::vector<int32_t> validation) {
    return Dataset::CreateFromTokens(std::move(train), std::move(validation), {0, 1 << 20, 1, 1})
        .digest();
  };
  EXPECT_NE(compute_digest({1, 2, 3}, {4, 5}), compute_digest({1, 2}, {3, 4, 5}));
  EXPECT_NE(compute_digest({1, 2}, {4, 5}), compute_digest({1, 2}, {4, 6}));
  std::vector<int32_t> tokens = CreateSequence(200'000);
  const Digest original = compute_digest(tokens, {1, 2});
  tokens.back() = 0;
  EXPECT_NE(compute_digest(tokens, {1, 2}), original);
}

TEST(DatasetTest, TooFewTokensNamesTheSetting) {
  EXPECT_THAT(
      [] {
        Dataset::CreateFromTokens(CreateSequence(5), CreateSequence(4), {0, 10, 1, 4});
      },
      ThrowsError("data.validation has 4 tokens.*at least 5"));
}

}  // namespace
}  // namespace farpipe
