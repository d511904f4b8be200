#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "protocol/scheduling/balancing.h"
#include "protocol/scheduling/stage_view.h"

namespace farpipe {

// A leader's assignment of one step's microbatches to the replicas of its stage. It is soft state:
// a new leader recovers it from the replicas' reports.
class StepPlan {
 public:
  StepPlan(const Context& context, Step step, SiteShares shares);

  // Replaces lost members and, until the stage has its total, admits and rebalances. The
  // `leavers` are moving to other stages and get no further microbatches.
  // `site_speeds` is empty except in stage 0, which adds moves to `lanes` by them.
  void Update(const StageView& view, const SiteLanes& lanes, const Capacities& site_speeds,
              const StageMoves& leavers);

  Step step() const { return step_; }
  // The current replicas, sorted by site and name; some may own nothing. Valid with the view.
  // While one site computes, the others have no members, and CatchUpPlanner supplies their totals.
  const std::vector<const ReplicaView*>& members() const { return members_; }
  const Owners& owners() const { return owners_; }
  // Fixed once the step is imminent, so that changing speeds do not rebuild the reduction tree.
  const std::set<WorkerName>& slow_members() const { return slow_members_; }
  // Changes with the members and owners, and differs between leaders.
  uint64_t version() const { return version_; }
  // Changes only with the members. It stands for the version in the orders of a replica below
  // the only root, so that a move does not change every replica's orders.
  uint64_t member_version() const { return member_version_; }
  // The microbatches that a member has summed although their owner has too.
  const MicrobatchSet& GetDuplicates(size_t member) const { return duplicates_.at(member); }

  const SiteLanes& lanes() const { return lanes_; }
  // Whether the step is about to start, or has.
  bool is_imminent() const { return is_imminent_; }
  bool HasWork(const WorkerName& worker) const;

  // Whether a total exists that was summed under this very plan, so its tree can still finish.
  bool HasOwnTotal(const StageView& view) const;
  // Whether replicas without the total should still wait for the tree. A total can also be made of
  // sums from an earlier plan, which the tree will not produce again, so the wait is limited.
  bool UsesTree(const StageView& view) const;
  // The replica that sends each microbatch's activation: its owner, or an earlier owner that has
  // computed it. That one's message may be on the link already, and must not be sent twice.
  const Owners& forward_senders() const { return forward_senders_; }
  // Returns the senders of the activations, or else of the gradients.
  Placement CreatePlacement(bool is_forward) const;

 private:
  using Identity = std::pair<WorkerName, uint64_t>;  // With the incarnation.
  enum class LaneUse : uint8_t { kAssignment, kRebalancing };

  // Returns the site that has the only share and enough current replicas for it, or null.
  const std::string* FindComputingSite(const StageView& view) const;
  // Returns whether the members changed. The microbatches of a lost member have no owner.
  bool UpdateMembers(const StageView& view);
  void UpdateSenders(MicrobatchSet StepProgress::*messages, Owners& senders) const;
  std::vector<ReplicaLoad> EstimateLoads(const StageView& view) const;
  void AdoptReportedWork(const std::vector<ReplicaLoad>& loads);
  std::vector<Lane> CreateLanes(const StageMoves& leavers, LaneUse use) const;
  void AssignLanes(const std::vector<ReplicaLoad>& loads, const StageMoves& leavers,
                   Owners& owners) const;
  bool HasOutgrownAssignment() const;
  void ReleaseUnstartedWork(const std::vector<ReplicaLoad>& loads);
  void MoveBetweenLanes(const std::vector<ReplicaLoad>& loads, std::span<const Lane> sites);
  void Balance(const StageView& view, const std::vector<ReplicaLoad>& loads,
               const StageMoves& leavers, bool must_reassign);

  const Context& context_;
  Step step_;
  std::vector<Identity> identities_;
  std::vector<const ReplicaView*> members_;
  std::set<WorkerName> slow_members_;
  Owners owners_;
  Owners forward_senders_;
  Owners backward_senders_;
  std::vector<MicrobatchSet> duplicates_;
  uint64_t version_;
  uint64_t member_version_ = ~version_;
  SiteLanes lanes_;
  Capacities site_speeds_;
  size_t assignment_member_count_ = 0;  // At the last assignment by the current shares.
  bool is_imminent_ = false;
  std::optional<Time> open_time_;      // When the first replica could start the step.
  std::optional<Time> tree_deadline_;  // Set while the step is finished.
};

}  // namespace farpipe
