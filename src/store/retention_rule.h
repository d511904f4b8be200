#pragma once

#include <compare>
#include <cstdint>

#include "base/fields.h"

namespace farpipe {

// One worker's [checkpoint] settings, as the fields of RetentionPolicy with the same names.
struct RetentionRule {
  int64_t commit_every = 0;
  int64_t keep_last = 0;
  int64_t snapshot_every = 0;
  int64_t keep_snapshots = 0;
  int64_t max_history_count = 0;
  FARPIPE_FIELDS(commit_every, keep_last, snapshot_every, keep_snapshots, max_history_count)
  auto operator<=>(const RetentionRule&) const = default;

  bool IsValid() const { return commit_every > 0 && snapshot_every > 0; }
};

}  // namespace farpipe
