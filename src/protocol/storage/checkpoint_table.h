#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "kernels/function_ref.h"
#include "protocol/storage/disk.h"
#include "store/checkpoint_writer.h"

namespace farpipe {

struct StateRead;

// A checkpoint file on this worker's disk.
struct StoredCheckpoint {
  CheckpointHeader header;
  uint64_t file_version = 0;  // Changes when the file is written again.
  bool is_verified = false;   // Within a CheckpointTable, only SetVerified changes it.
  // This process has written the file and not read it since. That suffices for a commit's receipt.
  bool is_unread = false;
  std::vector<std::weak_ptr<StateRead>> reads;
  // I/O errors since the file was last written or verified. After one, it may be missing.
  int failure_count = 0;
  Time retry_time = Time::min();

  const StateInfo& GetInfo() const { return header.entry.info; }
  bool IsAvailable() const { return failure_count == 0; }
  bool HasReads() const;
};

// The checkpoint files by digest, with indexes for the queries that follow every disk job. A run
// may retain thousands.
class CheckpointTable {
 public:
  using Predicate = FunctionRef<bool(const StoredCheckpoint&)>;

  // Replaces an entry with the same digest.
  void Insert(StoredCheckpoint entry);
  // Requires that the entry exists.
  StoredCheckpoint Extract(Digest digest);
  // Does nothing if there is no such entry.
  void SetVerified(Digest digest, bool is_verified);

  StoredCheckpoint* Find(Digest digest) { return FindOrNull(entries_, digest); }
  const StoredCheckpoint* Find(Digest digest) const { return FindOrNull(entries_, digest); }
  const std::map<Digest, StoredCheckpoint>& entries() const { return entries_; }
  // Returns the entries of `step`, ordered by digest.
  std::vector<const StoredCheckpoint*> ListStep(Step step) const;
  // Returns the stages that have an entry for which `predicate` holds.
  std::set<Stage> ListStages(Predicate predicate) const;
  // Returns the unverified entry of the highest step for which `predicate` holds, or null.
  const StoredCheckpoint* FindNewestUnverified(Predicate predicate) const;

 private:
  using Index = std::map<Step, std::set<Digest>, std::greater<>>;

  std::map<Digest, StoredCheckpoint> entries_;
  std::map<Stage, std::set<Digest>> digests_by_stage_;
  Index digests_by_step_;
  Index unverified_digests_;
};

}  // namespace farpipe
