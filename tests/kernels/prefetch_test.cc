#include "kernels/prefetch.h"

#include <gtest/gtest.h>

#include <vector>

#include "kernels/int8_gemm.h"
#include "kernels/test_matrices.h"

namespace farpipe {
namespace {

TEST(PrefetchQueueTest, KeepsTheOrderAndSkipsEmptyAndOversizedRanges) {
  const std::vector<std::byte> bytes(size_t{1} << 20);
  const auto* const begin = reinterpret_cast<const char*>(bytes.data());
  PrefetchQueue queue;
  queue.Push(bytes);
  queue.Push(std::span(bytes).first(0));
  EXPECT_EQ(queue.cursor().stride_bytes, 0);
  queue.Push(std::span(bytes).subspan(128, 256));
  queue.Push(std::span(bytes).first(64));
  EXPECT_EQ(queue.cursor().address, begin + 128);
  EXPECT_EQ(queue.cursor().end, begin + 384);
  EXPECT_EQ(queue.PopRange().end, begin + 64);
  EXPECT_EQ(queue.PopRange().stride_bytes, 0);
}

TEST(PrefetchQueueTest, ProductsDrainAFullQueueOfFreedMemory) {
  const Matrix<float> left = CreateRandomMatrix(128, 512, 1);
  const Matrix<float> right = CreateRandomMatrix(512, 256, 2);
  ThreadPool pool;
  const Int8Panels panels(right, pool);
  Matrix<float> expected(128, 256);
  MultiplyInt8(left, panels, expected.view(), pool);
  for (const Isa isa : ListAvailableIsas()) {
    const ScopedIsa scoped_isa(isa);
    for (int i = 0; i < 1000; ++i) GetPrefetchQueue().Push(Matrix<float>(1, 64).view());
    Matrix<float> product(128, 256);
    MultiplyInt8(left, panels, product.view(), pool);
    EXPECT_EQ(GetPrefetchQueue().cursor().stride_bytes, 0) << GetIsaName(isa);
    EXPECT_EQ(ComputeMatrixDigest(product), ComputeMatrixDigest(expected)) << GetIsaName(isa);
  }
}

TEST(PrefetchQueueTest, FloatProductsDrainTheQueue) {
  const Matrix<float> left = CreateRandomMatrix(300, 512, 1);
  const Matrix<float> right = CreateRandomMatrix(512, 256, 2);
  ThreadPool pool;
  for (const Isa isa : ListAvailableIsas()) {
    const ScopedIsa scoped_isa(isa);
    GetPrefetchQueue() = {};
    GetPrefetchQueue().Push(Matrix<float>(1, 64).view());
    Matrix<float> product(300, 256);
    MultiplyBf16(left, right, product.view(), pool);
    EXPECT_EQ(GetPrefetchQueue().cursor().stride_bytes, 0) << GetIsaName(isa);
  }
}

}  // namespace
}  // namespace farpipe
