#include "kernels/tuning.h"

#include <atomic>

namespace farpipe {
namespace {

std::atomic<Tuning>& GetSelectedTuning() {
  static std::atomic<Tuning> selected = __builtin_cpu_is("intel") ? Tuning::kIntel : Tuning::kAmd;
  return selected;
}

}  // namespace

Tuning GetTuning() { return GetSelectedTuning().load(std::memory_order_relaxed); }

ScopedTuning::ScopedTuning(Tuning tuning) : previous_(GetSelectedTuning().exchange(tuning)) {}

ScopedTuning::~ScopedTuning() { GetSelectedTuning() = previous_; }

}  // namespace farpipe
