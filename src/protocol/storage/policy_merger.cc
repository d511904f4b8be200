#include "protocol/storage/policy_merger.h"

#include <algorithm>

namespace farpipe {
namespace {

// A worker that restarts with other settings pins its steps once it has fetched the commit log.
constexpr Duration kPinTimeout = seconds(30);

}  // namespace

void PolicyMerger::OnStoreOpened(RetentionHistory history) {
  const Step log_end = ledger_.GetDurableStep();
  const bool is_unobserved = history.known_rules.empty();
  // The `retention` file has this worker's previous rule, but not those of the others.
  if (is_unobserved && adopter_.replaced_rule()) history.known_rules = {*adopter_.replaced_rule()};
  context_.retention_history = std::move(history);
  start_progress_ = {context_.run_index, log_end, log_end};
  next_update_time_ = Time::min();
  RecordRules(context_.retention);
  if (is_unobserved) unobserved_step_ = log_end;
}

RetentionChange PolicyMerger::CreateChange() const {
  const Step log_end = ledger_.GetDurableStep();
  return {context_.run_index, log_end + context_.retention.commit_every + kMaxUncommittedSteps,
          log_end};
}

void PolicyMerger::TrackAbsences() {
  if (!context_.retention_history) return;
  if (!std::ranges::all_of(roster_.ListAbsentWorkers(), &RosterEntry::has_left)) {
    if (!start_progress_) start_progress_ = CreateChange();
    // It is stored only once a restart would otherwise record a later step.
    const bool has_advanced = context_.run_index != start_progress_->run_index ||
                              ledger_.GetDurableStep() > start_progress_->last_step;
    if (!context_.absence_start && has_advanced) context_.absence_start = start_progress_;
    reconnection_time_.reset();
    return;
  }
  // The records and rosters of the workers that return do not arrive all at once.
  if (!reconnection_time_) reconnection_time_ = context_.now;
  if (context_.now >=
      *reconnection_time_ + milliseconds(context_.options.settings.peer_timeout_ms)) {
    context_.absence_start.reset();
    start_progress_.reset();
  }
}

// A new rule may have been in force on other workers for as long as this one has not reached them.
void PolicyMerger::RecordRules(const RetentionPolicy& policy) {
  if (!context_.retention_history) return;
  const RetentionChange change =
      context_.absence_start.value_or(start_progress_.value_or(CreateChange()));
  context_.retention_history->AddRules(
      policy, change.commit_step > unobserved_step_ ? std::optional(change) : std::nullopt);
}

bool PolicyMerger::RetireRule(const WorkerName& name, const RetentionRule& rule) {
  const RetentionRule* previous_rule = FindOrNull(context_.differing_rules, name);
  if (previous_rule == nullptr || *previous_rule == rule || !rule.IsValid() ||
      *previous_rule == context_.own_retention.GetRule() || !previous_rule->IsValid()) {
    return true;
  }
  // A rule that was loaded just now is not in force yet, so its steps count as expired.
  return context_.retention.peer_rules.contains(*previous_rule) &&
         adopter_.PinStepsOfPeer(name, *previous_rule, rule);
}

// Only differing rules are stored, so an absent worker follows a change of all others' settings.
void PolicyMerger::UpdateDifferingRules() {
  std::map<WorkerName, RetentionRule>& rules = context_.differing_rules;
  const RetentionRule own_rule = context_.own_retention.GetRule();
  context_.absent_rules.clear();
  for (const WorkerInfo* worker : membership_.ListReachable()) {
    const RetentionRule rule = worker->GetRetentionReport().rule.value_or(context_.default_rule);
    if (!RetireRule(worker->name, rule)) {
      context_.absent_rules.insert(rules.at(worker->name));
      continue;
    }
    if (rule == own_rule || !rule.IsValid()) {
      rules.erase(worker->name);
      continue;
    }
    rules[worker->name] = rule;
    if (!reported_rules_.insert(rule).second) continue;
    context_.RecordWarning(fmt::format(
        "worker {} has other [checkpoint] settings (commit_every {}, keep_last {}, snapshot_every "
        "{}, keep_snapshots {}, history_mib for {} snapshots), so every worker also saves and "
        "keeps the checkpoints that those retain",
        worker->name, rule.commit_every, rule.keep_last, rule.snapshot_every, rule.keep_snapshots,
        rule.max_history_count));
  }
  if (rules.empty()) return;
  const std::vector<RosterEntry> absent_workers =
      roster_.ListAbsentWorkers(/*includes_replaced=*/true);
  for (auto entry = rules.begin(); entry != rules.end();) {
    const auto& [name, rule] = *entry;
    const bool is_absent = rule != own_rule && !context_.forgotten_workers.contains(name) &&
                           std::ranges::count(absent_workers, name, &RosterEntry::name) > 0;
    if (is_absent) context_.absent_rules.insert(rule);
    const bool is_known = is_absent || membership_.FindReachable(name) != nullptr;
    entry = is_known ? std::next(entry) : rules.erase(entry);
  }
}

void PolicyMerger::ExpireRetiredPolicy() {
  if (!context_.retired_retention) return;
  const auto is_starting = [](const WorkerInfo* worker) {
    return !worker->ready || worker->is_fetching_log;
  };
  if (std::ranges::any_of(membership_.ListReachable(), is_starting)) {
    retirement_deadline_ = context_.now + kPinTimeout;
  }
  if (context_.now >= retirement_deadline_) context_.retired_retention.reset();
}

bool PolicyMerger::UpdatePolicy() {
  const uint64_t version = membership_.GetVersion();
  if (std::exchange(membership_version_, version) == version &&
      context_.differing_rules == merged_rules_ && context_.now < next_update_time_) {
    return false;
  }
  TrackAbsences();
  UpdateDifferingRules();
  merged_rules_ = context_.differing_rules;
  ExpireRetiredPolicy();
  std::set<RetentionRule> rules = context_.absent_rules;
  for (const WorkerInfo* worker : membership_.ListReachable()) {
    if (worker->name == context_.GetName()) continue;
    const RetentionReport& report = worker->GetRetentionReport();
    rules.insert(report.rule.value_or(context_.default_rule));
    rules.insert(report.absent_rules.begin(), report.absent_rules.end());
  }
  RetentionPolicy policy = context_.own_retention.AddRules(std::move(rules));
  const std::set<RetentionRule>& previous_rules = context_.retention.peer_rules;
  const bool is_changed = policy.peer_rules != previous_rules;
  if (!std::ranges::includes(policy.peer_rules, previous_rules)) {
    std::set<RetentionRule> retired_rules = previous_rules;
    if (context_.retired_retention) retired_rules.merge(context_.retired_retention->peer_rules);
    context_.retired_retention = context_.own_retention.AddRules(std::move(retired_rules));
    retirement_deadline_ = context_.now + kPinTimeout;
  }
  const bool is_uniform = policy.peer_rules.empty() && !context_.retired_retention;
  const bool awaits_workers = context_.absence_start || start_progress_;
  next_update_time_ = is_uniform && !awaits_workers ? Time::max() : context_.now + kRefreshInterval;
  policy.stop_step = context_.retention.stop_step;
  if (!is_changed) return false;
  RecordRules(policy);
  context_.retention = std::move(policy);
  return true;
}

}  // namespace farpipe
