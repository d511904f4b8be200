#include "protocol/scheduling/run_tracker.h"

#include "protocol/commit/retention_limits.h"

namespace farpipe {
namespace {

constexpr Duration kUnavailabilityResolution = milliseconds(250);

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

RunSummary RunTracker::SummarizeRun(const StageSummary& own_summary) const {
  RunSummary run;
  for (const StageSummary* summary : ListSummaries(own_summary)) {
    StageSummary& common =
        run.common ? *run.common
                   : run.common.emplace(StageSummary{.epoch = context_.epoch,
                                                     .available_steps = summary->available_steps,
                                                     .mirrored_steps = summary->mirrored_steps});
    std::erase_if(common.available_steps,
                  [&](Step step) { return !summary->available_steps.contains(step); });
    std::erase_if(common.mirrored_steps,
                  [&](Step step) { return !summary->mirrored_steps.contains(step); });
    common.agreed_step = std::max(common.agreed_step, summary->agreed_step);
    common.mirroring_step = std::max(common.mirroring_step, summary->mirroring_step);
    if (summary->replaying) run.replaying_stages.insert(summary->stage);
  }
  const std::vector<const StageReceipt*> receipts = ListNextReceipts(own_summary);
  if (!ContainsValue(receipts, nullptr)) {
    for (const StageReceipt* receipt : receipts) run.receipts.push_back(*receipt);
  }
  return run;
}

std::vector<const StageSummary*> RunTracker::ListSummaries(const StageSummary& own_summary) const {
  if (own_summary.stage != Stage(0)) {
    const RunSummary* run = FindRunSummary();
    if (run == nullptr || !run->common) return {};
    return {&own_summary, &*run->common};
  }
  std::vector<const StageSummary*> summaries;
  for (Stage stage; stage < Stage(context_.GetStageCount()); ++stage) {
    summaries.push_back(stage == own_summary.stage ? &own_summary : FindSummary(stage));
    if (summaries.back() == nullptr) return {};
  }
  return summaries;
}

void RunTracker::ResetUnavailability() {
  unavailable_since_.reset();
  unavailability_ = {};
  inherits_unavailability_ = true;
}

Duration RunTracker::GetUnavailability() const {
  return unavailability_ - unavailability_ % kUnavailabilityResolution;
}

void RunTracker::Update(const StageSummary& own_summary, Duration reported_unavailability) {
  const Step agreed_step = ledger_.GetAgreedStep();
  if (std::exchange(last_agreed_step_, agreed_step) != agreed_step) ResetUnavailability();
  const Duration elapsed = context_.now - std::exchange(update_time_, context_.now);
  if (inherits_unavailability_)
    unavailability_ = std::max(unavailability_, reported_unavailability);
  required_run_index_.reset();
  const std::vector<const StageSummary*> summaries = ListSummaries(own_summary);
  if (summaries.empty()) {
    unavailable_since_.reset();
    return;
  }
  limits_ = ComputeRetentionLimits(context_.retention, summaries, agreed_step, limits_);
  const Step common_step = limits_.common_step;

  bool is_lagging = false;
  const RunSummary* run = FindRunSummary();
  bool others_replay = run != nullptr &&
                       std::ranges::any_of(run->replaying_stages,
                                           [&](Stage stage) { return stage != own_summary.stage; });
  for (const StageSummary* summary : summaries) {
    is_lagging = is_lagging || summary->agreed_step > agreed_step;
    others_replay = others_replay || (summary != &own_summary && summary->replaying);
  }
  const RunHistory& history = context_.options.history;
  const int run_index = FindComputingRun(history, GetCurrentRunIndex(history), common_step + 1);
  // A restart in another run keeps only the states that are on disks.
  if (run_index > context_.run_index &&
      (common_step > context_.GetFinalStep() || limits_.mirrored_step == common_step)) {
    required_run_index_ = run_index;
  }
  // Going back discards work in memory, so a report that is only late must not cause it.
  if (common_step < GetBaseStep() || run_index < context_.run_index) {
    if (is_lagging) ResetUnavailability();
    if (unavailable_since_) unavailability_ += elapsed;
    if (!unavailable_since_) unavailable_since_ = context_.now;
    const Duration delay = milliseconds(context_.options.settings.replay_delay_ms);
    const Duration uninterrupted = context_.now - *unavailable_since_;
    if (run_index < context_.run_index) {
      // After a restart in another run, a holder needs time to follow.
      if (uninterrupted >= delay + kMessageLifetime) required_run_index_ = run_index;
      return;
    }
    const bool has_waited =
        unavailability_ >= delay && uninterrupted >= std::min(delay, kRefreshInterval);
    if (is_lagging || !(has_waited || (others_replay && !replay_step_))) return;
  }
  ResetUnavailability();
  inherits_unavailability_ = false;
  replay_step_ = common_step < agreed_step ? std::optional(common_step) : std::nullopt;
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
