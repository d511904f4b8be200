#include "codec/codeword_search.h"

#include <array>
#include <limits>

#include "base/error.h"

#define HWY_TARGET_INCLUDE "codec/codeword_search.cc"
#include "kernels/simd.h"

HWY_BEFORE_NAMESPACE();
namespace farpipe::HWY_NAMESPACE {

// Each lane holds one vector and maximizes <vector, codeword> - |codeword|^2 / 2, so no operation
// crosses lanes and the result does not depend on their number.
template <size_t kDimension>
void SearchCodewords(ConstMatrixView<float> vectors, ConstMatrixView<float> codewords,
                     uint8_t* indices) {
  constexpr size_t kGroupCount = kLaneCount / 8;  // As many as fit in the registers.
  std::array<float, 256> biases;
  for (size_t k = 0; k < codewords.row_count; ++k) {
    biases[k] = 0;
    for (size_t d = 0; d < kDimension; ++d) biases[k] -= 0.5F * codewords(k, d) * codewords(k, d);
  }
  for (size_t first = 0; first < vectors.column_count; first += kGroupCount * kLaneCount) {
    std::array<std::array<FloatVector, kDimension>, kGroupCount> elements;
    std::array<FloatVector, kGroupCount> best_scores;
    std::array<FloatVector, kGroupCount> best_indices;
    for (size_t g = 0; g < kGroupCount; ++g) {
      for (size_t d = 0; d < kDimension; ++d) {
        elements[g][d] = LoadFloats(&vectors(d, first + g * kLaneCount));
      }
      best_scores[g] = Broadcast(std::numeric_limits<float>::lowest());
      best_indices[g] = Broadcast(0);
    }
    FloatVector index = Broadcast(0);
    for (size_t k = 0; k < codewords.row_count; ++k, index += Broadcast(1)) {
      for (size_t g = 0; g < kGroupCount; ++g) {
        FloatVector score = Broadcast(biases[k]);
        for (size_t d = 0; d < kDimension; ++d) {
          score = hn::MulAdd(elements[g][d], Broadcast(codewords(k, d)), score);
        }
        best_indices[g] = hn::IfThenElse(score > best_scores[g], index, best_indices[g]);
        best_scores[g] = hn::Max(score, best_scores[g]);
      }
    }
    constexpr hn::Rebind<uint8_t, hn::ScalableTag<float>> kByteTag;
    for (size_t g = 0; g < kGroupCount; ++g) {
      hn::StoreU(hn::DemoteTo(kByteTag, hn::ConvertTo(kInt32Tag, best_indices[g])), kByteTag,
                 indices + first + g * kLaneCount);
    }
  }
}

void FindNearestCodewords(ConstMatrixView<float> vectors, ConstMatrixView<float> codewords,
                          uint8_t* indices) {
  (vectors.row_count == 4 ? SearchCodewords<4> : SearchCodewords<8>)(vectors, codewords, indices);
}

}  // namespace farpipe::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace farpipe {

void FindNearestCodewords(ConstMatrixView<float> vectors, ConstMatrixView<float> codewords,
                          uint8_t* indices) {
  FARPIPE_CHECK(vectors.row_count == 4 || vectors.row_count == 8);
  FARPIPE_CHECK(vectors.column_count % kSearchBatchSize == 0 && codewords.row_count <= 256);
  FARPIPE_DISPATCH(FindNearestCodewords)(vectors, codewords, indices);
}

}  // namespace farpipe
#endif
