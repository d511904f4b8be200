#pragma once

#include <deque>
#include <optional>

#include "stage/state_info.h"

namespace farpipe {

// The fields of old commit records other than their state digests, in 32 bytes per step.
class CommitArchive {
 public:
  void AddRecord(const CommitRecord& record);
  // Returns the record of `step` without its state digests, or nothing if it was not added.
  std::optional<CommitRecord> FindRecord(Step step) const;

 private:
  struct Entry {
    Digest parent_digest;  // Zero for a step that was not added.
    double loss = 0;
    double validation_loss = 0;  // NaN for none. A non-finite loss is never committed.
  };

  std::deque<Entry> entries_;  // From step 1.
};

}  // namespace farpipe
