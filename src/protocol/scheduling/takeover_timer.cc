#include "protocol/scheduling/takeover_timer.h"

#include "base/median.h"
#include "protocol/durability/mirror_rule.h"
#include "protocol/scheduling/takeover_planner.h"

namespace farpipe {
namespace {

constexpr size_t kStepWindow = 5;
// A worker waits this long for a stage that it has never seen, because the machines of a cluster
// start at different times.
constexpr Duration kMaxStartDelay = seconds(30);
// A takeover without a standby starts a replay, which discards the step in progress.
constexpr int kReplayDelaySteps = 2;
// Less than half of the workers wait this many times as long. They are more likely cut off than
// alone, and their stale guests would all fetch states across the links when they return.
constexpr int kMinorityDelayFactor = 4;

}  // namespace

// A worker that fetches the log learns of many steps at once, which says nothing about their time.
void TakeoverTimer::MeasureSteps() {
  const int64_t step_count =
      ledger_.GetAgreedStep() - std::exchange(agreed_step_, ledger_.GetAgreedStep());
  if (step_count == 0) return;
  const std::optional<Time> previous_time = std::exchange(agreed_time_, context_.now);
  if (!previous_time || step_count < 0 || step_count > kMaxUncommittedSteps) return;
  peak_worker_count_ = membership_.ListReachable().size();
  if (step_durations_.size() == kStepWindow) step_durations_.pop_front();
  step_durations_.push_back((context_.now - *previous_time) / step_count);
  context_.step_duration = Duration(static_cast<int64_t>(
      ComputeLowerMedian(step_durations_, [](Duration duration) { return duration.count(); })));
}

// A worker that is still opening its store is about to be a replica.
void TakeoverTimer::UpdateConditions() {
  std::vector<bool> is_hosted(stages_.size());
  std::vector<bool> has_home_replica(stages_.size());
  std::vector<bool> has_own_host(stages_.size());
  std::vector<bool> has_staying_host(stages_.size());
  for (const WorkerInfo* worker : membership_.ListReachable()) {
    for (const Stage stage : worker->hosted_stages) {
      is_hosted[stage.value()] = true;
      if (!worker->is_draining) has_staying_host[stage.value()] = true;
      if (worker->has_home_stage && worker->stage == stage) has_home_replica[stage.value()] = true;
      if (!worker->has_home_stage || worker->stage == stage) has_own_host[stage.value()] = true;
    }
  }
  for (int stage = 0; stage < std::ssize(stages_); ++stage) {
    StageCondition& condition = stages_[stage];
    const bool has_lost_home =
        (condition.has_home_replica || condition.awaits_guest) && !has_home_replica[stage];
    if (has_lost_home && is_hosted[stage]) BeginEarlySaves(Stage(stage));
    condition = {.loss_time = is_hosted[stage]
                                  ? std::nullopt
                                  : std::optional(condition.loss_time.value_or(context_.now)),
                 .was_hosted = condition.was_hosted || is_hosted[stage],
                 .has_home_replica = has_home_replica[stage],
                 .awaits_guest = has_lost_home && !is_hosted[stage],
                 .has_own_host = has_own_host[stage],
                 .has_standby = !membership_.ListStandbys(Stage(stage)).empty(),
                 .is_drained = is_hosted[stage] ? !has_staying_host[stage] : condition.is_drained};
  }
  if (!ContainsValue(is_hosted, false)) {
    peak_worker_count_ = std::max(peak_worker_count_, membership_.ListReachable().size());
  }
  if (std::ranges::all_of(stages_, &StageCondition::has_home_replica)) first_saved_step_.reset();
  context_.lacks_majority = !std::ranges::all_of(stages_, &StageCondition::has_own_host) &&
                            LacksMajority(context_, membership_, ListSurvivors());
}

void TakeoverTimer::BeginEarlySaves(Stage stage) {
  const Step step = ledger_.GetAgreedStep() + 1;
  if (std::exchange(first_saved_step_, step) == step || context_.retention.commit_every == 1)
    return;
  context_.RecordEvent({.kind = EventKind::kWarning,
                        .stage = stage,
                        .step = step,
                        .detail = fmt::format("stage {} has lost its own replicas and continues on "
                                              "other workers, so step {} is saved ahead of "
                                              "checkpoint.commit_every",
                                              stage, step)});
}

WorkerList TakeoverTimer::ListSurvivors() const {
  WorkerList survivors = membership_.ListReachable();
  std::erase_if(survivors, std::mem_fn(&WorkerInfo::is_paused));
  return survivors;
}

// They are less than half of the workers, and none of their processes has seen some stage.
bool TakeoverTimer::MayHaveMissedEnd() const {
  const auto may_have_missed_end = [](const WorkerInfo* worker) {
    return worker->GetDirectoryReport().may_have_missed_end;
  };
  if (membership_.ListReachable().size() >= context_.unseen_worker_count ||
      !std::ranges::all_of(membership_.ListReachable(), may_have_missed_end)) {
    return false;
  }
  for (int stage = 0; stage < std::ssize(stages_); ++stage) {
    if (!stages_[stage].was_hosted && !roster_.HasLostHost(Stage(stage))) return true;
  }
  return false;
}

bool TakeoverTimer::HaveAbsentWorkersLeft() const {
  if (context_.unseen_worker_count > 0) return false;
  const std::vector<RosterEntry> entries = roster_.ListAbsentWorkers();
  return !entries.empty() && std::ranges::all_of(entries, &RosterEntry::has_left);
}

std::optional<Time> TakeoverTimer::FindTakeoverTime() const {
  Time loss_time = Time::max();
  bool were_all_hosted = true;
  bool have_all_standbys = true;
  bool are_all_drained = true;
  for (const StageCondition& condition : stages_) {
    if (!condition.loss_time) continue;
    loss_time = std::min(loss_time, *condition.loss_time);
    were_all_hosted &= condition.was_hosted;
    have_all_standbys &= condition.has_standby || condition.is_drained;
    are_all_drained &= condition.is_drained;
  }
  if (loss_time == Time::max()) return std::nullopt;
  // A worker that has not seen some stage does not know on how many machines the others are.
  if (!were_all_hosted && !SpansMachines(ListSurvivors()) && !HaveAbsentWorkersLeft())
    return std::nullopt;
  if (!were_all_hosted && MayHaveMissedEnd()) return std::nullopt;
  if (are_all_drained) return loss_time;
  const RuntimeSettings& settings = context_.options.settings;
  // Standbys repeat the lost stages' part of the step, so half a step is worth waiting for.
  if (have_all_standbys) {
    return loss_time + context_.step_duration / 2 - milliseconds(settings.peer_timeout_ms);
  }
  const Duration delay = std::max<Duration>(milliseconds(settings.replay_delay_ms),
                                            kReplayDelaySteps * context_.step_duration);
  const bool is_minority =
      2 * membership_.ListReachable().size() < peak_worker_count_ && context_.lacks_majority;
  if (were_all_hosted) return loss_time + (is_minority ? kMinorityDelayFactor : 1) * delay;
  if (ledger_.GetAgreedStep() == Step(0)) return std::nullopt;
  return loss_time + std::max(delay, std::min<Duration>(milliseconds(settings.rebalance_delay_ms),
                                                        kMaxStartDelay));
}

void TakeoverTimer::ObserveStages() {
  MeasureSteps();
  if (context_.options.settings.rebalance_delay_ms == 0) return;
  const std::tuple version(membership_.GetVersion(), context_.forgotten_workers.size(),
                           context_.unseen_worker_count);
  if (std::exchange(members_version_, version) != version) UpdateConditions();
  context_.takeover_time = context_.is_finished ? std::nullopt : FindTakeoverTime();
}

// Workers may differ by a step in when they saw the loss, so each saves a few until one commits.
void TakeoverTimer::SaveNextStep() {
  if (!first_saved_step_) return;
  if (ledger_.GetCommittedStep() >= *first_saved_step_ ||
      ledger_.GetAgreedStep() >= *first_saved_step_ + kMaxUncommittedSteps) {
    return first_saved_step_.reset();
  }
  std::optional<Step>& stop_step = context_.retention.stop_step;
  stop_step = std::min(stop_step.value_or(*first_saved_step_), *first_saved_step_);
}

}  // namespace farpipe
