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

}  // namespace

void ForkQuorum::AddReport(const WorkerName& reporter, RosterReport report) {
  std::vector<WorkerName> met_names;
  for (const KnownWorker& worker : std::exchange(report.workers, {})) {
    AddKnownWorker(worker);
    if (worker.was_met) met_names.push_back(worker.name);
  }
  std::ranges::sort(met_names);
  met_names_[reporter] = std::move(met_names);
  AddKnownWorker({.name = reporter, .was_met = true});
  reports_[reporter] = std::move(report);
}

void ForkQuorum::AddKnownWorker(const KnownWorker& worker) {
  KnownWorker& known = known_workers_.try_emplace(worker.name, worker).first->second;
  if (known.address.empty()) known.address = worker.address;
  known.was_met |= worker.was_met;
  known.has_left |= worker.has_left;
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

bool ForkQuorum::HasMetAll(const WorkerName& reporter,
                           const std::vector<KnownWorker>& absent_workers) const {
  return std::ranges::all_of(absent_workers, [&](const KnownWorker& worker) {
    return std::ranges::binary_search(met_names_.at(reporter), worker.name);
  });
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
  const ptrdiff_t voter_count = std::ranges::count_if(reports_, [&](const auto& entry) {
    return entry.second.has_stored_roster || HasMetAll(entry.first, absent_workers);
  });
  // At a tie they are no such majority, so a replacement may break it.
  const bool breaks_tie = voter_count < std::ssize(reports_) && WereAllMet(absent_workers);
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
