#pragma once

#include <set>
#include <string>
#include <vector>

#include "protocol/commit/invalidation_log.h"
#include "protocol/membership/overlay.h"
#include "protocol/storage/disk.h"

namespace farpipe {

// Keeps on disk what a worker must remember besides checkpoints and commits: the audit findings,
// and some addresses through which to rejoin after the workers in its `--join` list have left.
class NodeMetadata {
 public:
  NodeMetadata(Context& context, Overlay& overlay, Disk& disk, InvalidationLog& invalidations)
      : context_(context), overlay_(overlay), disk_(disk), invalidations_(invalidations) {}

  // Throws Error if `bytes` is malformed.
  void OnStoreOpened(ByteSpan bytes);
  void SaveChanges();
  bool IsSaving() const { return is_saving_; }

 private:
  // An entry's Invalidation::index is the number of equal entries before it.
  struct StoredInvalidation {
    WorkerName excluded;
    Step step;
    FARPIPE_MESSAGE(StoredInvalidation, excluded, step)
  };
  struct Contents {
    std::vector<StoredInvalidation> invalidations;  // Sorted.
    std::vector<std::string> addresses;             // The most recent neighbours first.
    Suspicions suspicions;
    FARPIPE_MESSAGE(Contents, invalidations, addresses, suspicions)
  };

  Context& context_;
  Overlay& overlay_;
  Disk& disk_;
  InvalidationLog& invalidations_;
  Contents saved_;
  bool is_saving_ = false;
  Time next_address_time_ = Time::min();
};

}  // namespace farpipe
