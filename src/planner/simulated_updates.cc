#include "planner/simulated_updates.h"

#include <algorithm>
#include <limits>

#include "protocol/leader/copy_planner.h"

namespace farpipe {
namespace {

using TaskId = TaskGraph::TaskId;
using Arrivals = StepGraph::Arrivals;
constexpr TaskId kNoTask = TaskGraph::kNoTask;
constexpr StepGraph::Rank kReductionRank{StepGraph::Phase::kReduction};
// Here states yield to all other transfers. A real link shares its rate between the two.
constexpr int64_t kStateDeadline = std::numeric_limits<int64_t>::max();

// A gradient sum, which `holder` has encoded once `task` is finished.
struct PartialSum {
  SimulatedReplica* holder = nullptr;
  TaskId task = kNoTask;
  int microbatch_count = 0;
  bool is_compact = false;
};

TaskId AddSumTransfer(StepGraph& graph, int stage, const PartialSum& sum,
                      const SimulatedReplica& destination) {
  if (sum.holder == &destination || sum.microbatch_count == 0) return sum.task;
  const double bits = EstimateSumBitsPerValue(graph.config.definition.optimizer.gradient_bits,
                                              sum.microbatch_count, sum.is_compact);
  return graph.cluster.AddTransfer(sum.holder->machine, destination.machine,
                                   graph.profiles[stage].summed_value_count * bits / 8,
                                   graph.GetDeadline(ObjectKind::kSum, stage), sum.task);
}

// Merges the subtree of `members[node]`, where the members form a heap of fan-in kTreeFanIn.
PartialSum AddSubtreeSum(StepGraph& graph, int stage, const std::vector<SimulatedReplica*>& members,
                         size_t node, bool is_compact) {
  const StageProfile& profile = graph.profiles[stage];
  SimulatedReplica& replica = *members[node];
  PartialSum sum{&replica, kNoTask, replica.microbatch_count, is_compact};
  std::vector<TaskId> inputs = replica.weight_gradients;
  double seconds = is_compact ? profile.compact_seconds : profile.encode_seconds;
  const size_t first_child = node * kTreeFanIn + 1;
  if (first_child < members.size()) {
    inputs = {graph.AddCompute(replica, profile.encode_seconds, kReductionRank, inputs)};
    seconds += profile.merge_seconds;
  }
  for (size_t child = first_child; child < std::min(first_child + kTreeFanIn, members.size());
       ++child) {
    const PartialSum child_sum = AddSubtreeSum(graph, stage, members, child, false);
    inputs.push_back(AddSumTransfer(graph, stage, child_sum, replica));
    sum.microbatch_count += child_sum.microbatch_count;
    seconds += profile.merge_seconds;
  }
  sum.task = graph.AddCompute(replica, seconds, kReductionRank, inputs);
  return sum;
}

// Each site is one tree, except that a few replicas in one site all exchange their sums.
std::vector<std::vector<SimulatedReplica*>> ListTrees(StepGraph& graph, int stage) {
  std::vector<SimulatedReplica>& replicas = graph.stages[stage];
  const bool is_flat = replicas.size() <= kTreeFanIn &&
                       replicas.front().machine.site == replicas.back().machine.site;
  std::vector<std::vector<SimulatedReplica*>> trees;
  for (SimulatedReplica& replica : replicas) {
    if (is_flat || trees.empty() || trees.back().front()->machine.site != replica.machine.site) {
      trees.emplace_back();
    }
    trees.back().push_back(&replica);
  }
  for (std::vector<SimulatedReplica*>& tree : trees) {
    std::stable_partition(tree.begin(), tree.end(), [](const SimulatedReplica* replica) {
      return replica->microbatch_count > 0;
    });
  }
  return trees;
}

void AddUpdate(StepGraph& graph, int stage, SimulatedReplica& replica, size_t sum_count,
               TaskId total) {
  const double seconds = graph.profiles[stage].tasks.update_seconds +
                         graph.profiles[stage].merge_seconds * static_cast<double>(sum_count - 1);
  replica.updates.push_back(
      graph.AddCompute(replica, seconds, kReductionRank,
                       {total, FindTask(replica.updates, graph.step - 1),
                        FindTask(graph.commits, graph.step - kMaxUncommittedSteps)}));
}

// Replaces the sums of three or more sites with their total in one site.
void GatherSums(StepGraph& graph, int stage, std::vector<PartialSum>& sums) {
  std::erase_if(sums, [](const PartialSum& sum) { return sum.microbatch_count == 0; });
  if (sums.size() < 3) return;
  SimulatedReplica* hub = sums[stage % sums.size()].holder;
  std::vector<TaskId> inputs;
  inputs.reserve(sums.size());
  for (const PartialSum& sum : sums) inputs.push_back(AddSumTransfer(graph, stage, sum, *hub));
  const double seconds = graph.profiles[stage].merge_seconds * static_cast<double>(sums.size() - 1);
  sums = {{hub, graph.AddCompute(*hub, seconds, kReductionRank, inputs),
           graph.config.definition.training.microbatches, true}};
}

void AddUpdates(StepGraph& graph, int stage) {
  const StageProfile& profile = graph.profiles[stage];
  const std::vector<std::vector<SimulatedReplica*>> trees = ListTrees(graph, stage);
  const bool spans_sites = trees.front()[0]->machine.site != trees.back()[0]->machine.site;
  std::vector<PartialSum> sums;
  sums.reserve(trees.size());
  for (const auto& tree : trees) sums.push_back(AddSubtreeSum(graph, stage, tree, 0, spans_sites));
  if (graph.stages[stage].size() > ScaleThresholds().max_small_stage_replicas)
    GatherSums(graph, stage, sums);
  Arrivals feedback;
  if (stage + 1 < graph.GetStageCount()) {
    feedback = graph.AddSynchronization(stage + 1, graph.step - 1, stage,
                                        graph.boundaries[stage].backward.sync_size_bytes);
  }
  for (const std::vector<SimulatedReplica*>& tree : trees) {
    SimulatedReplica& root = *tree.front();
    std::vector<TaskId> inputs;
    inputs.reserve(sums.size() + 1);
    for (const PartialSum& sum : sums) inputs.push_back(AddSumTransfer(graph, stage, sum, root));
    if (!feedback.empty()) inputs.push_back(feedback.at(root.machine.site));
    const double merge_seconds =
        tree.size() > 1 && sums.size() > 1
            ? profile.encode_seconds + profile.merge_seconds * static_cast<double>(sums.size())
            : 0;
    std::vector<TaskId> totals = {graph.AddCompute(root, merge_seconds, kReductionRank, inputs)};
    AddUpdate(graph, stage, root, sums.size(), totals.front());
    for (size_t node = 1; node < tree.size(); ++node) {
      const size_t parent = (node - 1) / kTreeFanIn;
      totals.push_back(AddSumTransfer(
          graph, stage,
          {tree[parent], totals[parent], graph.config.definition.training.microbatches},
          *tree[node]));
      AddUpdate(graph, stage, *tree[node], 1, totals.back());
    }
  }
}

// Returns the nearest worker of another stage.
const SimulatedReplica& FindCopyHolder(const StepGraph& graph, int stage) {
  const std::string& site = graph.stages[stage].front().machine.site;
  std::map<std::tuple<bool, int, uint64_t>, const SimulatedReplica*> candidates;
  for (int other = 0; other < graph.GetStageCount(); ++other) {
    if (other == stage) continue;
    for (const SimulatedReplica& replica : graph.stages[other]) {
      candidates[{replica.machine.site != site, std::abs(other - stage),
                  HashCopyTarget(replica.name, Stage(stage))}] = &replica;
    }
  }
  return *candidates.begin()->second;
}

// Returns the saves that the commit waits for. The only replica of a stage also sends its state
// to the nearest worker of another stage.
std::vector<TaskId> AddSaves(StepGraph& graph, int stage) {
  const double bytes = graph.profiles[stage].state_bytes;
  std::vector<TaskId> saves;
  for (const SimulatedReplica& replica : graph.stages[stage]) {
    saves.push_back(graph.cluster.AddSave(replica.machine, bytes, replica.updates.back()));
  }
  if (saves.size() > 1 || graph.GetStageCount() == 1) return saves;
  const SimulatedReplica& source = graph.stages[stage].front();
  const SimulatedCluster::Machine& holder = FindCopyHolder(graph, stage).machine;
  saves.push_back(
      graph.cluster.AddSave(holder, bytes,
                            graph.cluster.AddTransfer(source.machine, holder, bytes, kStateDeadline,
                                                      source.updates.back())));
  return saves;
}

}  // namespace

std::vector<TaskId> AddUpdatesAndSaves(StepGraph& graph) {
  std::vector<TaskId> saves;
  for (int stage = 0; stage < graph.GetStageCount(); ++stage) {
    AddUpdates(graph, stage);
    for (const TaskId save : AddSaves(graph, stage)) saves.push_back(save);
  }
  return saves;
}

}  // namespace farpipe
