#include "kernels/peak_flops.h"

#include <algorithm>
#include <array>
#include <chrono>

#define HWY_TARGET_INCLUDE "kernels/peak_flops.cc"
#include "kernels/simd.h"

HWY_BEFORE_NAMESPACE();
namespace farpipe::HWY_NAMESPACE {

namespace {

enum class Instruction { kFloat, kBf16Pairs, kInt16Pairs, kInt8Quads };

// Returns the number of FLOPs executed.
template <Instruction kInstruction, size_t kProductsPerLane>
double RunInstruction() {
  constexpr size_t kIterationCount = 400'000;
  std::array<FloatVector, HWY_TARGET == HWY_AVX2 ? 12 : 24> sums;
  sums.fill(Broadcast(1));
  const FloatVector factor = Broadcast(0.0012345F);
  for (size_t iteration = 0; iteration < kIterationCount; ++iteration) {
#pragma GCC unroll 24
    for (FloatVector& sum : sums) {
      if constexpr (kInstruction == Instruction::kBf16Pairs) {
        asm volatile("vdpbf16ps %1, %1, %0" : "+v"(sum.raw) : "v"(factor.raw));
      } else if constexpr (kInstruction == Instruction::kInt8Quads) {
        asm volatile("vpdpbusd %1, %1, %0" : "+v"(sum.raw) : "v"(factor.raw));
      } else if constexpr (kInstruction == Instruction::kInt16Pairs) {
        asm volatile("vpmaddwd %1, %1, %0" : "=v"(sum.raw) : "v"(factor.raw));
      } else {
        asm volatile("vfmadd231ps %1, %1, %0" : "+v"(sum.raw) : "v"(factor.raw));
      }
    }
  }
  return static_cast<double>(kIterationCount * sums.size() * kLaneCount * 2 * kProductsPerLane);
}

}  // namespace

double RunMultiplyAdds(NumberFormat format) {
  if (format == NumberFormat::kInt8) {
    return GetIsa() >= Isa::kAvx512Vnni ? RunInstruction<Instruction::kInt8Quads, 4>()
                                        : RunInstruction<Instruction::kInt16Pairs, 2>();
  }
  return GetIsa() == Isa::kAvx512Bf16 ? RunInstruction<Instruction::kBf16Pairs, 2>()
                                      : RunInstruction<Instruction::kFloat, 1>();
}

}  // namespace farpipe::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace farpipe {

double MeasurePeakFlops(NumberFormat format) {
  double best = 0;
  for (int trial = 0; trial < 12; ++trial) {
    const auto start = std::chrono::steady_clock::now();
    const double flops = FARPIPE_DISPATCH(RunMultiplyAdds)(format);
    const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start;
    best = std::max(best, flops / elapsed.count());
  }
  return best;
}

}  // namespace farpipe
#endif
