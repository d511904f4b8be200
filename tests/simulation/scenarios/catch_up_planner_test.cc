#include "protocol/durability/catch_up_planner.h"

#include <gtest/gtest.h>

#include <deque>

#include "protocol/scheduling/step_plan.h"
#include "simulation/null_host.h"
#include "support/minimal_run.h"

namespace farpipe {
namespace {

// The stage is at step 5, and replicas without that total are at step 4.
class CatchUpPlannerTest : public testing::Test {
 protected:
  static constexpr Step kStep{5};

  void AddReplica(const WorkerName& name, const std::string& site, bool is_slow, bool has_total) {
    workers_.push_back({.name = name, .site = site, .has_slow_cpu = is_slow});
    Inventory& inventory = inventories_.emplace_back();
    inventory.states = {{StateInfo{.step = has_total ? kStep : kStep - 1}}};
    if (has_total) inventory.totals[kStep] = 1;
  }

  StageView CreateView() {
    StageView view(context_, Stage(0), overlay_.membership(), ledger_,
                   LeaderInboxes(context_, overlay_.membership()));
    for (size_t index = 0; index < workers_.size(); ++index) {
      view.replicas.push_back(
          {&workers_[index], &inventories_[index], nullptr, {1000, 1000, 1000}});
    }
    for (const ReplicaView& replica : view.replicas) {
      if (!replica.inventory->totals.empty()) view.totals[kStep].push_back(&replica);
    }
    view.states[kStep] = state_;
    view.SetBaseStep(kStep);
    return view;
  }

  std::map<WorkerName, Assignment> PlanAssignments() {
    std::map<WorkerName, Assignment> assignments;
    CatchUpPlanner(context_, overlay_.membership()).AddAssignments(CreateView(), assignments);
    return assignments;
  }

  std::set<WorkerName> PlanLoads() {
    std::set<WorkerName> names;
    for (const auto& [name, assignment] : PlanAssignments()) {
      if (assignment.load) names.insert(name);
    }
    return names;
  }

  // Returns the source of the total for each replica that lacks it.
  std::map<WorkerName, WorkerName> PlanSources() {
    std::map<WorkerName, WorkerName> sources;
    for (const auto& [name, assignment] : PlanAssignments()) {
      if (const auto* reduction = FindOrNull(assignment.reductions, kStep)) {
        sources[name] = reduction->shards.at(0).parent;
      }
    }
    return sources;
  }

  NullHost host_;
  Context context_{.options = {.definition = CreateMinimalRun(1, "", {}).definition},
                   .host = host_};
  Overlay overlay_{context_};
  Disk disk_{context_};
  Ledger ledger_{context_, overlay_, disk_};
  std::deque<WorkerInfo> workers_;
  std::deque<Inventory> inventories_;
  StateView state_{StateInfo{.step = kStep}};
};

using Sources = std::map<WorkerName, WorkerName>;

TEST_F(CatchUpPlannerTest, ASlowReplicaDoesNotRelayATotalToItsSite) {
  AddReplica("a", "east", false, true);
  AddReplica("b", "west", true, false);
  AddReplica("c", "west", false, false);
  AddReplica("d", "west", false, false);
  EXPECT_EQ(PlanSources(), (Sources{{"b", "c"}, {"c", "a"}, {"d", "c"}}));
}

TEST_F(CatchUpPlannerTest, ASlowHolderServesNoTotalThatAFastOneHas) {
  AddReplica("a", "east", true, true);
  AddReplica("b", "east", false, true);
  AddReplica("c", "west", true, true);
  AddReplica("d", "west", false, false);
  EXPECT_EQ(PlanSources(), (Sources{{"d", "b"}}));
}

TEST_F(CatchUpPlannerTest, ATotalCrossesTheLinkOnceToASiteOfSlowReplicas) {
  AddReplica("a", "east", false, true);
  AddReplica("b", "west", true, false);
  AddReplica("c", "west", true, false);
  EXPECT_EQ(PlanSources(), (Sources{{"b", "a"}, {"c", "b"}}));
}

TEST_F(CatchUpPlannerTest, OneReplicaPerSiteReadsAnotherWorkersDisk) {
  for (const char* name : {"a", "b", "c"}) AddReplica(name, "east", false, false);
  for (const char* name : {"d", "e"}) AddReplica(name, "west", false, false);
  state_.disk_holders = {&workers_[2]};
  EXPECT_EQ(PlanLoads(), (std::set<WorkerName>{"a", "c", "d"}));
  state_.memory_holders = {&workers_[2]};
  inventories_[2].states = {{state_.info}};
  EXPECT_EQ(PlanLoads(), (std::set<WorkerName>{"a", "b", "d", "e"}));
}

// A short replay has made b drop its sum, after a had received it.
TEST_F(CatchUpPlannerTest, TheTreeEndsWhenAnOwnerStopsWithoutItsSum) {
  for (const char* name : {"a", "b"}) AddReplica(name, "east", false, false);
  StageView view = CreateView();
  view.states.clear();
  view.SetBaseStep(kStep - 1);
  StepPlan plan(context_, kStep);
  Progress progress;
  const auto uses_tree = [&] {
    plan.Update(view, nullptr, overlay_.membership(), nullptr);
    return plan.UsesTree(view);
  };
  ASSERT_TRUE(uses_tree());
  inventories_[0].totals[kStep] = plan.version();
  view.totals[kStep] = {view.replicas.data()};
  view.replicas[1].progress = &progress;
  StepProgress& step_progress = progress.steps[kStep];
  step_progress.has_stopped = true;
  step_progress.summed = MicrobatchSet::CreateFull(context_.GetTraining().microbatches);
  EXPECT_TRUE(uses_tree());
  step_progress.summed = {};
  EXPECT_FALSE(uses_tree());
}

}  // namespace
}  // namespace farpipe
