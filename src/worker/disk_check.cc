#include "worker/disk_check.h"

#include <unistd.h>

#include <algorithm>
#include <cstring>

#include "stage/state_sizes.h"
#include "store/free_space.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

void CheckIsWritable(const fs::path& directory) {
  fs::path ancestor = fs::absolute(directory);
  while (!fs::exists(ancestor)) ancestor = ancestor.parent_path();
  if (access((ancestor / "").c_str(), W_OK | X_OK) != 0) {
    throw Error("cannot write to {}: {}", ancestor.string(), std::strerror(errno));
  }
}

}  // namespace

DiskCheck::DiskCheck(const WorkerOptions& options)
    : directory_(options.state_directory),
      stage_(std::max(options.stage, 0)),
      history_(options.config.history),
      policy_(CreateRetentionPolicy(options.config.runtime, options.config.definition, history_)),
      state_sizes_bytes_(ListStateSizes(options.config.definition)),
      usage_(policy_, options.config.runtime, state_sizes_bytes_),
      event_log_bytes_(static_cast<uint64_t>(options.config.runtime.event_log_mib) << 20) {}

void DiskCheck::CheckSpace(uint64_t state_size_bytes) const {
  CheckIsWritable(directory_);
  CheckFreeSpace(GetPosixFileSystem(), directory_,
                 usage_.EstimatePeakBytes(state_size_bytes) + event_log_bytes_, history_, policy_);
}

void DiskCheck::CheckCapacity() const {
  CheckSpace(SumOwnAndCopiedStateBytes(state_sizes_bytes_, stage_));
}

int DiskCheck::CountStorableStages() const {
  const uint64_t max_size_bytes = std::ranges::max(state_sizes_bytes_);
  for (size_t count = state_sizes_bytes_.size(); count > kMaxCopyStageCount + 1; --count) {
    try {
      CheckSpace(count * max_size_bytes);
      return static_cast<int>(count);
    } catch (const Error&) {
      continue;
    }
  }
  return kMaxCopyStageCount + 1;
}

}  // namespace farpipe
