#include "planner/step_simulation.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "planner/microbatch_owners.h"
#include "planner/simulated_cluster.h"
#include "protocol/leader/audit.h"
#include "protocol/leader/copy_planner.h"
#include "protocol/replica/step_tasks.h"

namespace farpipe {
namespace {

using TaskId = TaskGraph::TaskId;
constexpr TaskId kNoTask = TaskGraph::kNoTask;

// The first steps fill the pipeline, and the last has no successor to compete with.
constexpr int kStepCount = 6;
constexpr int kFirstTimedCommit = 2;
constexpr int kLastTimedCommit = 4;

// A replica runs the ready task of the earliest step, phase and position.
enum class Phase : uint8_t { kReduction, kPipeline, kDeferred, kAudit, kCount };
struct Rank {
  Phase phase;
  int position = 0;
};
constexpr Rank kReductionRank{Phase::kReduction};
constexpr int64_t kPositionCount = int64_t{1} << 32;

struct Replica {
  WorkerName name;
  SimulatedCluster::Machine machine;
  TaskCosts costs;
  int microbatch_count = 0;
  int in_flight_target = 0;  // Forward tasks run this many microbatches ahead of backward tasks.
  int in_flight_limit = 0;   // And at most this many ahead of weight gradients.
  double recomputed_fraction = 0;        // Of its forward tasks, for lack of activation memory.
  std::vector<TaskId> updates;           // By step.
  std::vector<TaskId> weight_gradients;  // Of the step that is being added.
};

// A gradient sum, which `holder` has encoded once `task` is finished.
struct PartialSum {
  Replica* holder = nullptr;
  TaskId task = kNoTask;
  int microbatch_count = 0;
  bool is_compact = false;
};

using Arrivals = std::map<std::string, TaskId>;  // By site.

class StepSimulation {
 public:
  StepSimulation(const Config& config, const std::vector<StageProfile>& profiles,
                 const Hardware& hardware)
      : config_(config),
        training_(config.definition.training),
        profiles_(profiles),
        boundaries_(
            ResolveCompression(config.definition.compression, config.definition.GetPipelineShape())
                .boundaries),
        cluster_(config.cluster.links, hardware),
        stages_(profiles.size()) {
    std::vector<WorkerConfig> workers = config.cluster.workers;
    std::sort(workers.begin(), workers.end(), [](const auto& left, const auto& right) {
      return std::tie(left.site, left.name) < std::tie(right.site, right.name);
    });
    for (const WorkerConfig& worker : workers) {
      stages_[worker.stage].push_back({worker.name, cluster_.AddMachine(worker),
                                       ComputeTaskCosts(profiles[worker.stage].tasks, worker)});
    }
    owners_ = DealAllStages(workers, profiles, training_.microbatches);
    for (int stage = 0; stage < GetStageCount(); ++stage) CountMicrobatches(stage);
    for (int stage = 0; stage < GetStageCount(); ++stage) SetInFlightTargets(stage);
  }

  SimulatedStep RunSteps() {
    for (; step_ < kStepCount; ++step_) AddStep();
    const std::vector<double> times = cluster_.graph().ComputeFinishTimes();
    const double gap_seconds =
        (times[commits_[kLastTimedCommit]] - times[commits_[kFirstTimedCommit]]) /
        (kLastTimedCommit - kFirstTimedCommit);
    // Within the commit window, a few steps can outrun a saturated link or disk.
    const double busy_seconds = cluster_.graph().ComputeMaxBusySeconds() / kStepCount;
    SimulatedStep result{std::max(gap_seconds, busy_seconds), cluster_.link_bytes(),
                         cluster_.disk_bytes() / kStepCount};
    for (auto& [sites, bytes] : result.link_bytes) bytes /= kStepCount;
    return result;
  }

 private:
  int GetStageCount() const { return static_cast<int>(stages_.size()); }
  Replica& GetOwner(int stage, int microbatch) {
    return stages_[stage][owners_[stage][microbatch]];
  }
  static TaskId GetTaskOfStep(const std::vector<TaskId>& tasks, int step) {
    return step >= 0 ? tasks[step] : kNoTask;
  }
  TaskId AddCompute(const Replica& replica, double seconds, Rank rank,
                    const std::vector<TaskId>& dependencies) {
    const int phase_index = step_ * static_cast<int>(Phase::kCount) + static_cast<int>(rank.phase);
    const int64_t priority = phase_index * kPositionCount + rank.position;
    return cluster_.AddCompute(replica.machine, seconds, priority, dependencies);
  }

  void CountMicrobatches(int stage) {
    const StageProfile& profile = profiles_[stage];
    for (const int owner : owners_[stage]) ++stages_[stage][owner].microbatch_count;

    // Beyond its memory budget, a replica keeps the later stages busy by repeating forward tasks.
    const double slot_count = config_.runtime.CountActivationSlots(
        static_cast<size_t>(profile.activation_bytes), GetStageCount());
    for (Replica& replica : stages_[stage]) {
      const int needed_count =
          std::min(2 * (GetStageCount() - 1 - stage), replica.microbatch_count);
      replica.in_flight_limit = std::max(static_cast<int>(slot_count), needed_count);
      replica.recomputed_fraction = 1 - slot_count / replica.in_flight_limit;
    }
  }

  // The time from the start of a forward task until its gradient arrives, if nothing else runs.
  double EstimateRoundTripSeconds(int first_stage, int microbatch) {
    double seconds = 1e-6 * static_cast<double>(GetOwner(first_stage, microbatch).costs.forward_us);
    for (int stage = first_stage + 1; stage < GetStageCount(); ++stage) {
      const Replica& sender = GetOwner(stage - 1, microbatch);
      const Replica& receiver = GetOwner(stage, microbatch);
      seconds +=
          1e-6 * static_cast<double>(receiver.costs.forward_us + receiver.costs.backward_us) +
          cluster_.EstimateTransferSeconds(
              sender.machine, receiver.machine,
              GetMessageBytes(stage - 1, stage) + GetMessageBytes(stage, stage - 1));
    }
    return seconds;
  }

  void SetInFlightTargets(int stage) {
    if (stage + 1 == GetStageCount()) return;
    for (int microbatch = 0; microbatch < training_.microbatches; ++microbatch) {
      Replica& replica = GetOwner(stage, microbatch);
      if (replica.in_flight_target > 0) continue;
      const Duration round_trip(std::llround(1e6 * EstimateRoundTripSeconds(stage, microbatch)));
      replica.in_flight_target = static_cast<int>(std::min<double>(
          std::ceil(ComputeInFlightTarget(round_trip, replica.costs)), replica.in_flight_limit));
    }
  }

  // Sends a part of the state of `source_stage` after `source_step` once to each site of `stage`.
  Arrivals AddSynchronization(int source_stage, int source_step, int stage, size_t size_bytes) {
    Arrivals arrivals;
    for (const Replica& replica : stages_[stage]) {
      const std::string& site = replica.machine.site;
      if (arrivals.contains(site)) continue;
      const Replica& source = *std::max_element(
          stages_[source_stage].begin(), stages_[source_stage].end(),
          [&](const Replica& left, const Replica& right) {
            return std::pair(left.microbatch_count > 0, left.machine.site == site) <
                   std::pair(right.microbatch_count > 0, right.machine.site == site);
          });
      arrivals[site] =
          cluster_.AddTransfer(source.machine, replica.machine, static_cast<double>(size_bytes),
                               GetTaskOfStep(source.updates, source_step));
    }
    return arrivals;
  }

  // Activations go to a later stage, and gradients to an earlier one.
  double GetMessageBytes(int source_stage, int stage) const {
    if (source_stage < 0 || source_stage >= GetStageCount()) return 0;
    const BoundaryLayout& boundary = boundaries_[std::min(source_stage, stage)];
    const DirectionLayout& direction = stage > source_stage ? boundary.forward : boundary.backward;
    return static_cast<double>(direction.message_size_bytes);
  }

  TaskId AddMessage(int source_stage, int stage, int microbatch, TaskId dependency) {
    return cluster_.AddTransfer(GetOwner(source_stage, microbatch).machine,
                                GetOwner(stage, microbatch).machine,
                                GetMessageBytes(source_stage, stage), dependency);
  }

  // Returns the last stage's task.
  TaskId AddForwardPass(int microbatch, const std::vector<Arrivals>& codecs) {
    TaskId previous = kNoTask;
    for (int stage = 0; stage < GetStageCount(); ++stage) {
      const Replica& replica = GetOwner(stage, microbatch);
      const auto index = static_cast<int>(replica.weight_gradients.size());
      std::vector<TaskId> dependencies = {
          GetTaskOfStep(replica.updates, step_ - 1 - training_.update_delay),
          GetTaskOfStep(replica.weight_gradients, index - replica.in_flight_limit)};
      if (stage > 0) {
        dependencies.push_back(codecs[stage].at(replica.machine.site));
        dependencies.push_back(AddMessage(stage - 1, stage, microbatch, previous));
      }
      previous = AddCompute(replica, profiles_[stage].tasks.forward_seconds,
                            {Phase::kPipeline, index}, dependencies);
    }
    return previous;
  }

  // A weight gradient is deferred unless a forward task needs its memory.
  void AddBackwardPass(int microbatch, TaskId previous) {
    for (int stage = GetStageCount() - 1; stage >= 0; --stage) {
      Replica& replica = GetOwner(stage, microbatch);
      const auto index = static_cast<int>(replica.weight_gradients.size());
      const StageCost& cost = profiles_[stage].tasks;
      if (stage + 1 < GetStageCount()) {
        previous = AddMessage(stage + 1, stage, microbatch, previous);
      }
      previous = AddCompute(
          replica, cost.backward_seconds + replica.recomputed_fraction * cost.forward_seconds,
          {Phase::kPipeline, index + replica.in_flight_target}, {previous});
      const int blocked_index = index + replica.in_flight_limit;
      const Phase phase =
          blocked_index < replica.microbatch_count ? Phase::kPipeline : Phase::kDeferred;
      replica.weight_gradients.push_back(
          AddCompute(replica, cost.weight_gradient_seconds, {phase, blocked_index}, {previous}));
    }
  }

  // Returns null if the target is its stage's only replica.
  const Replica* FindAuditor(int stage, size_t target_index) const {
    const std::vector<Replica>& replicas = stages_[stage];
    const Replica& target = replicas[target_index];
    const Replica* best = nullptr;
    int best_rank = std::numeric_limits<int>::max();
    for (size_t distance = 1; distance < replicas.size() && best_rank > 0; ++distance) {
      const Replica& other = replicas[(target_index + distance) % replicas.size()];
      const int rank =
          RankAuditor(other.costs, target.costs, other.machine.site != target.machine.site);
      if (rank < best_rank) best = &other;
      best_rank = std::min(best_rank, rank);
    }
    return best;
  }

  // Returns the last task of the audit of a replica's first microbatch. Each step bears an equal
  // part of an audit that is not due every step.
  TaskId AddAudit(int stage, size_t target_index) {
    const Replica& target = stages_[stage][target_index];
    const Replica* auditor = FindAuditor(stage, target_index);
    const int interval = config_.runtime.audit_every;
    if (auditor == nullptr || target.weight_gradients.empty() || interval == 0) return kNoTask;
    const double bytes = GetMessageBytes(stage - 1, stage) + GetMessageBytes(stage + 1, stage);
    TaskId previous = cluster_.AddTransfer(target.machine, auditor->machine, bytes / interval,
                                           target.weight_gradients.front());
    const StageCost& cost = profiles_[stage].tasks;
    for (const double seconds :
         {cost.forward_seconds, cost.backward_seconds, cost.weight_gradient_seconds}) {
      previous = AddCompute(*auditor, seconds / interval, {Phase::kAudit}, {previous});
    }
    return previous;
  }

  TaskId AddSumTransfer(int stage, const PartialSum& sum, const Replica& destination) {
    if (sum.holder == &destination || sum.microbatch_count == 0) return sum.task;
    const double bits = EstimateSumBitsPerValue(config_.definition.optimizer.gradient_bits,
                                                sum.microbatch_count, sum.is_compact);
    return cluster_.AddTransfer(sum.holder->machine, destination.machine,
                                profiles_[stage].summed_value_count * bits / 8, sum.task);
  }

  // Merges the subtree of `members[node]`, where the members form a heap of fan-in kTreeFanIn.
  PartialSum AddSubtreeSum(int stage, const std::vector<Replica*>& members, size_t node,
                           bool is_compact) {
    const StageProfile& profile = profiles_[stage];
    Replica& replica = *members[node];
    PartialSum sum{&replica, kNoTask, replica.microbatch_count, is_compact};
    std::vector<TaskId> inputs = replica.weight_gradients;
    double seconds = is_compact ? profile.compact_seconds : profile.encode_seconds;
    const size_t first_child = node * kTreeFanIn + 1;
    if (first_child < members.size()) {
      inputs = {AddCompute(replica, profile.encode_seconds, kReductionRank, inputs)};
      seconds += profile.merge_seconds;
    }
    for (size_t child = first_child; child < std::min(first_child + kTreeFanIn, members.size());
         ++child) {
      const PartialSum child_sum = AddSubtreeSum(stage, members, child, false);
      inputs.push_back(AddSumTransfer(stage, child_sum, replica));
      sum.microbatch_count += child_sum.microbatch_count;
      seconds += profile.merge_seconds;
    }
    sum.task = AddCompute(replica, seconds, kReductionRank, inputs);
    return sum;
  }

  // Each site is one tree, except that a few replicas in one site all exchange their sums.
  std::vector<std::vector<Replica*>> ListTrees(int stage) {
    std::vector<Replica>& replicas = stages_[stage];
    const bool is_flat = replicas.size() <= kTreeFanIn &&
                         replicas.front().machine.site == replicas.back().machine.site;
    std::vector<std::vector<Replica*>> trees;
    for (Replica& replica : replicas) {
      if (is_flat || trees.empty() || trees.back().front()->machine.site != replica.machine.site) {
        trees.emplace_back();
      }
      trees.back().push_back(&replica);
    }
    for (std::vector<Replica*>& tree : trees) {
      std::stable_partition(tree.begin(), tree.end(),
                            [](const Replica* replica) { return replica->microbatch_count > 0; });
    }
    return trees;
  }

  void AddUpdate(int stage, Replica& replica, size_t sum_count, TaskId total) {
    const double seconds = profiles_[stage].tasks.update_seconds +
                           profiles_[stage].merge_seconds * static_cast<double>(sum_count - 1);
    replica.updates.push_back(AddCompute(replica, seconds, kReductionRank,
                                         {total, GetTaskOfStep(replica.updates, step_ - 1),
                                          GetTaskOfStep(commits_, step_ - kMaxUncommittedSteps)}));
  }

  // Replaces the sums of three or more sites with their total in one site.
  void GatherSums(int stage, std::vector<PartialSum>& sums) {
    std::erase_if(sums, [](const PartialSum& sum) { return sum.microbatch_count == 0; });
    if (sums.size() < 3) return;
    Replica* hub = sums[stage % sums.size()].holder;
    std::vector<TaskId> inputs;
    inputs.reserve(sums.size());
    for (const PartialSum& sum : sums) inputs.push_back(AddSumTransfer(stage, sum, *hub));
    const double seconds = profiles_[stage].merge_seconds * static_cast<double>(sums.size() - 1);
    sums = {{hub, AddCompute(*hub, seconds, kReductionRank, inputs), training_.microbatches, true}};
  }

  void AddUpdates(int stage) {
    const StageProfile& profile = profiles_[stage];
    const std::vector<std::vector<Replica*>> trees = ListTrees(stage);
    const bool spans_sites = trees.front()[0]->machine.site != trees.back()[0]->machine.site;
    std::vector<PartialSum> sums;
    sums.reserve(trees.size());
    for (const auto& tree : trees) sums.push_back(AddSubtreeSum(stage, tree, 0, spans_sites));
    if (stages_[stage].size() > ScaleThresholds().max_small_stage_replicas) GatherSums(stage, sums);
    Arrivals feedback;
    if (stage + 1 < GetStageCount()) {
      feedback = AddSynchronization(stage + 1, step_ - 1, stage,
                                    boundaries_[stage].backward.sync_size_bytes);
    }
    for (const std::vector<Replica*>& tree : trees) {
      Replica& root = *tree.front();
      std::vector<TaskId> inputs;
      inputs.reserve(sums.size() + 1);
      for (const PartialSum& sum : sums) inputs.push_back(AddSumTransfer(stage, sum, root));
      if (!feedback.empty()) inputs.push_back(feedback.at(root.machine.site));
      const double merge_seconds =
          tree.size() > 1 && sums.size() > 1
              ? profile.encode_seconds + profile.merge_seconds * static_cast<double>(sums.size())
              : 0;
      std::vector<TaskId> totals = {AddCompute(root, merge_seconds, kReductionRank, inputs)};
      AddUpdate(stage, root, sums.size(), totals.front());
      for (size_t node = 1; node < tree.size(); ++node) {
        const size_t parent = (node - 1) / kTreeFanIn;
        totals.push_back(AddSumTransfer(
            stage, {tree[parent], totals[parent], training_.microbatches}, *tree[node]));
        AddUpdate(stage, *tree[node], 1, totals.back());
      }
    }
  }

  // Returns the nearest worker of another stage.
  const Replica& FindCopyHolder(int stage) const {
    const std::string& site = stages_[stage].front().machine.site;
    std::map<std::tuple<bool, int, uint64_t>, const Replica*> candidates;
    for (int other = 0; other < GetStageCount(); ++other) {
      if (other == stage) continue;
      for (const Replica& replica : stages_[other]) {
        candidates[{replica.machine.site != site, std::abs(other - stage),
                    HashCopyTarget(replica.name, Stage(stage))}] = &replica;
      }
    }
    return *candidates.begin()->second;
  }

  // Returns the saves that the commit waits for. The only replica of a stage also sends its state
  // to the nearest worker of another stage.
  std::vector<TaskId> AddSaves(int stage) {
    const double bytes = profiles_[stage].state_bytes;
    std::vector<TaskId> saves;
    for (const Replica& replica : stages_[stage]) {
      saves.push_back(cluster_.AddSave(replica.machine, bytes, replica.updates.back()));
    }
    if (saves.size() > 1 || GetStageCount() == 1) return saves;
    const Replica& source = stages_[stage].front();
    const SimulatedCluster::Machine& holder = FindCopyHolder(stage).machine;
    saves.push_back(cluster_.AddSave(
        holder, bytes,
        cluster_.AddBackgroundTransfer(source.machine, holder, bytes, source.updates.back())));
    return saves;
  }

  void AddStep() {
    std::vector<Arrivals> codecs(1);
    for (int stage = 1; stage < GetStageCount(); ++stage) {
      codecs.push_back(AddSynchronization(stage - 1, step_ - 1 - training_.update_delay, stage,
                                          boundaries_[stage - 1].forward.sync_size_bytes));
    }
    for (int microbatch = 0; microbatch < training_.microbatches; ++microbatch) {
      AddBackwardPass(microbatch, AddForwardPass(microbatch, codecs));
    }
    std::vector<TaskId> prerequisites = {GetTaskOfStep(commits_, step_ - 1)};
    for (int stage = 0; stage < GetStageCount(); ++stage) {
      AddUpdates(stage);
      for (const TaskId save : AddSaves(stage)) prerequisites.push_back(save);
      for (size_t index = 0; index < stages_[stage].size(); ++index) {
        prerequisites.push_back(AddAudit(stage, index));
        stages_[stage][index].weight_gradients.clear();
      }
    }
    commits_.push_back(cluster_.AddBarrier(prerequisites));
  }

  const Config& config_;
  const TrainingSettings& training_;
  const std::vector<StageProfile>& profiles_;
  const std::vector<BoundaryLayout> boundaries_;
  SimulatedCluster cluster_;
  std::vector<std::vector<Replica>> stages_;  // Each sorted by site and name, like the scheduler's.
  std::vector<Owners> owners_;
  std::vector<TaskId> commits_;
  int step_ = 0;  // The one that is being added, from 0.
};

}  // namespace

SimulatedStep SimulateStep(const Config& config, const std::vector<StageProfile>& profiles,
                           const Hardware& hardware) {
  return StepSimulation(config, profiles, hardware).RunSteps();
}

}  // namespace farpipe
