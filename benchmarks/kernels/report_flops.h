#pragma once

#include <benchmark/benchmark.h>

namespace farpipe {

inline void ReportFlops(benchmark::State& state, double flops_per_iteration) {
  state.counters["flops"] =
      benchmark::Counter(flops_per_iteration, benchmark::Counter::kIsIterationInvariantRate);
}

}  // namespace farpipe
