#include "planner/simulated_updates.h"

#include <algorithm>

#include "protocol/scheduling/catch_up_planner.h"
#include "protocol/scheduling/reduction_tree.h"

namespace farpipe {
namespace {

using TaskId = TaskGraph::TaskId;

// A gradient sum, which `holder` has encoded once `task` is finished.
struct EncodedSum {
  SimulatedReplica* holder = nullptr;
  TaskId task = TaskGraph::kNoTask;
  int microbatch_count = 0;
  bool is_compact = false;
};

class ReductionBuilder {
 public:
  ReductionBuilder(StepGraph& graph, int stage)
      : graph_(graph), stage_(stage), profile_(graph.profiles[stage]) {
    for (SimulatedReplica& replica : graph.stages[stage]) {
      if (sites_.empty() || sites_.back().front()->machine.site != replica.machine.site) {
        sites_.emplace_back();
      }
      sites_.back().push_back(&replica);
    }
    BuildTree();
  }

  void AddTasks() {
    if (stage_ + 1 < graph_.GetStageCount()) {
      feedback_ = graph_.AddSynchronization(stage_ + 1, graph_.step - 1, stage_,
                                            graph_.boundaries[stage_].backward.sync_size_bytes);
    }
    std::vector<EncodedSum> sums;
    for (const size_t root : roots_) {
      if (!nodes_[root].subtree.empty()) sums.push_back(AddSubtreeSum(root));
    }
    for (const size_t root : roots_) AddRootUpdate(root, sums);
    // With one computing site, the tree has a single root.
    if (members_.size() < graph_.stages[stage_].size()) AddStandbySiteUpdates(sums.front());
  }

 private:
  // While one site computes, the other sites have no members.
  void BuildTree() {
    const SiteShares& shares = graph_.assignment.shares;
    std::vector<const ReplicaView*> views;
    std::vector<int> member_indices;
    for (SimulatedReplica& replica : graph_.stages[stage_]) {
      member_indices.push_back(static_cast<int>(members_.size()));
      if (shares.size() == 1 && !shares.contains(replica.machine.site)) continue;
      members_.push_back(&replica);
      views.push_back(graph_.view.GetReplicas(stage_)[member_indices.size() - 1]);
    }
    Owners owners = graph_.assignment.owners[stage_];
    for (int& owner : owners) owner = member_indices[owner];
    nodes_ = BuildReductionTree(views, owners, FindSlowMembers(views), Stage(stage_), {});
    children_.resize(nodes_.size());
    for (size_t node = 0; node < nodes_.size(); ++node) {
      const std::optional<size_t> parent = nodes_[node].parent;
      (parent ? children_[*parent] : roots_).push_back(node);
    }
  }

  SimulatedReplica& GetReplica(size_t node) const { return *members_[nodes_[node].member]; }

  TaskId AddCompute(const SimulatedReplica& replica, double seconds,
                    const std::vector<TaskId>& dependencies) {
    return graph_.AddCompute(replica, seconds, {StepGraph::Phase::kReduction}, dependencies);
  }

  EncodedSum AddTransfer(EncodedSum sum, SimulatedReplica& destination) {
    if (sum.holder == &destination) return sum;
    const double bits = EstimateSumBitsPerValue(graph_.config.definition.optimizer.gradient_bits,
                                                sum.microbatch_count, sum.is_compact);
    sum.task = graph_.cluster.AddTransfer(sum.holder->machine, destination.machine,
                                          profile_.summed_value_count * bits / 8,
                                          graph_.GetDeadline(ObjectKind::kSum, stage_), sum.task);
    sum.holder = &destination;
    return sum;
  }

  EncodedSum AddSubtreeSum(size_t node) {
    SimulatedReplica& replica = GetReplica(node);
    const std::optional<size_t> parent = nodes_[node].parent;
    const bool is_compact =
        parent ? GetReplica(*parent).machine.site != replica.machine.site : sites_.size() > 1;
    std::vector<TaskId> inputs;
    for (const size_t child : children_[node]) {
      if (nodes_[child].subtree.empty()) continue;
      inputs.push_back(AddTransfer(AddSubtreeSum(child), replica).task);
    }
    double seconds = is_compact ? profile_.compact_seconds : profile_.encode_seconds;
    if (inputs.empty()) {
      inputs = replica.weight_gradients;
    } else {
      inputs.push_back(AddCompute(replica, profile_.encode_seconds, replica.weight_gradients));
      seconds += profile_.merge_seconds * static_cast<double>(inputs.size());
    }
    return {&replica, AddCompute(replica, seconds, inputs), nodes_[node].subtree.size(),
            is_compact};
  }

  // `total` finishes when `replica` has `sum_count` sums that partition the step.
  void AddUpdate(SimulatedReplica& replica, size_t sum_count, TaskId total) {
    const double seconds =
        profile_.tasks.update_seconds + profile_.merge_seconds * static_cast<double>(sum_count - 1);
    replica.totals.push_back(total);
    replica.updates.push_back(AddCompute(
        replica, seconds,
        {total, feedback_.empty() ? TaskGraph::kNoTask : feedback_.at(replica.machine.site),
         FindTask(replica.updates, graph_.step - 1),
         FindTask(graph_.commits, graph_.step - kMaxUncommittedSteps)}));
  }

  void AddRootUpdate(size_t root, const std::vector<EncodedSum>& sums) {
    SimulatedReplica& replica = GetReplica(root);
    std::vector<TaskId> inputs;
    inputs.reserve(sums.size());
    for (const EncodedSum& sum : sums) inputs.push_back(AddTransfer(sum, replica).task);
    const double merge_seconds =
        !children_[root].empty() && sums.size() > 1
            ? profile_.encode_seconds + profile_.merge_seconds * static_cast<double>(sums.size())
            : 0;
    const EncodedSum total{&replica, AddCompute(replica, merge_seconds, inputs),
                           graph_.config.definition.training.microbatches,
                           sums.size() == 1 && sums.front().is_compact};
    AddUpdate(replica, sums.size(), total.task);
    AddDescendantUpdates(root, total);
  }

  void AddDescendantUpdates(size_t node, const EncodedSum& total) {
    for (const size_t child : children_[node]) {
      const EncodedSum copy = AddTransfer(total, GetReplica(child));
      AddUpdate(*copy.holder, 1, copy.task);
      AddDescendantUpdates(child, copy);
    }
  }

  // The total passes along the ring of sites, and down a tree inside each.
  void AddStandbySiteUpdates(EncodedSum total) {
    size_t computing_site = 0;
    while (!ContainsValue(sites_[computing_site], total.holder)) ++computing_site;
    for (size_t distance = sites_.size() - 1; distance > 0; --distance) {
      std::vector<EncodedSum> copies;
      for (SimulatedReplica* replica :
           sites_[GetRingPredecessor(Stage(stage_), sites_.size(), computing_site, distance)]) {
        copies.push_back(AddTransfer(
            copies.empty() ? total : copies[(copies.size() - 1) / kTreeFanIn], *replica));
        AddUpdate(*replica, 1, copies.back().task);
      }
      total = copies.front();
    }
  }

  StepGraph& graph_;
  const int stage_;
  const StageProfile& profile_;
  std::vector<std::vector<SimulatedReplica*>> sites_;
  std::vector<SimulatedReplica*> members_;
  std::vector<TreeNode> nodes_;
  std::vector<size_t> roots_;
  std::vector<std::vector<size_t>> children_;  // By node.
  StepGraph::Arrivals feedback_;
};

}  // namespace

void AddUpdates(StepGraph& graph, int stage) { ReductionBuilder(graph, stage).AddTasks(); }

}  // namespace farpipe
