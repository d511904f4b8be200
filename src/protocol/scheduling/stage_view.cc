#include "protocol/scheduling/stage_view.h"

#include "protocol/durability/shared_file_rule.h"

#include <tuple>

#include "base/random.h"

namespace farpipe {
namespace {

constexpr TaskCosts kDefaultCosts{1000, 1000, 1000};
// Bounds the estimates, whatever a report says.
constexpr int64_t kMaxTaskUs = int64_t{1} << 36;

std::optional<TaskCosts> FindMeasuredCosts(const ReplicaView& replica) {
  if (replica.progress == nullptr || replica.progress->costs == TaskCosts()) return std::nullopt;
  const auto clamp = [](int64_t value) { return std::clamp<int64_t>(value, 1, kMaxTaskUs); };
  const TaskCosts& costs = replica.progress->costs;
  return {{clamp(costs.forward_us), clamp(costs.backward_us), clamp(costs.weight_gradient_us)}};
}

// A pseudo-random order of the sources for `target`, so that targets spread over the sources.
uint64_t GetAffinity(const WorkerInfo& source, const WorkerInfo& target) {
  return RandomStream{source.incarnation, target.incarnation}.GetBits(0);
}

}  // namespace

std::optional<Step> ReplicaView::GetUsableStep(Step base_step) const {
  return inventory->GetUsableStep(base_step);
}

Step ReplicaView::FollowTotals(Step step) const {
  while (inventory->totals.contains(step + 1)) ++step;
  return step;
}

const StepProgress* ReplicaView::FindProgress(Step step) const {
  return progress != nullptr ? FindOrNull(progress->steps, step) : nullptr;
}

StateSource StateView::CreateSource(const WorkerInfo& target) const {
  constexpr size_t kMaxSourceWorkerCount = 4;
  std::vector<const WorkerInfo*> holders = memory_holders;
  for (const WorkerInfo* holder : disk_holders) {
    if (!ContainsValue(memory_holders, holder)) holders.push_back(holder);
  }
  std::erase(holders, &target);
  const auto get_rank = [&](const WorkerInfo* holder) {
    return std::tuple(!holder->disk_error.empty() && !ContainsValue(memory_holders, holder),
                      holder->RespondsSlowly(), holder->site != target.site,
                      GetAffinity(*holder, target), holder->name);
  };
  std::sort(holders.begin(), holders.end(),
            [&](const auto* left, const auto* right) { return get_rank(left) < get_rank(right); });
  holders.resize(std::min(holders.size(), kMaxSourceWorkerCount));
  StateSource source{info};
  for (const WorkerInfo* holder : holders) source.source_workers.push_back(holder->name);
  return source;
}

StageView::StageView(const Context& context, Stage stage, const Membership& membership,
                     const Ledger& ledger, const LeaderInboxes& inboxes)
    : stage(stage), agreed_step(ledger.GetAgreedStep()), committed_step(ledger.GetCommittedStep()) {
  CollectStates(context, ledger, inboxes.inventories,
                ListHeldInputs(ListWorkingDisks(membership.ListReachable())));
  CollectReplicas(context, membership, inboxes);
  EstimateCosts();
}

void StageView::CollectStates(const Context& context, const Ledger& ledger,
                              const Inbox<Inventory>& reports,
                              const std::set<InputReference>& inputs) {
  std::map<Step, std::map<Digest, StateView>> variants;
  const auto get_variant = [&](const StateInfo& info) -> StateView& {
    const auto [entry, inserted] = variants[info.step].try_emplace(info.digest);
    if (inserted) entry->second.info = info;
    return entry->second;
  };
  reports.ForEach([&](const WorkerInfo& holder, const Inventory& inventory) {
    reported_agreed_step = std::max(reported_agreed_step, inventory.agreed_step);
    if (inventory.stage != stage || inventory.epoch != context.epoch) return;
    if (inventory.has_slow_copy) slow_copy_targets.push_back(&holder);
    if (inventory.is_overloaded) overloaded_workers.push_back(holder.name);
    if (inventory.lacks_snapshot_space) workers_without_space.push_back(&holder);
    if (holder.hosted_stages.empty() && !inventory.checkpoints.empty()) {
      stageless_holders.push_back(holder.name);
    }
    const bool can_export = holder.disk_error.empty() && holder.shared_files->inputs == inputs;
    const std::set unconfirmed_steps(inventory.unconfirmed_steps.begin(),
                                     inventory.unconfirmed_steps.end());
    for (const CheckpointEntry& entry : inventory.checkpoints) {
      if (entry.info.stage == stage && ledger.IsValid(entry.info, entry.epoch)) {
        StateView& state = get_variant(entry.info);
        state.disk_holders.push_back(&holder);
        if (!unconfirmed_steps.contains(entry.info.step)) state.verified_holders.push_back(&holder);
        if (ContainsValue(inventory.unresumable_steps, entry.info.step)) continue;
        state.resumable_holders.push_back(&holder);
        if (can_export && !unconfirmed_steps.contains(entry.info.step)) {
          state.confirmed_holders.push_back(&holder);
        }
      }
    }
    for (const HeldState& held : inventory.states) {
      if (held.info.stage == stage) get_variant(held.info).memory_holders.push_back(&holder);
    }
  });
  for (auto& [step, by_digest] : variants) {
    for (auto& [digest, variant] : by_digest) {
      const bool is_valid = ledger.IsValid(variant.info, context.epoch);
      if (is_valid && (by_digest.size() == 1 || ledger.FindStateDigest(step, stage))) {
        states[step] = std::move(variant);
      }
    }
  }
}

void StageView::CollectReplicas(const Context& context, const Membership& membership,
                                const LeaderInboxes& inboxes) {
  replica_count = membership.ListReplicas(stage).size();
  for (const WorkerInfo* worker_info : membership.ListReplicas(stage)) {
    const Inventory* inventory = inboxes.inventories.Find(worker_info->name);
    if (inventory == nullptr || inventory->stage != stage || inventory->epoch != context.epoch) {
      has_all_reports = false;
      continue;
    }
    const Progress* progress = inboxes.progress.Find(worker_info->name);
    replicas.push_back(
        {worker_info, inventory,
         progress != nullptr && progress->epoch == context.epoch && progress->stage == stage
             ? progress
             : nullptr});
  }
  for (const WorkerInfo* worker_info : membership.ListStandbys(stage)) {
    const Inventory* inventory = inboxes.inventories.Find(worker_info->name);
    if (inventory != nullptr && inventory->stage == stage && inventory->epoch == context.epoch) {
      standbys.push_back({.worker_info = worker_info, .inventory = inventory, .is_standby = true});
    }
  }
  for (const ReplicaView& replica : replicas) {
    replicas_by_name_[replica.GetName()] = &replica;
    for (const auto& entry : replica.inventory->totals) totals[entry.first].push_back(&replica);
  }
}

void StageView::EstimateCosts() {
  std::vector<TaskCosts> measured;
  for (const ReplicaView& replica : replicas) {
    if (const auto costs = FindMeasuredCosts(replica)) measured.push_back(*costs);
  }
  std::sort(measured.begin(), measured.end(), [](const TaskCosts& left, const TaskCosts& right) {
    return left.GetTotal() < right.GetTotal();
  });
  const TaskCosts median = measured.empty() ? kDefaultCosts : measured[measured.size() / 2];
  for (ReplicaView& replica : replicas) replica.costs = FindMeasuredCosts(replica).value_or(median);
}

void StageView::SetBaseStep(Step step) {
  base_step = step;
  newest_state_step = step;
  for (const ReplicaView& replica : replicas) {
    newest_state_step = std::max(newest_state_step, replica.GetUsableStep(step).value_or(step));
  }
  newest_state_step = std::min(newest_state_step, step + kMaxUncommittedSteps);
}

const ReplicaView* StageView::FindReplica(const WorkerName& name) const {
  const auto* replica = FindOrNull(replicas_by_name_, name);
  return replica != nullptr ? *replica : nullptr;
}

bool StageView::IsCurrent(const ReplicaView& replica, Step step) const {
  const std::optional<Step> usable_step = replica.GetUsableStep(base_step);
  return usable_step && *usable_step >= std::min(newest_state_step, step) - 1;
}

Duration StageView::GetReportedUnavailability(const ReplicaView& replica) const {
  const bool is_current =
      replica.progress != nullptr && replica.inventory->agreed_step == agreed_step;
  return milliseconds(is_current ? std::max(replica.progress->unavailability_ms, 0) : 0);
}

// Another leaver may be about to drop its states, so it counts only if no staying replica has one.
// The last of them then stays.
std::optional<Step> StageView::FindReplacedStep(const ReplicaView& replica) const {
  if (!replica.IsLeaving()) return std::nullopt;
  if (replica.GetUsableStep(base_step) < base_step) {
    const std::vector<HeldState>& held = replica.inventory->states;
    // It may have computed further states by the time that it gets the answer.
    return std::max(held.empty() ? Step(0) : held.back().info.step, base_step - 1);
  }
  std::optional<Step> staying_step;
  std::optional<Step> later_step;
  for (const ReplicaView& other : replicas) {
    const std::optional<Step> step = other.GetUsableStep(base_step);
    if (!other.IsLeaving()) staying_step = std::max(staying_step, step);
    if (&other > &replica) later_step = std::max(later_step, step);
  }
  return staying_step ? staying_step : later_step;
}

const ReplicaView* StageView::FindTotalHolder(Step step, const WorkerInfo& target) const {
  const auto* holders = FindOrNull(totals, step);
  if (holders == nullptr) return nullptr;
  return std::ranges::min(*holders, {}, [&](const ReplicaView* holder) {
    return std::pair(holder->worker_info->IsSlow(), holder->worker_info->site != target.site);
  });
}

}  // namespace farpipe
