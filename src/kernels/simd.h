// Compiles the including file once per instruction set, with Highway. kernels/convert.cc is a short
// example:
//
//   #include "codec/example.h"  // and all other ordinary headers
//
//   #define HWY_TARGET_INCLUDE "codec/example.cc"
//   #include "kernels/simd.h"
//
//   HWY_BEFORE_NAMESPACE();
//   namespace farpipe::HWY_NAMESPACE {
//   void Scale(std::span<float> values) { ... hn::Mul ... }
//   }
//   HWY_AFTER_NAMESPACE();
//
//   #if HWY_ONCE
//   namespace farpipe {
//   void Scale(std::span<float> values) { FARPIPE_DISPATCH(Scale)(values); }
//   }
//   #endif
//
// Highway's AVX2 target is Isa::kAvx2, AVX3_DL is Isa::kAvx512Bf16, and AVX3 is the two between.
// Results must not depend on the vector length: sum floats with LaneSum, never with hn::SumOfLanes.
// A lambda that handles vectors needs HWY_ATTR after its parameter list.
//
// No include guard: Highway includes this file again for each target.

#ifndef FARPIPE_DISPATCH
#include "kernels/isa.h"

#define HWY_WANT_AVX3_DL
#define HWY_BASELINE_TARGETS HWY_AVX2
#define HWY_DISABLED_TARGETS (~(HWY_AVX2 | HWY_AVX3 | HWY_AVX3_DL))
#define HWY_IS_DEBUG_BUILD 0  // Highway's assertions would need libhwy at run time.

#define FARPIPE_DISPATCH(function)                                        \
  (::farpipe::GetIsa() == ::farpipe::Isa::kAvx2        ? N_AVX2::function \
   : ::farpipe::GetIsa() < ::farpipe::Isa::kAvx512Bf16 ? N_AVX3::function \
                                                       : N_AVX3_DL::function)
#endif

// clang-format off
#include <hwy/foreach_target.h>
#include <hwy/highway.h>
#include "kernels/vector-inl.h"
// clang-format on
