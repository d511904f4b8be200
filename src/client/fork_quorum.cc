#include "client/fork_quorum.h"

#include <fmt/ranges.h>

#include <algorithm>

namespace farpipe {
namespace {

std::string JoinNames(const std::vector<KnownWorker>& workers) {
  std::vector<WorkerName> names;
  std::ranges::transform(workers, std::back_inserter(names), &KnownWorker::name);
  return fmt::format("{}", fmt::join(names, ", "));
}

bool WereAllMet(const std::vector<KnownWorker>& workers) {
  return std::ranges::all_of(workers, &KnownWorker::was_met);
}

// Both are sorted by name. A worker that has left has restarted if it runs again, and so has not
// met this side since its start. If each half has seen the other one drain, both know that the
// drains were concurrent, and the names decide.
bool WinsTie(const std::vector<WorkerName>& voters,
             const std::vector<KnownWorker>& absent_workers) {
  if (voters.empty()) return false;
  const bool have_all_left = std::ranges::all_of(absent_workers, &KnownWorker::has_left);
  if (voters.front() < absent_workers.front().name) {
    return have_all_left || WereAllMet(absent_workers);
  }
  return have_all_left && std::ranges::none_of(absent_workers, &KnownWorker::has_left_concurrently);
}

}  // namespace

void ForkQuorum::AddReport(const WorkerName& reporter, RosterReport report) {
  std::vector<WorkerName> names;
  for (const KnownWorker& worker : std::exchange(report.workers, {})) {
    AddKnownWorker(worker);
    if (worker.was_met || (report.has_stored_roster && !worker.is_second_hand)) {
      names.push_back(worker.name);
    }
  }
  std::ranges::sort(names);
  first_hand_names_[reporter] = std::move(names);
  AddKnownWorker({.name = reporter, .was_met = true});
  reports_[reporter] = std::move(report);
}

void ForkQuorum::AddKnownWorker(const KnownWorker& worker) {
  KnownWorker& known = known_workers_.try_emplace(worker.name, worker).first->second;
  if (known.address.empty()) known.address = worker.address;
  known.was_met |= worker.was_met;
  if (!worker.has_left) return;
  known.has_left_concurrently =
      worker.has_left_concurrently && (!known.has_left || known.has_left_concurrently);
  known.has_left = true;
}

std::vector<KnownWorker> ForkQuorum::ListAbsentWorkers() const {
  std::vector<KnownWorker> workers;
  for (const auto& [name, worker] : known_workers_) {
    if (!reports_.contains(name)) workers.push_back(worker);
  }
  return workers;
}

bool ForkQuorum::HasReport(bool RosterReport::*property, bool value) const {
  return std::ranges::any_of(reports_,
                             [&](const auto& entry) { return entry.second.*property == value; });
}

// A roster that lacks a worker may never have had it, so an expired entry does not count either.
bool ForkQuorum::IsVoter(const WorkerName& reporter,
                         const std::vector<KnownWorker>& absent_workers) const {
  return std::ranges::all_of(absent_workers, [&](const KnownWorker& worker) {
    return std::ranges::binary_search(first_hand_names_.at(reporter), worker.name);
  });
}

std::set<WorkerName> ForkQuorum::ListLostRosters() const {
  std::set<WorkerName> names;
  for (const auto& [name, report] : reports_) {
    if (report.is_lost) names.insert(name);
    names.insert(report.lost_names.begin(), report.lost_names.end());
  }
  for (const auto& [name, report] : reports_) {
    for (const WorkerName& covered_name : report.covered_names) names.erase(covered_name);
  }
  return names;
}

std::string ForkQuorum::FindForceReason(const std::vector<KnownWorker>& absent_workers) const {
  // Two majorities share a worker, but it may have been restored from a backup in between.
  if (!HasReport(&RosterReport::is_advancing) &&
      (!WereAllMet(absent_workers) || HasReport(&RosterReport::is_running, false))) {
    return fmt::format(
        "the workers that answer are paused or have not reached every stage since their start, and "
        "{} may have a later fork",
        JoinNames(absent_workers));
  }
  // The absent workers do not count a new worker that they have never met, so they may be a
  // majority of those that they know.
  std::vector<WorkerName> voters;
  for (const auto& [name, report] : reports_) {
    if (IsVoter(name, absent_workers)) voters.push_back(name);
  }
  const ptrdiff_t voter_count = std::ssize(voters);
  // At a tie they are no such majority, so a replacement may break it on one side.
  const bool breaks_tie = voter_count < std::ssize(reports_) && WinsTie(voters, absent_workers);
  if (voter_count + (breaks_tie ? 1 : 0) > std::ssize(absent_workers)) return "";
  return fmt::format(
      "the workers that answer are only {} of the {} known ones{}, and {} may be only cut off, and "
      "have later commits or a later fork",
      voter_count, voter_count + std::ssize(absent_workers),
      voter_count < std::ssize(reports_) ? " (without the new workers)" : "",
      JoinNames(absent_workers));
}

std::string ForkQuorum::FindStepReason(const std::vector<KnownWorker>& absent_workers) const {
  if (!HasReport(&RosterReport::is_advancing)) return "are paused or stalled";
  if (!WereAllMet(absent_workers)) return "have not met all of them since their start";
  const ptrdiff_t lost_count = std::ranges::count(absent_workers, false, &KnownWorker::has_left);
  return lost_count > std::ssize(reports_) ? "are a minority" : "";
}

void ForkQuorum::CheckRequest(const ForkRequest& request, Step last_step) const {
  if (const std::set<WorkerName> names = ListLostRosters();
      !names.empty() && !(request.is_forced && request.step)) {
    throw Error(
        "the list of the run's workers was lost with the files `metadata` and `audit_findings` of "
        "{}, and no worker from before that loss answers, so others may have later commits or a "
        "later fork. Name or start those too. If there are none, add --force and --fork-at STEP; "
        "the last commit here is step {}",
        fmt::join(names, ", "), last_step);
  }
  const std::vector<KnownWorker> absent_workers = ListAbsentWorkers();
  if (absent_workers.empty()) return;
  const std::string force_reason = FindForceReason(absent_workers);
  const std::string step_reason = FindStepReason(absent_workers);
  if (!force_reason.empty() && !request.is_forced) {
    throw Error(
        "{}, so this one could split the run. Name or start those too. If they are retired, add "
        "--force{}; the last commit here is step {}",
        force_reason, step_reason.empty() ? "" : " and --fork-at STEP", last_step);
  }
  if (!step_reason.empty() && !request.step) {
    throw Error(
        "{} may have later commits than step {}, because the workers that answer {}; name or start "
        "those too, or choose the step with --fork-at",
        JoinNames(absent_workers), last_step, step_reason);
  }
}

}  // namespace farpipe
