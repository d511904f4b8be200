#pragma once

#include <map>
#include <vector>

#include "protocol/scheduling/assignment.h"
#include "protocol/scheduling/stage_view.h"

namespace farpipe {

// A leader's assignment of one step's microbatches to the replicas of its stage. It is soft state:
// a new leader recovers it from the replicas' reports.
class StepPlan {
 public:
  StepPlan(const Context& context, Step step);

  // Replaces lost members and, until the stage has its total, admits and rebalances. Without
  // `shares`, which may be null, the members divide the step by their speeds. `upstream` is the
  // previous stage's placement, or null.
  void Update(const StageView& view, const StageShares* shares, const Membership& membership,
              const Placement* upstream);

  Step step() const { return step_; }
  // The current replicas of the sites that compute, by site; some may own nothing. Valid with the
  // view.
  const std::vector<const ReplicaView*>& members() const { return members_; }
  const Owners& owners() const { return owners_; }
  // Each member's share, which moves during the step do not change.
  const std::vector<int>& share_counts() const { return share_counts_; }
  // Returns the member without microbatches that should audit `replica`, or null.
  const ReplicaView* FindSpareAuditor(const ReplicaView& replica) const;
  // Changes with the members and owners, and differs between leaders.
  uint64_t version() const { return version_; }
  // Changes only with the members. It stands for the version in the assignments of a replica below
  // the only root, so that a move does not change every replica's assignments.
  uint64_t member_version() const { return member_version_; }
  // The microbatches that a member has summed although their owner has too.
  const MicrobatchSet& GetDuplicates(size_t member) const { return duplicates_.at(member); }
  // Whether a member has begun a task or received a message.
  bool has_started() const { return has_started_; }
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
  using MembersBySite = std::map<std::string_view, std::vector<int>>;

  // Returns whether the members changed. The microbatches of a lost member have no owner.
  bool UpdateMembers(const StageView& view);
  // Returns whether the shares changed.
  bool UpdateShares(const StageShares* shares);
  void UpdateSenders(MicrobatchSet StepProgress::*messages, Owners& senders) const;
  // The oldest state that can compute every microbatch of the step.
  Step GetRequiredParent(Stage stage) const;
  // For how long the step has been open without `member` having GetRequiredParent.
  Duration GetLateness(const StageView& view, const ReplicaView& member) const;
  std::vector<ReplicaLoad> EstimateLoads(const StageView& view) const;
  MembersBySite GroupMembersBySite() const;
  void AdoptReportedWork(const std::vector<ReplicaLoad>& loads);
  // Gives each microbatch to the member of its share, unless its gradient has arrived or its owner
  // is in that member's site.
  void FollowShares(const std::vector<ReplicaLoad>& loads);
  // A microbatch without an owner stays in the site of its share, if that has a member.
  void AssignRemaining(const std::vector<ReplicaLoad>& loads);
  bool IsLarge() const {
    return members_.size() > context_.options.thresholds.max_small_stage_replicas;
  }
  // Returns whether it marked any.
  bool MarkOverloaded(std::vector<ReplicaLoad>& loads) const;
  void MoveMicrobatches(std::vector<ReplicaLoad> loads, const Membership& membership,
                        const Placement* upstream);
  void UpdateSpareAuditors(const std::vector<ReplicaLoad>& loads);
  // Its queued audits would delay the commit.
  bool HasSlowedSpare(const std::vector<ReplicaLoad>& loads) const;
  // Whether an owner has stopped without summing a microbatch, so the tree cannot finish.
  bool HasAbandonedMicrobatch() const;
  // Whether a total exists that was summed under this very plan, so its tree can still finish.
  bool HasOwnTotal(const StageView& view) const;

  const Context& context_;
  Step step_;
  std::vector<int> order_;  // See CreateAssignmentOrder.
  std::vector<Identity> identities_;
  std::vector<const ReplicaView*> members_;
  std::vector<Share> shares_;
  bool has_urgent_shares_ = false;  // They apply to started steps too.
  std::vector<int> share_counts_;
  // Of the coordinator's newest shares, even if they do not apply.
  int max_newest_share_count_ = 0;
  std::map<WorkerName, int64_t> planned_costs_us_;  // Of a microbatch, when `shares_` was set.
  Owners owners_;
  Owners forward_senders_;
  Owners backward_senders_;
  std::vector<int> spare_auditors_;      // By member. See AssignSpareAuditors.
  std::vector<int64_t> spare_costs_us_;  // Of a microbatch, when `spare_auditors_` was set.
  std::vector<MicrobatchSet> duplicates_;
  MicrobatchSet moved_;  // By MoveMicrobatches.
  uint64_t version_;
  uint64_t member_version_ = ~version_;
  bool has_started_ = false;
  std::optional<Time> open_time_;      // When the first replica had GetRequiredParent.
  std::optional<Time> overload_time_;  // When a member was first overloaded.
  std::optional<Time> tree_deadline_;  // Set while the step is finished.
};

}  // namespace farpipe
