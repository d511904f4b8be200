// Decides what is wrong with a run and what its operator can do. `status`, the page, Prometheus and
// `launch` all show these alerts.

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <set>

#include "protocol/status.h"
#include "stage/attention_scores.h"
#include "status/status_document.h"

namespace farpipe {
namespace {

using Json = StatusDocument;

struct SiteCounts {
  int worker_count = 0;
  int reachable_count = 0;
};
using Sites = std::map<std::string, SiteCounts>;

// `kind` and `subject` identify an alert for as long as it lasts.
void AddAlert(Json& alerts, const char* kind, const std::string& subject, std::string message,
              std::string advice, const char* severity = "warning") {
  alerts.push_back({{"kind", kind},
                    {"subject", subject},
                    {"severity", severity},
                    {"message", std::move(message)},
                    {"advice", std::move(advice)}});
}

void AddStallAlerts(const Json& status, const Sites& sites, Json& alerts) {
  const auto reachable_site_count = std::count_if(
      sites.begin(), sites.end(), [](const auto& site) { return site.second.reachable_count > 0; });
  if (reachable_site_count == 1 && sites.size() > 1) {
    AddAlert(alerts, "isolated", "",
             fmt::format("worker {} reaches no other site", status.value("reporter", "")),
             "If its own site is cut off, the others may be advancing: ask a worker there.",
             "error");
  }
  std::vector<int> stages;
  for (const Json& stage : status.at("stages")) {
    if (stage.value("leader", "").empty()) stages.push_back(stage.at("stage"));
  }
  AddAlert(alerts, "stalled", "",
           fmt::format("no replica of stage {} is reachable", fmt::join(stages, ", ")),
           "Restart one, repair its link, or start a new worker with that --stage and an empty "
           "state directory. The run then continues by itself.",
           "error");
}

void AddWorkerAlerts(const Json& worker, const Sites& sites, Json& alerts) {
  const std::string name = worker.at("name");
  const std::string error = worker.at("error");
  if (worker.at("state") == "unreachable") {
    const SiteCounts& site = sites.at(worker.at("site"));
    if (site.reachable_count == 0 && site.worker_count > 1) return;  // Its site has the alert.
    const std::string address = worker.value("address", "");  // Unknown to a moved directory.
    AddAlert(alerts, "worker_unreachable", name,
             fmt::format("worker {}{}{} is unreachable{}{}", name, address.empty() ? "" : " at ",
                         address, error.empty() ? "" : ": ", error),
             "Check that its process runs and is not paused, and that its port is open. "
             "If its machine is gone, run `farpipe forget`.");
  } else if (worker.at("state") == "excluded") {
    AddAlert(alerts, "worker_excluded", name, fmt::format("worker {} is excluded: {}", name, error),
             "Replace its machine.");
  } else if (!error.empty()) {
    AddAlert(alerts, "worker_error", name, fmt::format("worker {}: {}", name, error),
             worker.value("has_disk_error", false)
                 ? "Free space or replace the disk. Until then, its peers hold the checkpoints."
                 : "");
  }
  if (const double speed = worker.value("relative_speed", 1.0); speed < 1) {
    AddAlert(alerts, "straggler", name,
             fmt::format("worker {} computes at {:.0f}% of its usual speed", name, 100 * speed),
             "Look for other processes or throttling on its machine.");
  }
}

void AddRunAlerts(const Json& status, const Sites& sites, Json& alerts) {
  if (status.at("phase") == "stalled") {
    AddStallAlerts(status, sites, alerts);
  } else if (status.at("phase") == kPausedState) {
    AddAlert(alerts, "paused", "", "every reachable worker is paused",
             "To continue, run `farpipe stop`, and start the workers without --paused.");
  } else if (status.at("phase") == "unresponsive") {
    AddAlert(alerts, "unresponsive", "", "the workers accept connections, but do not answer",
             "Check whether they or their launcher are paused (kill -CONT), or out of memory.",
             "error");
  } else if (status.value("is_overdue", false)) {
    const Json seconds = status.value("seconds_since_commit", Json());
    AddAlert(alerts, "overdue", "",
             seconds.is_null()
                 ? fmt::format("worker {} has seen no commit since it started",
                               status.value("reporter", ""))
                 : fmt::format("no step has committed for {:.0f} s", seconds.get<double>()),
             "`farpipe status` says what the step is waiting for.");
  }
  for (const auto& [name, site] : sites) {
    if (site.reachable_count > 0 || site.worker_count == 1) continue;
    AddAlert(alerts, "site_unreachable", name,
             fmt::format("site {} is cut off: none of its {} workers is reachable", name,
                         site.worker_count),
             "Check its links and machines. Its workers catch up when they return.");
  }
}

void AddPauseAlerts(const Json& status, Json& alerts) {
  if (status.at("phase") == kPausedState) return;  // The run has the alert.
  for (const Json& worker : status.at("workers")) {
    if (worker.at("state") != kPausedState) continue;
    const std::string name = worker.at("name");
    AddAlert(alerts, "worker_paused", name,
             fmt::format("worker {} is paused, so it computes no step and stores no copy", name),
             "Start it again without --paused.");
  }
}

// `relayed_links` has an entry for each direction that a worker has reported.
void AddLinkAlerts(const Json& status, Json& alerts) {
  std::set<std::set<std::string>> reported_links;
  for (const Json& link : status.value("relayed_links", Json::array())) {
    const std::set<std::string> sites = {link.at("source_site"), link.at("destination_site")};
    if (!reported_links.insert(sites).second) continue;
    AddAlert(alerts, "link_relayed", fmt::to_string(fmt::join(sites, ",")),
             fmt::format("traffic {} {} is relayed: worker {} cannot connect to {}",
                         sites.size() > 1 ? "between" : "inside", fmt::join(sites, " and "),
                         link.value("source_worker", ""), link.value("destination_worker", "")),
             "Check the link and its firewalls. Other links carry the traffic meanwhile.");
  }
}

// Whether it may still report checkpoints: it has been away only briefly, or has just started.
bool MayHoldUnreportedStates(const Json& worker) {
  if (worker.at("state") == "catching_up") return worker.at("state_step").is_null();
  return worker.at("state") == "unreachable" &&
         worker.at("unreachable_seconds") <= kMaxTemporaryAbsenceMinutes * 60;
}

void AddHistoryAlerts(const Json& status, Json& alerts) {
  const auto list_steps = [&](const char* key, const char* abandoned_key) {
    auto steps = status.value(abandoned_key, std::set<int64_t>());
    for (const Json& stage : status.at("stages"))
      steps.merge(stage.value(key, std::set<int64_t>()));
    return fmt::format("{}", fmt::join(steps, ", "));
  };
  const auto list_stages = [&](const char* key) {
    std::vector<int> stages;
    for (const Json& stage : status.at("stages")) {
      if (stage.value(key, false)) stages.push_back(stage.at("stage"));
    }
    return fmt::format("{}", fmt::join(stages, ", "));
  };
  if (const std::string stages = list_stages("has_single_copy"); !stages.empty()) {
    AddAlert(alerts, "single_copy", "",
             fmt::format("the last commit of stage {} is on only one machine", stages),
             "Repair the disks of the other machines, and retire no machine.", "error");
  }
  if (const std::string steps = list_steps("unmirrored_steps", "unmirrored_abandoned_pins");
      !steps.empty()) {
    AddAlert(alerts, "history_unmirrored", "", fmt::format("step {} is not mirrored yet", steps),
             "Retire no machine until it is.");
  } else if (const std::string stages = list_stages("is_stale"); !stages.empty()) {
    AddAlert(alerts, "history_unmirrored", "",
             fmt::format("there is no current report on the copies of stage {}", stages),
             "Retire no machine until there is.");
  }
  if (const std::string steps = list_steps("lost_pins", "lost_abandoned_pins");
      !steps.empty() && std::ranges::none_of(status.at("workers"), MayHoldUnreportedStates)) {
    AddAlert(alerts, "pin_lost", "",
             fmt::format("no reachable worker holds some stage of pinned step {}", steps),
             "Bring back a worker that holds it, or remove the pin.");
  }
}

void AddArchiveAlerts(const Json& status, Json& alerts) {
  const Json archive = status.value("archive", Json());
  if (archive.is_null()) return;
  if (const std::string error = archive.at("error"); !error.empty()) {
    AddAlert(
        alerts, "archive_error", "",
        fmt::format("worker {} cannot update the archive: {}", status.value("reporter", ""), error),
        "Training continues, and the uploads resume by themselves once the cause is gone.");
  }
  if (archive.at("is_behind")) {
    AddAlert(alerts, "archive_behind", "",
             fmt::format("the archive is at step {}, but the newest snapshot is step {}",
                         archive.value("newest_step", int64_t{0}),
                         archive.value("snapshot_step", int64_t{0})),
             "Look for archive errors in the workers' logs. If the uploads are only slow, raise "
             "checkpoint.snapshot_every.");
  }
  if (const std::string error = archive.at("command_error"); !error.empty()) {
    AddAlert(alerts, "archive_command", "", error,
             fmt::format("Its output is in the log of worker {}.", status.value("reporter", "")));
  }
}

void AddRivalAlerts(const Json& status, Json& alerts) {
  const Json reports = status.value("rival_run_reports", Json::object());
  for (const auto& [run_id, report] : reports.items()) {
    AddAlert(alerts, "rival_run", run_id, report.at("message"), report.at("advice"), "error");
  }
}

// The commits remain after the worker's replacement, and after the end of the run.
void AddUnauditedCommitAlerts(const Json& status, Json& alerts) {
  const Json exclusions = status.value("unaudited_exclusions", Json::object());
  for (const auto& [name, description] : exclusions.items()) {
    AddAlert(alerts, "unaudited_commits", name,
             fmt::format("worker {}: {}", name, description.get<std::string>()),
             "Until then, the model may differ from that of a run on healthy machines.");
  }
}

void AddCreepAlerts(const Json& status, Json& alerts) {
  constexpr const char* kAdvice =
      "If it lasts, fork the run from an earlier snapshot, with a lower learning rate or ratio.";
  if (const std::string creep = status.at("loss_creep"); !creep.empty()) {
    AddAlert(alerts, "loss_creep", "", creep, kAdvice);
  }
  for (const Json& boundary : status.at("boundaries")) {
    if (const std::string creep = boundary.at("creep"); !creep.empty()) {
      AddAlert(alerts, "boundary_creep", boundary.at("boundary").dump(), creep, kAdvice);
    }
  }
  for (const Json& stage : status.at("stages")) {
    const std::string growth =
        DescribeRunawayScores(Stage(stage.at("stage").get<int>()), stage.at("metrics"));
    if (!growth.empty())
      AddAlert(alerts, "score_creep", stage.at("stage").dump(), growth, kRunawayScoresAdvice);
  }
}

// Errors come first, and then the warnings about faults before those that only cost time.
void SortAlerts(Json& alerts) {
  std::stable_sort(alerts.begin(), alerts.end(), [](const Json& left, const Json& right) {
    const auto get_rank = [](const Json& alert) {
      return std::pair(alert.at("severity") != "error", alert.at("kind") == "straggler");
    };
    return get_rank(left) < get_rank(right);
  });
}

}  // namespace

void AddDiagnosis(StatusDocument& status) {
  Sites sites;
  for (const Json& worker : status.at("workers")) {
    SiteCounts& site = sites[worker.at("site")];
    ++site.worker_count;
    site.reachable_count += worker.at("state") != "unreachable";
  }
  status["sites"] = Json::array();
  for (const auto& [name, site] : sites) {
    status["sites"].push_back({{"name", name},
                               {"worker_count", site.worker_count},
                               {"reachable_count", site.reachable_count}});
  }
  Json alerts = Json::array();
  if (status.at("phase") != "finished") {  // Workers that have finished are unreachable.
    AddRunAlerts(status, sites, alerts);
    AddPauseAlerts(status, alerts);
    AddLinkAlerts(status, alerts);
    AddHistoryAlerts(status, alerts);
    for (const Json& worker : status.at("workers")) AddWorkerAlerts(worker, sites, alerts);
  } else if (const Json& stages = status.at("stages");
             !stages.empty() && !stages.front().value("unmirrored_steps", Json::array()).empty()) {
    AddHistoryAlerts(status, alerts);
  }
  AddArchiveAlerts(status, alerts);
  AddRivalAlerts(status, alerts);
  AddUnauditedCommitAlerts(status, alerts);
  AddCreepAlerts(status, alerts);
  SortAlerts(alerts);
  status["health"] = alerts.empty() ? Json("ok") : alerts.front().at("severity");
  status["alerts"] = std::move(alerts);
}

}  // namespace farpipe
