#include "protocol/storage/policy_merger.h"

#include <algorithm>

namespace farpipe {
namespace {

// A worker that restarts with other settings pins its steps once it has fetched the commit log.
constexpr Duration kPinTimeout = seconds(30);

}  // namespace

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

// RetentionReport::absent_rules has no names, so a rule is stored only if one worker alone can have
// it. A guess among several would pass it from one absent worker to the next without an end.
void PolicyMerger::InferRuleOfUnseenWorker() {
  std::map<WorkerName, RetentionRule>& rules = context_.differing_rules;
  for (const auto& [name, rule] : rules) attributed_rules_.insert(rule);
  std::set<RetentionRule> unattributed_rules;
  for (const WorkerInfo* worker : membership_.ListReachable()) {
    for (const RetentionRule& rule : worker->GetRetentionReport().absent_rules) {
      if (rule.IsValid() && rule != context_.own_retention.GetRule() &&
          !attributed_rules_.contains(rule)) {
        unattributed_rules.insert(rule);
      }
    }
  }
  if (unattributed_rules.size() != 1) return;
  std::vector<RosterEntry> candidates = roster_.ListAbsentWorkers();
  std::erase_if(candidates, [&](const RosterEntry& entry) {
    return membership_.FindRecord(entry.name) != nullptr || rules.contains(entry.name);
  });
  if (candidates.size() != 1) return;
  rules[candidates.front().name] = *unattributed_rules.begin();
  attributed_rules_.merge(unattributed_rules);
}

// Only differing rules are stored, so an absent worker follows a change of all others' settings.
void PolicyMerger::UpdateDifferingRules() {
  std::map<WorkerName, RetentionRule>& rules = context_.differing_rules;
  const RetentionRule own_rule = context_.own_retention.GetRule();
  InferRuleOfUnseenWorker();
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
    attributed_rules_.insert(rule);
    if (!reported_rules_.insert(rule).second) continue;
    context_.RecordWarning(fmt::format(
        "worker {} has other [checkpoint] settings (commit_every {}, keep_last {}, snapshot_every "
        "{}, keep_snapshots {}, history_mib for {} snapshots), so every worker also saves and "
        "keeps the checkpoints that those retain",
        worker->name, rule.commit_every, rule.keep_last, rule.snapshot_every, rule.keep_snapshots,
        rule.max_history_count));
  }
  if (rules.empty()) return;
  const std::vector<RosterEntry> absent_workers = roster_.ListAbsentWorkers();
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
  next_update_time_ = is_uniform ? Time::max() : context_.now + kRefreshInterval;
  policy.stop_step = context_.retention.stop_step;
  if (is_changed) context_.retention = std::move(policy);
  return is_changed;
}

}  // namespace farpipe
