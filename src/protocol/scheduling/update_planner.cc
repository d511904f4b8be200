#include "protocol/scheduling/update_planner.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "protocol/commit/audit_quorum.h"

namespace farpipe {
namespace {

// A smaller gain, as a part of the stage's tasks of one step, is not worth the later agreement.
constexpr double kMinRelativeGain = 0.02;
// A replica whose tasks have become faster or slower by this factor gets another part.
constexpr double kMaxSpeedChange = 1.4;

// The replicas whose updates delay the next step, and whose speeds are known.
std::vector<const ReplicaView*> ListParticipants(const StepPlan& plan) {
  std::vector<const ReplicaView*> replicas;
  for (size_t member = 0; member < plan.members().size(); ++member) {
    const ReplicaView* replica = plan.members()[member];
    const Progress* progress = replica->progress;
    const bool has_work =
        plan.share_counts()[member] > 0 || ContainsValue(plan.owners(), static_cast<int>(member));
    if (has_work && !replica->worker_info->RespondsSlowly() && progress != nullptr &&
        progress->costs.update_us > 0 && replica->costs.GetTotal() > 0) {
      replicas.push_back(replica);
    }
  }
  return replicas;
}

// Returns 0 if it is unknown. The replica that finishes last may not have waited for any transfer,
// but every other one has.
double EstimateExchangeUs(std::span<const ReplicaView* const> replicas) {
  std::vector<int64_t> delays_us;
  for (const ReplicaView* replica : replicas) {
    const int64_t delay_us = replica->progress->exchange.total_delay_us;
    if (delay_us > 0) delays_us.push_back(delay_us);
  }
  if (delays_us.size() < 2) return 0;
  std::ranges::sort(delays_us);
  return static_cast<double>(delays_us[1]);
}

// The directions are about as large as a sum, so the last exchange of sums shows the site's rate.
double EstimateMbitPerSecond(const UpdateCosts& costs, double exchange_us) {
  if (exchange_us == 0) return 0;
  double size_bytes = 0;
  for (const UpdateCosts::MatrixCost& matrix : costs.matrices)
    size_bytes += static_cast<double>(matrix.size_bytes);
  return 8 * size_bytes / exchange_us;
}

}  // namespace

UpdateDivision DivideUpdate(const UpdateCosts& costs, std::span<const double> durations_us,
                            double mbit_per_second) {
  std::vector<uint16_t> order(costs.matrices.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, std::greater<>(),
                           [&](uint16_t index) { return costs.matrices[index].direction_share; });
  double common_share = 1;
  double total_bytes = 0;
  for (const UpdateCosts::MatrixCost& matrix : costs.matrices) {
    common_share -= matrix.direction_share;
    total_bytes += static_cast<double>(matrix.size_bytes);
  }
  const size_t replica_count = durations_us.size();
  UpdateDivision division{std::vector<std::vector<uint16_t>>(replica_count)};
  std::vector<double> shares(replica_count, common_share);
  std::vector<double> own_bytes(replica_count);
  for (const uint16_t index : order) {
    const UpdateCosts::MatrixCost& matrix = costs.matrices[index];
    const auto compute_end_us = [&](size_t replica) {
      return (shares[replica] + matrix.direction_share) * durations_us[replica];
    };
    size_t owner = 0;
    for (size_t replica = 1; replica < replica_count; ++replica) {
      if (compute_end_us(replica) < compute_end_us(owner)) owner = replica;
    }
    division.matrices[owner].push_back(index);
    shares[owner] += matrix.direction_share;
    own_bytes[owner] += static_cast<double>(matrix.size_bytes);
  }
  // A transfer overlaps the later matrices, unless it takes their core. This assumes the worse.
  double end_us = 0;
  for (size_t replica = 0; replica < replica_count; ++replica) {
    const double bytes = std::max(own_bytes[replica] * static_cast<double>(replica_count - 1),
                                  total_bytes - own_bytes[replica]);
    end_us =
        std::max(end_us, shares[replica] * durations_us[replica] + 8 * bytes / mbit_per_second);
  }
  division.gain_us = std::ranges::max(durations_us) - end_us;
  return division;
}

bool UpdatePlanner::IsCurrent(const StepDivision& division, const Replicas& replicas,
                              bool may_change) {
  return division.microbatch_costs_us.size() == replicas.size() &&
         std::ranges::all_of(replicas, [&](const ReplicaView* replica) {
           const int64_t* cost_us = FindOrNull(division.microbatch_costs_us, replica->GetName());
           if (cost_us == nullptr) return false;
           const double ratio =
               static_cast<double>(replica->costs.GetTotal()) / static_cast<double>(*cost_us);
           return !may_change || std::max(ratio, 1 / ratio) < kMaxSpeedChange;
         });
}

void UpdatePlanner::DivideInSite(Replicas replicas, const StageEvidence& evidence,
                                 StepDivision& division) const {
  const ScaleThresholds& thresholds = context_.options.thresholds;
  // Both replicas of a single stage would audit, and neither is ever idle.
  const size_t min_count =
      context_.GetStageCount() == 1 && !thresholds.always_divides_updates ? 3 : 2;
  if (replicas.size() < min_count) return;
  std::ranges::stable_sort(replicas, {},
                           [](const auto* replica) { return replica->costs.GetTotal(); });
  // A divided update is not timed, so the many tasks show the speeds better than the few updates.
  double update_to_microbatch_ratio = 0;
  double microbatches_per_us = 0;
  for (const ReplicaView* replica : replicas) {
    const auto microbatch_us = static_cast<double>(replica->costs.GetTotal());
    update_to_microbatch_ratio += static_cast<double>(replica->progress->costs.update_us) /
                                  microbatch_us / static_cast<double>(replicas.size());
    microbatches_per_us += 1 / microbatch_us;
  }
  std::vector<double> durations_us;
  for (const ReplicaView* replica : replicas) {
    durations_us.push_back(update_to_microbatch_ratio *
                           static_cast<double>(replica->costs.GetTotal()));
  }
  const double exchange_us = EstimateExchangeUs(replicas);
  const double mbit_per_second = thresholds.always_divides_updates
                                     ? INFINITY
                                     : std::min(EstimateMbitPerSecond(costs_, exchange_us),
                                                thresholds.direction_mbit_per_second);
  if (mbit_per_second <= 0) return;
  const UpdateDivision result = DivideUpdate(costs_, durations_us, mbit_per_second);
  const double min_gain_us =
      std::max(1e3 * thresholds.min_update_gain_ms,
               kMinRelativeGain * context_.GetTraining().microbatches / microbatches_per_us);
  // A divided update waits for the whole total, whereas a segmented one overlaps the exchange.
  const double overlap_us = has_many_segments_ ? exchange_us : 0;
  if (result.gain_us - overlap_us < min_gain_us && !thresholds.always_divides_updates) return;

  UpdateAssignment assignment;
  for (size_t index = 0; index < replicas.size(); ++index) {
    if (result.matrices[index].empty()) continue;
    assignment.matrices[replicas[index]->GetName()] = result.matrices[index];
  }
  const auto other_machine = std::ranges::find_if(replicas, [&](const ReplicaView* replica) {
    return !evidence.AreOnOneMachine(replica->GetName(), replicas.front()->GetName());
  });
  // The commit rule would wait for a replica of another site.
  if (other_machine == replicas.end() && !HasOneMachine(evidence)) return;
  const ReplicaView* second_auditor =
      other_machine != replicas.end() ? *other_machine : replicas[1];
  for (const ReplicaView* replica : replicas) {
    assignment.audits = replica == replicas.front() || replica == second_auditor;
    division.assignments[replica->GetName()] = assignment;
  }
}

void UpdatePlanner::AddAssignments(const StageView& view, const StepPlan& plan,
                                   const StageEvidence& evidence,
                                   std::map<WorkerName, Assignment>& assignments) {
  std::erase_if(divisions_, [&](const auto& entry) { return entry.first <= view.agreed_step; });
  const Step step = plan.step();
  // A delayed update is not on the critical path.
  if (costs_.matrices.empty() || costs_.matrices.size() > UINT16_MAX ||
      context_.GetTraining().GetMaxDelay() > 0 || step <= view.agreed_step ||
      step > view.newest_state_step + 1) {
    return;
  }
  const Replicas replicas = ListParticipants(plan);
  StepDivision& division = divisions_[step];
  if (!IsCurrent(division, replicas, /*may_change=*/!view.IsFinished(step))) {
    division = {};
    std::map<std::string_view, Replicas> sites;
    for (const ReplicaView* replica : replicas) {
      division.microbatch_costs_us[replica->GetName()] = replica->costs.GetTotal();
      sites[replica->worker_info->site].push_back(replica);
    }
    for (auto& [site, members] : sites) DivideInSite(std::move(members), evidence, division);
  }
  for (const auto& [worker, assignment] : division.assignments) {
    assignments[worker].updates[step] = assignment;
  }
}

}  // namespace farpipe
