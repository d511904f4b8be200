#include "protocol/termination.h"

#include <algorithm>

#include "store/store.h"

namespace farpipe {
namespace {

constexpr Duration kMinLinger = milliseconds(300);
constexpr Duration kMaxLinger = seconds(5);
constexpr Duration kStallWarningDelay = seconds(30);

}  // namespace

void Termination::OnGossip(const WorkerName& peer, const Gossip& gossip) {
  if (Gossip* known = FindOrNull(neighbor_gossip_, peer)) {
    // A neighbour that missed the end may need many requests for the commit log.
    const bool is_fetching =
        gossip.agreed_step > known->agreed_step && gossip.agreed_step < ledger_.GetAgreedStep();
    if (is_fetching && context_.is_final_step_mirrored) linger_start_time_ = context_.now;
    *known = gossip;
  }
  context_.is_final_step_mirrored |= gossip.is_final_step_mirrored;
}

void Termination::OnShutdown(const WorkerName& source, const Shutdown& shutdown) {
  if (!shutdown_ && !invalidations_.ListExcluded().contains(source)) shutdown_ = shutdown;
}

void Termination::RequestStop() {
  if (!shutdown_) shutdown_.emplace();
}

bool Termination::IsShuttingDown() const {
  return shutdown_ || context_.run_failure ||
         invalidations_.ListExcluded().contains(context_.GetName());
}

std::optional<NodeOutcome> Termination::DecideOutcome() {
  using Kind = NodeOutcome::Kind;
  if (invalidations_.ListExcluded().contains(context_.GetName())) {
    return NodeOutcome{Kind::kFailed,
                       fmt::format("worker {} is excluded from the run: its results were wrong, "
                                   "which means faulty hardware",
                                   context_.GetName())};
  }
  if (context_.worker_failure) return NodeOutcome{Kind::kFailed, *context_.worker_failure};
  if (context_.run_failure && !shutdown_) shutdown_ = {context_.run_failure};
  if (shutdown_) {
    for (const WorkerName& peer : overlay_.ListNeighbors()) overlay_.Send(peer, *shutdown_);
    if (!shutdown_->failure) return NodeOutcome{Kind::kStopped};
    return NodeOutcome{Kind::kFailed, shutdown_->failure->message, shutdown_->failure->kind};
  }
  const Step final_step = context_.retention.final_step;
  if (!context_.is_final_step_mirrored || ledger_.GetCommittedStep() < final_step) {
    return std::nullopt;
  }
  WriteFinishedMarker();
  return NodeOutcome{Kind::kFinished};
}

void Termination::WriteFinishedMarker() {
  if (has_finished_marker_ || !disk_.IsOpen()) return;
  is_writing_marker_ = true;
  disk_.Submit(
      [this, run_id = context_.options.run_id](Store& store) -> Completion {
        store.GetRetentionFiles().MarkFinished(run_id);
        return [this] { is_writing_marker_ = false; };
      },
      [this](const std::string& error) {
        is_writing_marker_ = false;
        disk_.ReportWriteError(error);
      });
}

bool Termination::HasLaggingNeighbor() const {
  return std::any_of(neighbor_gossip_.begin(), neighbor_gossip_.end(), [&](const auto& entry) {
    return entry.second.agreed_step < ledger_.GetAgreedStep() ||
           (context_.is_final_step_mirrored && !entry.second.is_final_step_mirrored);
  });
}

// Workers exit at the end of a run, so one that was away cannot tell it from an outage.
void Termination::WarnOfPossibleEnd() {
  Stage stage;
  while (stage < Stage(context_.GetStageCount()) &&
         overlay_.membership().FindLeader(stage) != nullptr)
    ++stage;
  if (stage == Stage(context_.GetStageCount())) {
    stall_start_time_.reset();
    has_warned_ = false;
    return;
  }
  if (!stall_start_time_) stall_start_time_ = context_.now;
  if (context_.now < *stall_start_time_ + kStallWarningDelay || std::exchange(has_warned_, true))
    return;
  context_.RecordWarning(fmt::format(
      "stage {} has had no reachable replica for {} s, and the last commit known here is step {} "
      "of "
      "{}. If the run has finished meanwhile, start one of the finished workers again, and this "
      "one "
      "finishes too; or end it with `farpipe stop`",
      stage, kStallWarningDelay / seconds(1), ledger_.GetCommittedStep(),
      context_.retention.final_step));
}

void Termination::UpdateTermination(bool is_writing) {
  if (!start_time_) start_time_ = context_.now;
  if (!pending_outcome_) {
    linger_start_time_ = context_.now;
    pending_outcome_ = DecideOutcome();
  }
  if (!pending_outcome_) return WarnOfPossibleEnd();
  // Workers enter a fork one by one, and its last step may follow at once.
  const bool is_switching =
      !context_.options.history.empty() && !shutdown_ && context_.now < *start_time_ + kMaxLinger;
  // After a restart of a finished worker, those that missed the end need time to connect.
  const bool is_needed = is_writing || is_writing_marker_ || has_finished_marker_ || is_switching ||
                         HasLaggingNeighbor();
  const Duration linger = is_needed ? kMaxLinger : kMinLinger;
  if (context_.now >= linger_start_time_ + linger) outcome_ = pending_outcome_;
}

}  // namespace farpipe
