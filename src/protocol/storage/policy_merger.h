#pragma once

#include <map>

#include "protocol/membership/membership.h"
#include "protocol/membership/worker_roster.h"
#include "protocol/storage/policy_adopter.h"

namespace farpipe {

// Makes Context::retention the union of all workers' [checkpoint] settings. Each worker's record
// has its own rule, and those of the absent workers that it knows of, so connected workers compute
// the same policy. See journal/bug-m413-mixed-retention.md.
class PolicyMerger {
 public:
  PolicyMerger(Context& context, const Membership& membership, const Ledger& ledger,
               const WorkerRoster& roster, PolicyAdopter& adopter)
      : context_(context),
        membership_(membership),
        ledger_(ledger),
        roster_(roster),
        adopter_(adopter) {}

  // `history` is the stored one. Call it after the ledger has its log.
  void OnStoreOpened(RetentionHistory history);
  // Call it before anything uses Context::retention. Returns whether that has changed.
  bool UpdatePolicy();

 private:
  // Maintains Context::differing_rules and Context::absent_rules.
  void UpdateDifferingRules();
  // Returns whether `rule` may replace the stored rule of worker `name`, whose steps it pins first.
  bool RetireRule(const WorkerName& name, const RetentionRule& rule);
  // The progress of this worker now, without `previous_rules`.
  RetentionChange CreateChange() const;
  // Maintains Context::absence_start and `start_progress_`.
  void TrackAbsences();
  // Maintains Context::retention_history.
  void RecordRules(const RetentionPolicy& policy);
  void ExpireRetiredPolicy();

  Context& context_;
  const Membership& membership_;
  const Ledger& ledger_;
  const WorkerRoster& roster_;
  PolicyAdopter& adopter_;
  std::optional<uint64_t> membership_version_;        // At the last update.
  std::map<WorkerName, RetentionRule> merged_rules_;  // Context::differing_rules after it.
  Time next_update_time_ = Time::min();               // Absent workers are forgotten in time.
  Time retirement_deadline_ = Time::min();            // Of Context::retired_retention.
  std::set<RetentionRule> reported_rules_;
  Step unobserved_step_;  // Up to this one, the rules in force are unknown.
  // The progress at this process's start, or at that of an absence. Unset while it reaches all.
  std::optional<RetentionChange> start_progress_;
  std::optional<Time> reconnection_time_;  // Since then, no worker has been absent.
};

}  // namespace farpipe
