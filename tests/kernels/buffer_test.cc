#include "kernels/buffer.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cstdint>
#include <vector>

namespace farpipe {
namespace {

TEST(BufferTest, BuffersAreAlignedAndDisjoint) {
  std::vector<Buffer<uint8_t>> buffers;
  for (const size_t size : {0, 1, 100, 32767, 32768, 40000, 40000, 2097152, 2097153}) {
    buffers.emplace_back(size);
    EXPECT_EQ(reinterpret_cast<uintptr_t>(buffers.back().data()) % 64, 0);
    std::ranges::fill(buffers.back().span(), buffers.size());
  }
  for (size_t i = 0; i < buffers.size(); ++i) {
    EXPECT_EQ(std::ranges::count(buffers[i].span(), i + 1), buffers[i].size());
  }
}

TEST(BufferTest, ReleasedBlockIsReusedWithoutClearing) {
  Buffer<int>(100000)[99999] = 7;
  EXPECT_EQ(Buffer<int>(100001)[99999], 7);
}

}  // namespace
}  // namespace farpipe
