#include "protocol/durability/catch_up_planner.h"

#include <gtest/gtest.h>

#include <deque>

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

  // Returns the source of the total for each replica that lacks it.
  std::map<WorkerName, WorkerName> PlanSources() {
    StageView view(context_, Stage(0), overlay_.membership(), ledger_,
                   LeaderInboxes(context_, overlay_.membership()));
    for (size_t index = 0; index < workers_.size(); ++index) {
      view.replicas.push_back({&workers_[index], &inventories_[index]});
    }
    for (const ReplicaView& replica : view.replicas) {
      if (!replica.inventory->totals.empty()) view.totals[kStep].push_back(&replica);
    }
    view.SetBaseStep(kStep);
    std::map<WorkerName, Assignment> assignments;
    EXPECT_EQ(CatchUpPlanner(context_, overlay_.membership()).AddAssignments(view, assignments),
              kStep);
    std::map<WorkerName, WorkerName> sources;
    for (const auto& [name, assignment] : assignments) {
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

}  // namespace
}  // namespace farpipe
