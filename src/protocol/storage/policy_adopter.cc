#include "protocol/storage/policy_adopter.h"

#include "store/expiring_steps.h"
#include "store/store.h"

namespace farpipe {
namespace {

constexpr Duration kSurveyTimeout = seconds(10);
// Other workers go on deleting by a peer's previous rule until the pins arrive. A step that it
// retains for fewer further commits gets no pin, because another stage may have deleted it by then.
constexpr int64_t kPinMarginCommitCount = 8;

// Such a step expires by the other rule's `keep_last`, and the stages may have begun to save for
// that rule at different steps, so its pin could be incomplete. The commit of a stop is of no rule.
bool IsSavedOnlyForOtherRule(const RetentionPolicy& previous, const RetentionPolicy& merged,
                             Step step) {
  return !previous.IsCheckpointStep(step) && merged.IsCheckpointStep(step);
}

}  // namespace

Completion PolicyAdopter::PlanChange(Store& store, Step log_end) {
  RetentionFiles files = store.GetRetentionFiles();
  std::set<Step> steps = store.ListCheckpointSteps();
  std::optional<PolicyChange> change =
      files.PlanPolicyChange(context_.own_retention, steps, log_end);
  const std::optional<RetentionPolicy> previous =
      change ? change->previous : context_.own_retention;
  const bool is_same_rule = previous && previous->GetRule() == context_.own_retention.GetRule();
  std::erase_if(steps, [&](Step step) {
    return is_same_rule || (previous && !previous->IsRetained(step, log_end));
  });
  const bool is_damaged = change && !change->previous && files.HasPolicy();
  std::string write_error;
  if (change && change->pins.empty()) {
    try {
      files.ApplyPolicyChange(*change);
      change.reset();
    } catch (const Error& error) {
      write_error = error.what();  // A full or read-only disk still serves its checkpoints.
    }
  }
  return [this, change, previous, is_same_rule, steps, log_end, is_damaged, write_error] {
    initial_log_end_ = log_end;
    if (previous && !is_same_rule) replaced_rule_ = previous->GetRule();
    earlier_steps_ = steps;
    UpdateKeptSteps();
    if (!change) return;
    change_ = change;
    is_policy_damaged_ = is_damaged;
    for (const Pin& pin : change->pins) undecided_steps_.emplace(pin.step);
    UpdateKeptSteps();
    if (!write_error.empty()) disk_.ReportWriteError(write_error);
  };
}

void PolicyAdopter::DropPinsOfOtherRules(const std::map<WorkerName, RetentionRule>& stored_rules) {
  if (!change_ || !change_->previous) return;
  std::set<RetentionRule> rules;
  for (const auto& [name, rule] : stored_rules) rules.insert(rule);
  const RetentionPolicy& previous = *change_->previous;
  const RetentionPolicy merged = previous.AddRules(std::move(rules));
  std::erase_if(change_->pins, [&](const Pin& pin) {
    return IsSavedOnlyForOtherRule(previous, merged, Step(pin.step));
  });
}

bool PolicyAdopter::HasAllStages() const {
  for (Stage stage; stage < Stage(context_.GetStageCount()); ++stage) {
    if (overlay_.membership().FindLeader(stage) == nullptr) return false;
  }
  return true;
}

// A step that some stage has deleted has expired according to that stage's log.
bool PolicyAdopter::HasRunPassed(Step step) const {
  if (ledger_.GetCommittedStep() >= context_.retention.final_step) return true;
  return HasAllStages() && ledger_.GetAgreedStep() > step && !ledger_.IsFetching();
}

// No log had a step after the newest of a current worker, so by then all have confirmed their pins.
void PolicyAdopter::ExpireEarlierSteps() {
  if (earlier_steps_.empty()) return;
  if (!earlier_steps_expiry_time_ && HasRunPassed(*earlier_steps_.rbegin())) {
    earlier_steps_expiry_time_ = context_.now + kMessageLifetime;
  }
  if (context_.has_safe_end || context_.now >= earlier_steps_expiry_time_.value_or(Time::max())) {
    earlier_steps_.clear();
    UpdateKeptSteps();
  }
}

void PolicyAdopter::UpdateKeptSteps() {
  std::erase_if(requested_steps_, [&](const auto& entry) { return context_.now > entry.second; });
  context_.planned_pin_steps = undecided_steps_;
  context_.planned_pin_steps.insert(earlier_steps_.begin(), earlier_steps_.end());
  for (const auto& [step, time] : requested_steps_) context_.planned_pin_steps.insert(step);
}

// The job follows every deletion that has begun, and no further one begins before the pins arrive.
void PolicyAdopter::OnRequest(const WorkerName& source, const StoredStagesRequest& request) {
  if (!disk_.IsOpen() || disk_.IsHung()) return;
  for (const Step step : request.steps) requested_steps_[step] = context_.now + kMessageLifetime;
  UpdateKeptSteps();
  disk_.Submit(
      [this, source, request](Store& store) -> Completion {
        StoredStagesReply reply{request.id};
        for (const std::filesystem::path& path : store.reader().ListCheckpointPaths()) {
          const std::string name = path.filename();
          const Step step = ParseCheckpointFileStep(name);
          if (request.steps.contains(step))
            reply.stages[step].insert(ParseCheckpointFileStage(name));
        }
        return [this, source, reply] { overlay_.Send(source, reply); };
      },
      [this](const std::string& error) { context_.RecordWarning(error); });
}

void PolicyAdopter::OnReply(const WorkerName& source, const StoredStagesReply& reply) {
  if (!survey_ || reply.id != survey_->request_id) return;
  survey_->responders.insert(source);
  for (const auto& [step, stages] : reply.stages) {
    survey_->stages[step].insert(stages.begin(), stages.end());
  }
}

bool PolicyAdopter::DropPinsOfDeletedSteps(const WorkerRoster& roster, PolicyChange& change) {
  if (!survey_) {
    survey_ = {.deadline = context_.now + kSurveyTimeout,
               .request_id = context_.options.incarnation};
  }
  const bool has_all_replies = std::ranges::all_of(
      overlay_.membership().ListReachable(),
      [&](const WorkerInfo* worker) { return survey_->responders.contains(worker->name); });
  if (has_all_replies && HasAllStages() && roster.ListAbsentWorkers().empty()) {
    std::erase_if(change.pins, [&](const Pin& pin) {
      return std::ssize(survey_->stages[Step(pin.step)]) < context_.GetStageCount();
    });
    return true;
  }
  // A finished worker exits before the deadline, so it waits for one round of replies only.
  const bool is_last_round = context_.is_finished && survey_->next_request_time != Time::min() &&
                             context_.now >= survey_->next_request_time;
  if (context_.now >= survey_->deadline || is_last_round) return true;
  if (context_.now >= survey_->next_request_time) {
    survey_->next_request_time = context_.now + kRefreshInterval;
    // A worker that has replied is asked again too, so that it keeps the steps.
    for (const WorkerInfo* worker : overlay_.membership().ListReachable()) {
      overlay_.Send(worker->name, StoredStagesRequest{survey_->request_id, undecided_steps_});
    }
  }
  return false;
}

void PolicyAdopter::ConfirmPins(PolicyChange& change) {
  change.DropObsoletePins(ledger_.GetCommittedStep(), context_.pins.entries());
  context_.pins.Merge(change.pins);
  undecided_steps_.clear();
  UpdateKeptSteps();
  if (!change.pins.empty()) context_.RecordWarning(change.DescribePins());
}

bool PolicyAdopter::PinStepsOfPeer(const WorkerName& name, const RetentionRule& previous_rule,
                                   const RetentionRule& rule) {
  if (!disk_.IsOpen() || !context_.pins.IsLoaded() || !IsLastCommitKnown()) return false;
  const Step commit_step = ledger_.GetCommittedStep();
  PolicyChange change{.policy = context_.own_retention.ReplaceRule(rule),
                      .previous = context_.own_retention.ReplaceRule(previous_rule)};
  std::set<Step> stored_steps;
  for (Stage stage; stage < Stage(context_.GetStageCount()); ++stage) {
    for (const auto& [info, epoch] : checkpoints_.ListValid(stage)) {
      if (info.step <= commit_step && !change.policy.origin_steps.contains(info.step) &&
          !IsSavedOnlyForOtherRule(*change.previous, context_.retention, info.step)) {
        stored_steps.insert(info.step);
      }
    }
  }
  // All workers that see the same change make the same pins, so one removal ends them.
  const uint64_t tag = ComputeDigest(Serialize(std::vector{previous_rule, rule})).low;
  for (const Step step :
       ListExpiringSteps(change.policy, change.previous, stored_steps, commit_step)) {
    change.pins.insert({step.value(), GetCurrentRunIndex(context_.options.history), tag});
  }
  const Step margin_end = commit_step + kPinMarginCommitCount * context_.retention.commit_every;
  change.DropObsoletePins(std::min(margin_end, change.policy.final_step), context_.pins.entries());
  if (change.pins.empty()) return true;
  context_.pins.Merge(change.pins);
  context_.RecordWarning(fmt::format(
      "the checkpoints of {} steps from {} to {} were kept under the earlier [checkpoint] settings "
      "of worker {}, and are now pinned; `farpipe pin` lists them, and its option --remove "
      "releases them",
      change.pins.size(), change.pins.begin()->step, change.pins.rbegin()->step, name));
  return true;
}

void PolicyAdopter::ApplyChange(const WorkerRoster& roster) {
  if (!requested_steps_.empty()) UpdateKeptSteps();
  ExpireEarlierSteps();
  if (!change_) return;
  if (!undecided_steps_.empty()) {
    if (!IsLastCommitKnown()) return;
    if (is_policy_damaged_ && !DropPinsOfDeletedSteps(roster, *change_)) return;
    ConfirmPins(*change_);
  }
  if (!disk_.IsRetryDue()) return;
  const PolicyChange change = *change_;
  change_.reset();
  disk_.Submit(
      [change](Store& store) -> Completion {
        store.GetRetentionFiles().ApplyPolicyChange(change);
        return [] {};
      },
      [this, change](const std::string& error) {
        change_ = change;
        disk_.ReportWriteError(error);
      });
}

}  // namespace farpipe
