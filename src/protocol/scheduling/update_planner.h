#pragma once

#include <map>
#include <span>
#include <vector>

#include "protocol/commit/evidence.h"
#include "protocol/scheduling/step_plan.h"
#include "stage/update_costs.h"

namespace farpipe {

struct UpdateDivision {
  // By replica: its matrices, in the order in which it computes them.
  std::vector<std::vector<uint16_t>> matrices;
  double gain_us = 0;  // Of the replica that ends last, after the cost of the transfers.
};

// Divides the matrices among replicas whose whole updates take `durations_us`.
UpdateDivision DivideUpdate(const UpdateCosts& costs, std::span<const double> durations_us,
                            double mbit_per_second);

// Decides for the leader of one stage which replicas divide each update, and which two of them then
// audit it. See DividedUpdates.
class UpdatePlanner {
 public:
  UpdatePlanner(const Context& context, Stage stage)
      : context_(context),
        costs_(EstimateUpdateCosts(*context.options.definition, stage)),
        has_many_segments_(HasManySegments(*context.options.definition, stage)) {}

  void AddAssignments(const StageView& view, const StepPlan& plan, const StageEvidence& evidence,
                      std::map<WorkerName, Assignment>& assignments);

 private:
  using Replicas = std::vector<const ReplicaView*>;
  struct StepDivision {
    std::map<WorkerName, int64_t> microbatch_costs_us;  // From which it was planned.
    std::map<WorkerName, UpdateAssignment> assignments;
  };

  // Whether `replicas` are those of `division`, at about the same speeds while `may_change`.
  static bool IsCurrent(const StepDivision& division, const Replicas& replicas, bool may_change);
  // `replicas` are in one site.
  void DivideInSite(Replicas replicas, const StageEvidence& evidence, StepDivision& division) const;

  const Context& context_;
  const UpdateCosts costs_;
  const bool has_many_segments_;
  std::map<Step, StepDivision> divisions_;
};

}  // namespace farpipe
