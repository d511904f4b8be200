#include "worker/memory_meter.h"

#include <algorithm>
#include <cmath>

#include "kernels/block_cache.h"

namespace farpipe {
namespace {

constexpr std::chrono::milliseconds kSampleInterval(20);
constexpr std::chrono::duration<double> kPeakHalfLife = std::chrono::minutes(10);

}  // namespace

void MemoryMeter::SampleHeap(Clock::time_point now) {
  BlockCache& cache = GetBlockCache();
  const size_t earlier_mapped_bytes = cache.GetMappedBytes();
  size_t virtual_page_count = 0;
  size_t resident_page_count = 0;
  statistics_file_.seekg(0) >> virtual_page_count >> resident_page_count;
  const double sample_bytes =
      static_cast<double>(resident_page_count * BlockCache::kPageBytes) -
      static_cast<double>(std::max(earlier_mapped_bytes, cache.GetMappedBytes()));
  heap_bytes_ =
      std::max(sample_bytes, heap_bytes_ * std::exp2((sample_time_ - now) / kPeakHalfLife));
  sample_time_ = now;
  cache.SetMappedLimit(limit_bytes_ - std::min(limit_bytes_, GetOtherBytes()));
}

size_t MemoryMeter::MeasureUsedBytes() {
  if (const Clock::time_point now = Clock::now(); now >= sample_time_ + kSampleInterval) {
    SampleHeap(now);
  }
  return GetBlockCache().GetUsedBytes() + GetOtherBytes();
}

}  // namespace farpipe
