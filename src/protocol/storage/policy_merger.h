#pragma once

#include <map>

#include "protocol/membership/membership.h"
#include "protocol/membership/worker_roster.h"

namespace farpipe {

// Makes Context::retention the union of all workers' [checkpoint] settings. Each worker's record
// has its own rule, and those of the absent workers that it knows of, so connected workers compute
// the same policy. See journal/bug-m413-mixed-retention.md.
class PolicyMerger {
 public:
  PolicyMerger(Context& context, const Membership& membership, const WorkerRoster& roster)
      : context_(context), membership_(membership), roster_(roster) {}

  // Call it before anything uses Context::retention. Returns whether that has changed.
  bool UpdatePolicy();

 private:
  // Maintains Context::differing_rules and Context::absent_rules.
  void UpdateDifferingRules();
  void ExpireRetiredPolicy();

  Context& context_;
  const Membership& membership_;
  const WorkerRoster& roster_;
  std::optional<std::pair<uint64_t, size_t>> version_;  // Of the membership and the known rules.
  Time next_update_time_ = Time::min();                 // Absent workers are forgotten in time.
  Time retirement_deadline_ = Time::min();              // Of Context::retired_retention.
  std::set<RetentionRule> reported_rules_;
};

}  // namespace farpipe
