#pragma once

#include <map>
#include <optional>
#include <vector>

#include "protocol/scheduling/stage_moves.h"
#include "protocol/scheduling/step_plan.h"

namespace farpipe {

// Returns the slowest quarter of each site's `replicas`, slowest first, without `leader` or the
// only replica of a second site.
std::vector<SpareReplica> SelectSpareReplicas(std::vector<const ReplicaView*> replicas,
                                              const WorkerName& leader);

// A leader's part in moves between stages: it offers its slowest replicas to StageRebalancer, and
// releases the selected ones once they have finished their work.
class StageDonor {
 public:
  explicit StageDonor(const Context& context) : context_(context) {}

  // Ignores those of `moves` that would leave the stage fewer than two current replicas, or take
  // its second site.
  void Update(const StageView& view, const StageMoves& moves);

  const std::vector<SpareReplica>& spare_replicas() const { return spare_replicas_; }
  // The replicas that get no further microbatches.
  const StageMoves& leavers() const { return leavers_; }
  // Returns the new stage of `worker` once no uncommitted step has work of it.
  std::optional<Stage> FindMove(const WorkerName& worker,
                                const std::map<Step, StepPlan>& plans) const;

 private:
  const Context& context_;
  std::vector<SpareReplica> spare_replicas_;
  // The front step and the number of current replicas when `spare_replicas_` was selected.
  std::pair<Step, size_t> selection_version_;
  StageMoves leavers_;
};

}  // namespace farpipe
