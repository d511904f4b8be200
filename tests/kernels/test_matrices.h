#pragma once

#include <gtest/gtest.h>

#include <cmath>
#include <optional>
#include <string>
#include <utility>

#include "base/digest.h"
#include "kernels/bf16.h"
#include "kernels/isa.h"
#include "kernels/matrix.h"
#include "kernels/random_matrix.h"
#include "kernels/thread_pool.h"
#include "kernels/tuning.h"

namespace farpipe {

inline float ConvertToFloat(float value) { return value; }

template <typename T>
Digest ComputeMatrixDigest(const Matrix<T>& matrix) {
  return ComputeDigest(AsBytes(matrix.span()));
}

// Returns |actual - expected| / |expected| in the Euclidean norm.
template <typename Actual, typename Expected>
double ComputeRelativeError(const Actual& actual, const Expected& expected) {
  EXPECT_EQ(actual.size(), expected.size());
  double error = 0;
  double norm = 1e-12;
  for (size_t i = 0; i < expected.size(); ++i) {
    error += std::pow(ConvertToFloat(actual[i]) - expected[i], 2);
    norm += std::pow(expected[i], 2);
  }
  return std::sqrt(error / norm);
}

// Calls `run(pool)` for every available instruction set with 1 and 3 threads and both tunings, and
// expects every call to return the same digest.
template <typename Function>
void ExpectSameBitsEverywhere(const Function& run) {
  std::optional<Digest> first;
  for (const auto& [thread_count, tuning] :
       {std::pair{1, Tuning::kIntel}, {1, Tuning::kAmd}, {3, GetTuning()}}) {
    ThreadPool pool(thread_count);
    const ScopedTuning scoped_tuning(tuning);
    SCOPED_TRACE(tuning == Tuning::kAmd ? "AMD" : "Intel");
    for (const Isa isa : ListAvailableIsas()) {
      SCOPED_TRACE(std::string(GetIsaName(isa)) + ", threads " + std::to_string(thread_count));
      const ScopedIsa scoped_isa(isa);
      const Digest digest = run(pool);
      if (!first) first = digest;
      EXPECT_EQ(digest.ToHex(), first->ToHex());
    }
  }
}

}  // namespace farpipe
