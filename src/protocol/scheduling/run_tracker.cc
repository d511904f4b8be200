#include "protocol/scheduling/run_tracker.h"

#include "protocol/commit/retention_limits.h"
#include "protocol/durability/takeover_rule.h"
#include "protocol/storage/disk.h"

namespace farpipe {
namespace {

void AddSummary(const StageSummary& summary, RunSummary& run) {
  if (!run.common) {
    run.common = {.epoch = summary.epoch,
                  .available_steps = summary.available_steps,
                  .mirrored_steps = summary.mirrored_steps,
                  .mirror_checksum = summary.mirror_checksum,
                  .copied_steps = summary.copied_steps,
                  .final_sites = summary.final_sites,
                  .missing_steps = summary.missing_steps,
                  .takeover = summary.takeover,
                  .durable_steps = summary.durable_steps};
  }
  StageSummary& common = *run.common;
  std::erase_if(common.durable_steps,
                [&](Step step) { return !summary.durable_steps.contains(step); });
  std::erase_if(common.available_steps,
                [&](Step step) { return !summary.available_steps.contains(step); });
  std::erase_if(common.mirrored_steps,
                [&](Step step) { return !summary.mirrored_steps.contains(step); });
  const bool has_same_members = summary.mirror_checksum == common.mirror_checksum;
  std::erase_if(common.copied_steps, [&](Step step) {
    return !has_same_members || !summary.copied_steps.contains(step);
  });
  std::erase_if(common.final_sites, [&](const std::string& site) {
    return !has_same_members || !summary.final_sites.contains(site);
  });
  common.unmirrored_steps.insert(summary.unmirrored_steps.begin(), summary.unmirrored_steps.end());
  std::erase_if(common.missing_steps,
                [&](Step step) { return !summary.missing_steps.contains(step); });
  common.agreed_step = std::max(common.agreed_step, summary.agreed_step);
  common.mirroring_step = std::max(common.mirroring_step, summary.mirroring_step);
  MergeTakeoverSummary(summary.takeover, common.takeover);
  if (summary.replaying) run.replaying_stages.insert(summary.stage);
}

bool IsOpeningStore(const WorkerInfo* worker) { return worker->disk_error == kSlowOpenError; }

}  // namespace

const StageSummary* RunTracker::FindSummary(Stage stage) const {
  if (stage < Stage(0) || stage >= Stage(context_.GetStageCount())) return nullptr;
  const WorkerInfo* leader = membership_.FindLeader(stage);
  const StageSummary* summary =
      leader != nullptr ? inboxes_[stage.value()].summaries.Find(leader->name) : nullptr;
  return summary != nullptr && summary->epoch == context_.epoch ? summary : nullptr;
}

const RunSummary* RunTracker::FindRunSummary() const {
  const WorkerInfo* leader = membership_.FindLeader(Stage(0));
  const RunSummary* run =
      leader != nullptr ? inboxes_.front().run_summaries.Find(leader->name) : nullptr;
  return run != nullptr && run->common && run->common->epoch == context_.epoch ? run : nullptr;
}

RunSummary RunTracker::MergeSummaries(const StageSummary& own_summary) const {
  RunSummary run;
  if (own_summary.stage == Stage(0)) {
    for (const StageSummary* summary : ListSummaries(own_summary)) AddSummary(*summary, run);
  } else if (const RunSummary* received = FindRunSummary()) {
    run = {received->common, received->replaying_stages};
    AddSummary(own_summary, run);
  }
  return run;
}

RunSummary RunTracker::SummarizeRun(const StageSummary& own_summary) const {
  RunSummary run = MergeSummaries(own_summary);
  const std::vector<const StageReceipt*> receipts = ListNextReceipts(own_summary);
  if (!ContainsValue(receipts, nullptr)) {
    for (const StageReceipt* receipt : receipts) run.receipts.push_back(*receipt);
  }
  return run;
}

std::vector<const StageSummary*> RunTracker::ListSummaries(const StageSummary& own_summary) const {
  std::vector<const StageSummary*> summaries;
  for (Stage stage; stage < Stage(context_.GetStageCount()); ++stage) {
    summaries.push_back(stage == own_summary.stage ? &own_summary : FindSummary(stage));
    if (summaries.back() == nullptr) return {};
  }
  return summaries;
}

void RunTracker::Update(const StageSummary& own_summary, Duration reported_unavailability,
                        int mirror_interval_steps) {
  const Step agreed_step = ledger_.GetAgreedStep();
  if (std::exchange(last_agreed_step_, agreed_step) != agreed_step) unavailability_.Reset();
  unavailability_.BeginRound(context_.now, reported_unavailability);
  required_run_index_.reset();
  const RunSummary run = MergeSummaries(own_summary);
  limits_.copied_step = Step(0);
  mirror_check_.reset();
  if (!run.common) return unavailability_.RecordUnknown();
  if (!context_.mirror_check) mirror_check_ = mirror_checker_.CheckMirror(*run.common);
  const TakeoverSteps takeover = limits_.takeover;
  limits_ = ComputeRetentionLimits(context_.retention, *run.common, agreed_step, limits_);
  limits_.takeover = ComputeTakeoverSteps(context_.retention, *run.common, agreed_step, limits_,
                                          takeover, mirror_interval_steps);
  const Step common_step = limits_.common_step;

  const bool is_takeover = run.common->takeover.lacks_agreed_state;
  // The replay drops the agreed state from memory. From a disk, it ends the replay at once if the
  // lost workers return.
  if (is_takeover && common_step < agreed_step - 1 &&
      std::ranges::count_if(own_summary.available_steps, [&](Step step) {
        return step > ledger_.GetCommittedStep() && step < agreed_step - 1;
      }) < kMaxUncommittedSteps) {
    limits_.checkpoint_steps.push_back(agreed_step);
  }

  const bool is_lagging = run.common->agreed_step > agreed_step;
  const bool others_replay = std::ranges::any_of(
      run.replaying_stages, [&](Stage stage) { return stage != own_summary.stage; });
  const RunHistory& history = context_.options.history;
  const int run_index = FindComputingRun(history, GetCurrentRunIndex(history), common_step + 1);
  // A restart in another run keeps only the states that are on disks.
  if (run_index > context_.run_index &&
      (common_step > context_.GetFinalStep() || limits_.copied_step == common_step)) {
    required_run_index_ = run_index;
  }
  const Duration delay = milliseconds(context_.options.settings.replay_delay_ms);
  // No late report could spare much of a short replay. Before a long one, TakeoverTimer has waited.
  const bool is_short = IsShortReplay(context_.retention, common_step, agreed_step);
  replay_delay_ = is_short ? Duration() : is_takeover ? std::min(delay, kRefreshInterval) : delay;
  // Going back discards work in memory, so a report that is only late must not cause it.
  if (common_step < GetBaseStep() || run_index < context_.run_index) {
    // Such a store may have the origin, and a restart in another run would open it from the start.
    const bool awaits_store = run_index < context_.run_index &&
                              std::ranges::any_of(membership_.ListReachable(), IsOpeningStore);
    if (is_lagging || awaits_store) unavailability_.Reset();
    unavailability_.RecordUnavailable();
    const Duration uninterrupted = unavailability_.GetUninterruptedDuration();
    if (run_index < context_.run_index) {
      // After a restart in another run, a holder needs time to follow.
      if (uninterrupted >= delay + kMessageLifetime) required_run_index_ = run_index;
      return;
    }
    const bool has_waited =
        (is_takeover && is_short) || ((is_takeover || unavailability_.total() >= delay) &&
                                      uninterrupted >= std::min(delay, kRefreshInterval));
    if (is_lagging || !(has_waited || (others_replay && !replay_step_))) return;
  }
  unavailability_.RecordAvailable();
  replay_step_ = common_step < agreed_step ? std::optional(common_step) : std::nullopt;
}

std::set<Step> RunTracker::ListDurableSteps(const StageSummary& own_summary) const {
  if (own_summary.durable_steps.empty()) return {};
  const RunSummary run = MergeSummaries(own_summary);
  return run.common ? run.common->durable_steps : std::set<Step>();
}

std::vector<const StageReceipt*> RunTracker::ListNextReceipts(
    const StageSummary& own_summary) const {
  std::vector<const StageReceipt*> receipts;
  const Step step = ledger_.GetAgreedStep() + 1;
  if (own_summary.stage == Stage(0)) {
    for (const StageSummary* summary : ListSummaries(own_summary)) {
      receipts.push_back(FindOrNull(summary->receipts, step));
    }
  } else if (const RunSummary* run = FindRunSummary();
             run != nullptr && !run->receipts.empty() && run->receipts.front().info.step == step) {
    for (const StageReceipt& receipt : run->receipts) receipts.push_back(&receipt);
    receipts.at(own_summary.stage.value()) = FindOrNull(own_summary.receipts, step);
  }
  return receipts;
}

}  // namespace farpipe
