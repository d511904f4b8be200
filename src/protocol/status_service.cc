#include "protocol/status_service.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <tuple>

#include "protocol/batching.h"

namespace farpipe {
namespace {

constexpr Duration kPollInterval = milliseconds(500);
constexpr Duration kPollDuration = seconds(10);
constexpr Duration kTrackingInterval = seconds(10);
// A leader receives at most about 10 changed statistics per second, whatever its stage's size.
constexpr int kBatchingDelaysPerSample = 100;

// `status.workers` still has an entry for each stage that a worker hosts.
void AddReplicas(RunStatus& status) {
  std::set<WorkerName> computing;
  for (const WorkerStatus& worker : status.workers) {
    if (worker.state == "computing") computing.insert(worker.name);
    status.replicas[worker.name].push_back({worker.stage, worker.microbatch_seconds,
                                            worker.assigned_microbatches,
                                            worker.finished_microbatches});
  }
  for (WorkerStatus& worker : status.workers) {
    if (worker.state == "standby" && computing.contains(worker.name)) worker.state = "computing";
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

void StatusService::ExchangeStatus() {
  if (context_.now >= next_tracking_time_) {
    next_tracking_time_ = context_.now + kTrackingInterval;
    roster_.UpdateAbsences();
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
    if (record.job_failure && record.disk_error.empty()) worker.error = record.job_failure->message;
  }
  for (const RosterEntry& worker : roster_.ListAbsentWorkers()) {
    const bool is_excluded = excluded.contains(worker.name);
    status.workers.push_back(
        {worker.name, worker.stage, worker.site, worker.address,
         is_excluded ? "excluded" : "unreachable",
         is_excluded ? "its results were wrong" : overlay_.dialer().GetFailure(worker.address)});
    status.workers.back().unreachable_seconds = 1e-3 * static_cast<double>(worker.absence_ms);
    status.workers.back().hosted_stages = worker.hosted_stages;
  }
  std::sort(status.workers.begin(), status.workers.end(), [](const auto& left, const auto& right) {
    return std::tie(left.stage, left.name) < std::tie(right.stage, right.name);
  });
}

const StatusReply* StatusService::AddStageReplies(RunStatus& status,
                                                  std::vector<Stage>& missing_stages) const {
  const Step agreed_step = ledger_.GetAgreedStep();
  // A stage that is blocked explains the others' waits. Otherwise gradients flow backwards, so the
  // last stage that is waiting does.
  const StatusReply* cause = nullptr;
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
  }
  return cause;
}

void StatusService::DescribeEnd(const std::vector<Stage>& missing_stages, RunStatus& status) const {
  if (context_.is_final_step_mirrored) {
    status.phase = "finished";
  } else if (missing_stages.empty()) {
    status.phase = "mirroring";
    status.waiting_for = "the final step is committed, and is being mirrored to a second site";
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
  const StatusReply* cause = AddStageReplies(status, missing_stages);
  AddReplicas(status);
  AddSilentWorkers(status);
  AddConditionsAndLinks(overlay_.membership(), status);

  status.phase = "training";
  if (!disk_.IsOpen() && (agreed_step == Step(0) || ledger_.IsFetching())) {
    // The last commit is unknown until the log has been read, or fetched from a peer.
    status.last_commit.reset();
    status.phase = kStartingPhase;
    status.waiting_for =
        fmt::format("worker {} is opening its state directory{}{}", context_.GetName(),
                    disk_.IsReady() ? ": " : "", disk_.GetError());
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
  return status;
}

}  // namespace farpipe
