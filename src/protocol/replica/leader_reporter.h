#pragma once

#include "protocol/replica/replica_set.h"

namespace farpipe {

// Reports this worker's inventory to the leader of every stage of which it has held a state, and
// its progress to the leaders of those that it hosts.
class LeaderReporter {
 public:
  LeaderReporter(const Context& context, Overlay& overlay, const Disk& disk, const Ledger& ledger,
                 const CheckpointManager& checkpoint_manager, const ReplicaSet& replicas)
      : context_(context),
        overlay_(overlay),
        disk_(disk),
        ledger_(ledger),
        checkpoint_manager_(checkpoint_manager),
        replicas_(replicas) {}

  // Progress is published only after this call, because arriving messages alone do not justify it.
  void MarkProgressChanged() { has_progress_changed_ = true; }
  void PublishReports();

 private:
  void PublishProgress();

  const Context& context_;
  Overlay& overlay_;
  const Disk& disk_;
  const Ledger& ledger_;
  const CheckpointManager& checkpoint_manager_;
  const ReplicaSet& replicas_;
  bool has_progress_changed_ = true;
  Time next_progress_time_ = Time::min();
  std::map<Stage, Time> next_inventory_times_;
};

}  // namespace farpipe
