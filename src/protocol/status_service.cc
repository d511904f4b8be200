#include "protocol/status_service.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <tuple>

#include "protocol/batching.h"
#include "protocol/commit/rollback_advice.h"
#include "protocol/durability/shared_file_rule.h"
#include "protocol/durability/site_loss_status.h"

namespace farpipe {
namespace {

constexpr Duration kPollInterval = milliseconds(500);
constexpr Duration kPollDuration = seconds(10);
constexpr Duration kTrackingInterval = seconds(10);
// A leader receives at most about 10 changed statistics per second, whatever its stage's size.
constexpr int kBatchingDelaysPerSample = 100;

// `status.workers` still has an entry for each stage that a worker hosts.
void AddReplicas(const Membership& membership, RunStatus& status) {
  std::map<WorkerName, std::set<Stage>> current_stages;
  std::set<WorkerName> computing;
  for (const WorkerStatus& worker : status.workers) {
    if (worker.state == "computing") computing.insert(worker.name);
    if (worker.state != "catching_up") current_stages[worker.name].insert(worker.stage);
    status.replicas[worker.name].push_back({worker.stage, worker.microbatch_seconds,
                                            worker.assigned_microbatches,
                                            worker.finished_microbatches});
  }
  for (WorkerStatus& worker : status.workers) {
    if (worker.state == "standby" && computing.contains(worker.name)) worker.state = "computing";
    const WorkerInfo* record = membership.FindReachable(worker.name);
    if (record != nullptr &&
        !std::ranges::includes(current_stages[worker.name], record->hosted_stages)) {
      worker.state = "catching_up";
    }
  }
}

void AddConditionsAndLinks(const Membership& membership, RunStatus& status) {
  std::set<std::string> sites;
  for (const WorkerInfo* worker : membership.ListReachable()) {
    sites.insert(worker->site);
    status.conditions[worker->name] = {!worker->disk_error.empty(), worker->relative_speed};
    status.boundary_creep.insert(worker->boundary_creep.begin(), worker->boundary_creep.end());
    status.train_token_count = std::max(status.train_token_count, worker->train_token_count);
  }
  for (const std::string& source : sites) {
    for (const std::string& destination : sites) {
      if (source == destination) continue;
      if (const auto throughput = membership.FindLinkThroughput(source, destination)) {
        status.links.push_back({source, destination, *throughput});
      }
    }
  }
}

// Many workers have no data by design, so this is named only while the run may be waiting for it.
std::string DescribeDataError(const std::vector<const WorkerInfo*>& workers) {
  for (const WorkerInfo* worker : workers) {
    if (!worker->data_error.empty())
      return fmt::format("; worker {}: {}", worker->name, worker->data_error);
  }
  return "";
}

// Sets what the pauses of `members` change in an otherwise complete `status`.
void AddPauses(const WorkerList& members, RunStatus& status) {
  std::set<WorkerName> paused_names;
  for (const WorkerInfo* member : members) {
    if (member->is_paused) paused_names.insert(member->name);
  }
  for (WorkerStatus& worker : status.workers) {
    if (!paused_names.contains(worker.name)) continue;
    worker.state = kPausedState;
    if (worker.error != kPausedDiskError) continue;
    worker.error.clear();
    status.conditions.at(worker.name).has_disk_error = false;
  }
  if (paused_names.empty() || status.phase == kStartingPhase) return;
  if (paused_names.size() == members.size()) {
    status.phase = kPausedState;
    status.waiting_for = "every reachable worker is paused";
  } else if (status.phase == "stalled") {
    status.waiting_for += fmt::format("; worker {} is paused", fmt::join(paused_names, ", "));
  }
}

std::string DescribeWithdrawal(const WorkerInfo& worker) {
  return fmt::format("it hosts no stage for now, because {}; it still stores mirrors",
                     worker.is_lagging ? "commits waited for its link" : "it keeps restarting");
}

RelayedPeers ListRelayedPeers(const Overlay& overlay) {
  RelayedPeers peers;
  for (const auto* worker : overlay.membership().ListReachable()) {
    if (!peers.contains(worker->site) && overlay.dialer().IsBlocked(worker->address) &&
        !ContainsValue(overlay.ListNeighbors(), worker->name)) {
      peers[worker->site] = worker->name;
    }
  }
  return peers;
}

}  // namespace

void StatusService::OnRosterUpdate(const RosterUpdate& update) {
  if (context_.retention_history && update.history) {
    context_.retention_history->MergeChanges(update.history->retention_changes);
  }
  if (!roster_.MergeUpdate(update)) return;
  for (auto& [peer, received] : roster_requests_) received.is_answered = false;
}

void StatusService::ExchangeRosters() {
  if (!disk_.IsReady()) return;
  RosterLossTracker& losses = roster_.losses();
  losses.TrackRecords();
  const bool has_new_losses =
      std::exchange(sent_loss_version_, losses.version()) != losses.version();
  const bool has_new_changes =
      context_.retention_history && context_.retention_history->changes != sent_changes_;
  if (has_new_changes) sent_changes_ = context_.retention_history->changes;
  for (auto& [peer, received] : roster_requests_) {
    received.is_answered &= !has_new_changes && !has_new_losses;
  }
  for (const WorkerName& peer : overlay_.ListFloodPeers()) {
    if (overlay_.membership().FindReachable(peer) != nullptr && asked_peers_.insert(peer).second) {
      overlay_.Send(peer, roster_.CreateRequest());
    }
  }
  for (auto& [peer, received] : roster_requests_) {
    if (std::exchange(received.is_answered, true)) continue;
    RosterUpdate update = roster_.AnswerRequest(received.request);
    if (!sent_changes_.empty()) {
      if (!update.history) update.history.emplace();
      update.history->retention_changes = sent_changes_;
    }
    if (update != RosterUpdate()) overlay_.Send(peer, std::move(update));
  }
}

void StatusService::ExchangeStatus() {
  roster_.TrackSharedAddresses();
  roster_.TrackStaleRecords();
  roster_.TrackDrains();
  ExchangeRosters();
  if (context_.now >= next_tracking_time_) {
    next_tracking_time_ = context_.now + kTrackingInterval;
    roster_.UpdateAbsences();
    std::erase_if(close_times_, [&](const auto& entry) {
      return context_.now > entry.second + kRefreshInterval;
    });
  }
  overlay_.SetHostCondition(static_cast<float>(context_.host.GetRelativeSpeed()),
                            context_.host.DescribeBoundaryCreep());
  const Membership& membership = overlay_.membership();
  const WorkerInfo* own_leader = membership.FindLeader(context_.options.stage);
  if (own_leader != nullptr && context_.now >= next_statistics_time_) {
    next_statistics_time_ = context_.now + kRefreshInterval;
    if (context_.now >= next_sample_time_) {
      next_sample_time_ =
          context_.now + kBatchingDelaysPerSample * ComputeBatchingDelay(context_, membership);
      statistics_ = {overlay_.sent_bytes(), context_.stage_counters};
      statistics_.relayed_peers = ListRelayedPeers(overlay_);
    }
    statistics_.stage = context_.options.stage;
    overlay_.Publish(own_leader->name, statistics_);
  }
  if (context_.now >= poll_until_ || context_.now < next_poll_time_) return;
  next_poll_time_ = context_.now + kPollInterval;
  for (Stage stage; stage < Stage(context_.GetStageCount()); ++stage) {
    if (const WorkerInfo* leader = membership.FindLeader(stage)) {
      overlay_.Send(leader->name, StatusRequest{stage});
    }
  }
}

// Adds the known workers that no leader has described.
void StatusService::AddSilentWorkers(RunStatus& status) const {
  const Membership& membership = overlay_.membership();
  // Every stage that a worker hosts describes it.
  std::erase_if(status.workers, [&](const WorkerStatus& worker) {
    const WorkerInfo* worker_info = membership.FindReachable(worker.name);
    return worker_info == nullptr || worker_info->stage != worker.stage;
  });
  std::set<WorkerName> described;
  for (const WorkerStatus& worker : status.workers) described.insert(worker.name);
  for (const WorkerInfo* worker : membership.ListReachable()) {
    if (described.contains(worker->name)) continue;
    status.workers.push_back({worker->name, worker->stage, worker->site, worker->address,
                              "catching_up", worker->disk_error});
  }
  const std::set<WorkerName> excluded = invalidations_.ListExcluded();
  for (WorkerStatus& worker : status.workers) {
    const WorkerInfo& record = *membership.FindRecord(worker.name);
    worker.hosted_stages = record.hosted_stages;
    if (record.DelaysCommits() && record.hosted_stages.empty() && !record.is_paused) {
      worker.state = "standby";
      if (worker.error.empty()) worker.error = DescribeWithdrawal(record);
    }
    // A reserve, or a worker of a relay site, has nothing to catch up with.
    const bool is_unneeded = !record.has_home_stage && record.ready && !record.is_paused &&
                             membership.FindLeader(record.stage) != nullptr;
    if ((record.is_reserve || is_unneeded) && record.hosted_stages.empty()) {
      worker.state = "standby";
    }
    if (record.is_draining) worker.state = kDrainingState;
    if (record.job_failure && record.disk_error.empty()) worker.error = record.job_failure->message;
  }
  for (const RosterEntry& worker : roster_.ListReportedWorkers()) {
    const bool is_excluded = excluded.contains(worker.name);
    const std::string* advice = FindOrNull(status.unaudited_exclusions, worker.name);
    const std::string cause = advice != nullptr ? *advice : "its results were wrong";
    // The workers of a stage without a replica explain the stall.
    const bool has_left = worker.has_left && membership.FindLeader(worker.stage) != nullptr;
    std::vector<WorkerStatus>& workers = has_left ? status.departed_workers : status.workers;
    workers.push_back({worker.name, worker.stage, worker.site, worker.address,
                       is_excluded ? "excluded" : "unreachable",
                       is_excluded ? cause : overlay_.dialer().GetFailure(worker.address)});
    workers.back().unreachable_seconds = 1e-3 * static_cast<double>(worker.absence_ms);
    workers.back().hosted_stages = worker.hosted_stages;
  }
  std::sort(status.workers.begin(), status.workers.end(), [](const auto& left, const auto& right) {
    return std::tie(left.stage, left.name) < std::tie(right.stage, right.name);
  });
}

// The exit of a neighbour is known here before the other workers' reports of it arrive.
bool StatusService::AreHoldersUncertain() const {
  return std::ranges::any_of(overlay_.membership().ListReachable(), [&](const WorkerInfo* worker) {
    const Time* close_time = FindOrNull(close_times_, worker->name);
    return !worker->ready || (close_time != nullptr && !worker->is_draining &&
                              context_.now < *close_time + kRefreshInterval &&
                              !ContainsValue(overlay_.ListNeighbors(), worker->name));
  });
}

const StatusReply* StatusService::AddStageReplies(RunStatus& status, bool polls_leaders,
                                                  std::vector<Stage>& missing_stages) const {
  const Step agreed_step = ledger_.GetAgreedStep();
  // A stage that is blocked explains the others' waits. Otherwise gradients flow backwards, so the
  // last stage that is waiting does.
  const StatusReply* cause = nullptr;
  const bool is_uncertain = AreHoldersUncertain();
  for (Stage stage; stage < Stage(context_.GetStageCount()); ++stage) {
    const WorkerInfo* leader = overlay_.membership().FindLeader(stage);
    const StatusReply* reply =
        leader != nullptr ? inboxes_[stage.value()].status_replies.Find(leader->name) : nullptr;
    if (leader == nullptr) {
      missing_stages.push_back(stage);
      status.stages.push_back({stage, "", "a reachable replica"});
    } else if (reply == nullptr) {
      status.stages.push_back({stage, leader->name});
    } else {
      status.stages.push_back(reply->stage);
      status.workers.insert(status.workers.end(), reply->workers.begin(), reply->workers.end());
      // A reply from before the last commit describes a wait that has ended.
      if (reply->base_step < agreed_step && !reply->is_replaying) {
        status.stages.back().waiting_for.clear();
      } else if (!reply->stage.waiting_for.empty() && (cause == nullptr || !cause->is_blocked)) {
        cause = reply;
      }
    }
    status.stages.back().is_stale =
        polls_leaders && !context_.mirror_check &&
        (is_uncertain || reply == nullptr ||
         reply->mirror_checksum != context_.GetMirrorChecksum() ||
         (agreed_step == context_.retention.final_step && reply->base_step < agreed_step));
  }
  return cause;
}

void StatusService::DescribeEnd(const std::vector<Stage>& missing_stages, RunStatus& status) const {
  if (context_.is_finished && context_.mirror_check) {
    status.phase = "finished";
    const std::set<Step>& steps = context_.mirror_check->unmirrored_steps;
    // The leaders may have exited.
    for (StageStatus& stage : status.stages) {
      stage.unmirrored_steps.assign(steps.begin(), steps.end());
    }
  } else if (missing_stages.empty()) {
    status.phase = "mirroring";
    status.waiting_for = "the final step is committed, and the retained steps are being mirrored";
    for (const WorkerInfo* worker : overlay_.membership().ListReachable()) {
      if (worker->disk_error.empty()) continue;
      status.waiting_for +=
          fmt::format("; worker {} cannot store a copy: {}", worker->name, worker->disk_error);
      break;
    }
  } else {
    status.phase = "stalled";
    status.waiting_for = fmt::format(
        "the final step is committed, and its mirroring is waiting for a reachable replica of "
        "stage {}",
        fmt::join(missing_stages, ", stage "));
  }
}

RunStatus StatusService::GetStatus(bool polls_leaders) {
  if (polls_leaders) poll_until_ = context_.now + kPollDuration;
  const Step agreed_step = ledger_.GetAgreedStep();
  RunStatus status{context_.GetName(), context_.options.run_id, context_.retention.final_step};
  if (const CommitRecord* record = ledger_.FindRecord(ledger_.GetCommittedStep()))
    status.last_commit = *record;
  if (const CommitRecord* record = ledger_.FindRecord(agreed_step)) status.last_agreed = *record;

  std::vector<Stage> missing_stages;
  const StatusReply* cause = AddStageReplies(status, polls_leaders, missing_stages);
  AddReplicas(overlay_.membership(), status);
  const WorkerList& members = overlay_.membership().ListReachable();
  const AbandonedPinStatus abandoned_pins = GetAbandonedPinStatus(context_, members);
  for (const Step step : abandoned_pins.unmirrored_steps) {
    status.unmirrored_abandoned_pins.insert(step.value());
  }
  for (const Step step : abandoned_pins.lost_steps) status.lost_abandoned_pins.insert(step.value());
  for (const WorkerInfo* worker : members) {
    const std::set<StepId>& steps = worker->GetRetentionReport().unlisted_steps;
    status.unlisted_steps.insert(steps.begin(), steps.end());
  }
  status.unaudited_exclusions = DescribeRollbacks(context_, invalidations_, ledger_);
  AddSilentWorkers(status);
  AddConditionsAndLinks(overlay_.membership(), status);
  if (polls_leaders && !context_.mirror_check &&
      std::ranges::none_of(status.stages, &StageStatus::is_stale)) {
    status.site_losses =
        ListSiteLosses(context_, overlay_.membership(), status.stages, agreed_step);
  }

  status.phase = "training";
  if (!disk_.IsOpen() && (agreed_step == Step(0) || ledger_.IsFetching())) {
    // The last commit is unknown until the log has been read, or fetched from a peer.
    status.last_commit.reset();
    status.phase = kStartingPhase;
    status.waiting_for =
        fmt::format("worker {} is opening its state directory{}{}", context_.GetName(),
                    disk_.GetError().empty() ? "" : ": ", disk_.GetError());
  } else if (ledger_.IsBehind()) {
    status.last_commit.reset();
    status.phase = kStartingPhase;
    status.waiting_for = fmt::format("worker {} is fetching the commit log, from step {}",
                                     context_.GetName(), agreed_step + 1);
  } else if (agreed_step >= context_.retention.final_step) {
    DescribeEnd(missing_stages, status);
  } else if (!missing_stages.empty()) {
    status.phase = "stalled";
    status.waiting_for = fmt::format("step {} is waiting for a reachable replica of stage {}",
                                     agreed_step + 1, fmt::join(missing_stages, ", stage "));
    if (missing_stages.front() == Stage(0)) {
      status.waiting_for += DescribeDataError(overlay_.membership().ListReachable());
    }
  } else if (cause == nullptr) {
    status.waiting_for = fmt::format("step {} is in progress", agreed_step + 1);
  } else {
    if (cause->is_replaying) status.phase = "replaying";
    status.waiting_for = fmt::format("{}step {}: stage {} is waiting for {}",
                                     cause->is_replaying ? "replay of " : "", cause->base_step + 1,
                                     cause->stage.stage, cause->stage.waiting_for);
  }
  AddPauses(members, status);
  return status;
}

}  // namespace farpipe
