#include "planner/step_simulation.h"

#include <algorithm>
#include <cmath>

#include "planner/microbatch_owners.h"
#include "planner/simulated_cluster.h"
#include "protocol/context.h"

namespace farpipe {
namespace {

using TaskId = TaskGraph::TaskId;
constexpr TaskId kNoTask = TaskGraph::kNoTask;

// The first steps fill the pipeline, and the last has no successor to compete with.
constexpr int kStepCount = 6;
constexpr int kFirstTimedCommit = 2;
constexpr int kLastTimedCommit = 4;

// The order in which a replica chooses among the tasks of one step.
enum class Rank : uint8_t { kReduction, kBackward, kForward, kWeightGradient, kAudit, kCount };

struct Replica {
  SimulatedCluster::Machine machine;
  int microbatch_count = 0;
  int in_flight_limit = 0;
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
      stages_[worker.stage].push_back({cluster_.AddMachine(worker)});
    }
    owners_ = DealAllStages(workers, profiles, training_.microbatches);
    for (int stage = 0; stage < GetStageCount(); ++stage) CountMicrobatches(stage);
  }

  SimulatedStep RunSteps() {
    for (; step_ < kStepCount; ++step_) AddStep();
    const std::vector<double> times = cluster_.graph().ComputeFinishTimes();
    SimulatedStep result{(times[commits_[kLastTimedCommit]] - times[commits_[kFirstTimedCommit]]) /
                             (kLastTimedCommit - kFirstTimedCommit),
                         cluster_.link_bytes(), cluster_.disk_bytes() / kStepCount};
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
  // The microbatches that a replica recomputes per step to audit another.
  double GetAuditRate(int stage) const {
    const int interval = config_.runtime.audit_every;
    return interval > 0 && stages_[stage].size() > 1 ? 1.0 / interval : 0;
  }
  TaskId AddCompute(const Replica& replica, double seconds, Rank rank,
                    const std::vector<TaskId>& dependencies) {
    const int priority = step_ * static_cast<int>(Rank::kCount) + static_cast<int>(rank);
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

  // The message's size includes its share of the copies that auditors receive.
  TaskId AddMessage(int source_stage, int stage, int microbatch, TaskId dependency) {
    const BoundaryLayout& boundary = boundaries_[std::min(source_stage, stage)];
    const DirectionLayout& direction = stage > source_stage ? boundary.forward : boundary.backward;
    const double replica_count = std::min<int>(std::ssize(stages_[stage]), training_.microbatches);
    const double copy_count = 1 + GetAuditRate(stage) * replica_count / training_.microbatches;
    return cluster_.AddTransfer(
        GetOwner(source_stage, microbatch).machine, GetOwner(stage, microbatch).machine,
        copy_count * static_cast<double>(direction.message_size_bytes), dependency);
  }

  void AddMicrobatch(int microbatch, std::vector<Arrivals>& codecs) {
    TaskId previous = kNoTask;
    for (int stage = 0; stage < GetStageCount(); ++stage) {
      const Replica& replica = GetOwner(stage, microbatch);
      std::vector<TaskId> dependencies = {
          GetTaskOfStep(replica.updates, step_ - 1 - training_.update_delay),
          GetTaskOfStep(
              replica.weight_gradients,
              static_cast<int>(replica.weight_gradients.size()) - replica.in_flight_limit)};
      if (stage > 0) {
        dependencies.push_back(codecs[stage].at(replica.machine.site));
        dependencies.push_back(AddMessage(stage - 1, stage, microbatch, previous));
      }
      previous =
          AddCompute(replica, profiles_[stage].tasks.forward_seconds, Rank::kForward, dependencies);
    }
    for (int stage = GetStageCount() - 1; stage >= 0; --stage) {
      Replica& replica = GetOwner(stage, microbatch);
      const StageCost& cost = profiles_[stage].tasks;
      if (stage + 1 < GetStageCount())
        previous = AddMessage(stage + 1, stage, microbatch, previous);
      previous = AddCompute(
          replica, cost.backward_seconds + replica.recomputed_fraction * cost.forward_seconds,
          Rank::kBackward, {previous});
      replica.weight_gradients.push_back(
          AddCompute(replica, cost.weight_gradient_seconds, Rank::kWeightGradient, {previous}));
    }
  }

  void AddAudit(int stage, const Replica& replica) {
    if (replica.weight_gradients.empty()) return;
    const StageCost& cost = profiles_[stage].tasks;
    TaskId previous = replica.weight_gradients.front();
    for (const double seconds :
         {cost.forward_seconds, cost.backward_seconds, cost.weight_gradient_seconds}) {
      previous = AddCompute(replica, GetAuditRate(stage) * seconds, Rank::kAudit, {previous});
    }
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
      inputs = {AddCompute(replica, profile.encode_seconds, Rank::kReduction, inputs)};
      seconds += profile.merge_seconds;
    }
    for (size_t child = first_child; child < std::min(first_child + kTreeFanIn, members.size());
         ++child) {
      const PartialSum child_sum = AddSubtreeSum(stage, members, child, false);
      inputs.push_back(AddSumTransfer(stage, child_sum, replica));
      sum.microbatch_count += child_sum.microbatch_count;
      seconds += profile.merge_seconds;
    }
    sum.task = AddCompute(replica, seconds, Rank::kReduction, inputs);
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
    replica.updates.push_back(AddCompute(replica, seconds, Rank::kReduction,
                                         {total, GetTaskOfStep(replica.updates, step_ - 1),
                                          GetTaskOfStep(commits_, step_ - kMaxUncommittedSteps)}));
  }

  void AddUpdates(int stage) {
    const StageProfile& profile = profiles_[stage];
    const std::vector<std::vector<Replica*>> trees = ListTrees(stage);
    const bool spans_sites = trees.front()[0]->machine.site != trees.back()[0]->machine.site;
    std::vector<PartialSum> sums;
    sums.reserve(trees.size());
    for (const auto& tree : trees) sums.push_back(AddSubtreeSum(stage, tree, 0, spans_sites));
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
      std::vector<TaskId> totals = {AddCompute(root, merge_seconds, Rank::kReduction, inputs)};
      AddUpdate(stage, root, sums.size(), totals.front());
      for (size_t node = 1; node < tree.size(); ++node) {
        const size_t parent = (node - 1) / kTreeFanIn;
        totals.push_back(AddSumTransfer(
            stage, {tree[parent], totals[parent], training_.microbatches}, *tree[node]));
        AddUpdate(stage, *tree[node], 1, totals.back());
      }
    }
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
    std::map<std::pair<bool, int>, const Replica*> holders_by_distance;
    for (int other = 0; other < GetStageCount(); ++other) {
      for (const Replica& replica : stages_[other]) {
        if (other == stage) continue;
        holders_by_distance.try_emplace(
            {replica.machine.site != source.machine.site, std::abs(other - stage)}, &replica);
      }
    }
    const SimulatedCluster::Machine& holder = holders_by_distance.begin()->second->machine;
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
      AddMicrobatch(microbatch, codecs);
    }
    std::vector<TaskId> saves = {GetTaskOfStep(commits_, step_ - 1)};
    for (int stage = 0; stage < GetStageCount(); ++stage) {
      AddUpdates(stage);
      for (const TaskId save : AddSaves(stage)) saves.push_back(save);
      for (Replica& replica : stages_[stage]) {
        AddAudit(stage, replica);
        replica.weight_gradients.clear();
      }
    }
    commits_.push_back(cluster_.AddBarrier(saves));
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
