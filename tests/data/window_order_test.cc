#include "data/window_order.h"

#include <gtest/gtest.h>

#include <numeric>
#include <set>

namespace farpipe {
namespace {

constexpr int kLength = 4;
constexpr uint64_t kSeed = 7;

// One source whose tokens are all different, so that a window's first token identifies it.
class GrowingSource {
 public:
  GrowingSource() { std::iota(tokens_.begin(), tokens_.end(), 0); }

  std::vector<int> ReadWindows(int count) {
    std::vector<int> first_tokens;
    for (int index = 0; index < count; ++index) {
      const SourceRow row = LocateRow(mixture_, start_, kLength, row_count_++);
      const int64_t position = LocateWindow(row, std::ssize(tokens_), kLength, kSeed);
      EXPECT_LT(position + kLength, std::ssize(tokens_));
      first_tokens.push_back(tokens_.at(position));
    }
    return first_tokens;
  }

  // Forks to a source with `count` further tokens at `position`.
  void AddFile(int position, int count) {
    const Mixture next = {{Digest{0, mixture_[0].digest.low + 1}}};
    const SourceGrowth growth{
        mixture_[0].digest, next[0].digest, std::ssize(tokens_), {{position, count}}};
    std::vector<int> added(count);
    std::iota(added.begin(), added.end(), static_cast<int>(tokens_.size()));
    tokens_.insert(tokens_.begin() + position, added.begin(), added.end());
    start_ = ContinueMixture(mixture_, start_, kLength, row_count_ * kLength, next, {&growth, 1});
    for (SourcePosition& source : start_.sources) {
      source = ParseSourcePosition(FormatSourcePosition(source));
    }
    mixture_ = next;
  }

  int CountUnread() const {
    return static_cast<int>(CountUnreadWindows(start_.sources[0].extensions, kLength));
  }

 private:
  std::vector<int> tokens_ = std::vector<int>(401);
  Mixture mixture_ = {{Digest{0, 1}}};
  MixtureStart start_;
  int64_t row_count_ = 0;
};

TEST(WindowOrderTest, GrownSourceReadsEachUnreadWindowBeforeItRepeatsAny) {
  for (const int position : {0, 203, 401}) {
    GrowingSource source;
    std::set<int> read_windows;
    const auto read_new_windows = [&](int count) {
      for (const int window : source.ReadWindows(count)) {
        ASSERT_TRUE(read_windows.insert(window).second) << position;
      }
    };
    read_new_windows(60);
    source.AddFile(position, 201);
    ASSERT_EQ(source.CountUnread(), 40 + 50);
    read_new_windows(35);
    source.AddFile(100, 81);
    ASSERT_EQ(source.CountUnread(), 55 + 20);
    read_new_windows(75);
    const std::vector<int> epoch = source.ReadWindows(170);
    EXPECT_EQ(std::set(epoch.begin(), epoch.end()).size(), 170);
  }
}

TEST(WindowOrderTest, AddedFileComesFirstAfterAWholeEpoch) {
  GrowingSource source;
  source.ReadWindows(130);
  source.AddFile(0, 201);
  ASSERT_EQ(source.CountUnread(), 50);
  for (const int window : source.ReadWindows(50)) EXPECT_GE(window, 401);
}

}  // namespace
}  // namespace farpipe
