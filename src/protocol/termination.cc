#include "protocol/termination.h"

#include <algorithm>

namespace farpipe {
namespace {

constexpr Duration kMinLinger = milliseconds(300);
constexpr Duration kMaxLinger = seconds(5);
constexpr Duration kStallWarningDelay = seconds(30);

}  // namespace

void Termination::OnShutdown(const WorkerName& source, const Shutdown& shutdown) {
  confirmed_peers_.insert(source);
  if (context_.options.is_paused && shutdown.failure) return;
  if (!shutdown_ && !invalidations_.ListExcluded().contains(source)) shutdown_ = shutdown;
}

void Termination::RequestStop() {
  if (!shutdown_) shutdown_.emplace();
}

bool Termination::IsShuttingDown() const {
  if (context_.options.is_paused) return shutdown_.has_value();
  return shutdown_ || context_.run_failure ||
         invalidations_.ListExcluded().contains(context_.GetName());
}

std::optional<NodeOutcome> Termination::DecideOutcome() {
  using Kind = NodeOutcome::Kind;
  if (context_.options.is_paused && !shutdown_) return std::nullopt;
  if (invalidations_.ListExcluded().contains(context_.GetName())) {
    return NodeOutcome{
        Kind::kFailed,
        fmt::format("worker {} is excluded from the run: its results were wrong, "
                    "which means faulty hardware; start its replacement with an empty state "
                    "directory, and with a new name if this one is refused again",
                    context_.GetName())};
  }
  if (context_.worker_failure) return NodeOutcome{Kind::kFailed, *context_.worker_failure};
  if (context_.run_failure && !shutdown_) shutdown_ = {context_.run_failure};
  if (shutdown_) {
    notified_peers_ = overlay_.ListNeighbors();
    for (const WorkerName& peer : notified_peers_) overlay_.Send(peer, *shutdown_);
    if (!shutdown_->failure) return NodeOutcome{Kind::kStopped};
    return NodeOutcome{Kind::kFailed, shutdown_->failure->message, shutdown_->failure->kind};
  }
  if (!context_.is_finished) return std::nullopt;
  return finish_.CreateOutcome();
}

// Workers exit at the end of a run, so one that was away cannot tell it from an outage.
void Termination::WarnOfPossibleEnd() {
  const std::optional<Stage> stage = finish_.FindMissingStage();
  if (!stage || context_.options.is_paused) {
    stall_start_time_.reset();
    has_warned_ = false;
    return;
  }
  if (!stall_start_time_) stall_start_time_ = context_.now;
  if (context_.now < *stall_start_time_ + kStallWarningDelay || std::exchange(has_warned_, true))
    return;
  context_.RecordWarning(fmt::format(
      "stage {} has had no reachable replica for {} s, and the last commit known here is step {} "
      "of {}. This worker cannot tell the end of the run from an outage. If the run has finished "
      "meanwhile, start the finished workers again, and this one finishes too once its site has "
      "its copy; or end it with `farpipe stop`. If the absent workers are gone for good, name "
      "them to `farpipe forget`, so that the others take over",
      *stage, kStallWarningDelay / seconds(1), ledger_.GetCommittedStep(),
      context_.retention.final_step));
}

bool Termination::AwaitsConfirmation() const {
  if (!shutdown_ || shutdown_->failure) return false;
  return std::ranges::any_of(overlay_.ListNeighbors(), [&](const WorkerName& peer) {
    return ContainsValue(notified_peers_, peer) && !confirmed_peers_.contains(peer);
  });
}

bool Termination::HasSafeEnd() const {
  return pending_outcome_ && pending_outcome_->kind == NodeOutcome::Kind::kFinished &&
         !pending_outcome_->is_unmirrored;
}

void Termination::UpdateTermination(bool is_writing, bool is_disk_hung,
                                    const std::function<bool()>& is_deleting) {
  if (!start_time_) start_time_ = context_.now;
  linger_start_time_ = std::max(linger_start_time_, finish_.neighbor_fetch_time());
  if (pending_outcome_ && pending_outcome_->kind == NodeOutcome::Kind::kFinished) {
    // A site may return while this worker lingers.
    pending_outcome_ = context_.is_finished ? std::optional(finish_.CreateOutcome()) : std::nullopt;
  }
  if (!pending_outcome_) {
    linger_start_time_ = context_.now;
    pending_outcome_ = DecideOutcome();
  }
  if (!pending_outcome_) return WarnOfPossibleEnd();
  if (pending_outcome_->kind == NodeOutcome::Kind::kFinished && !shutdown_ &&
      !context_.is_draining && (context_.options.is_archiving() || is_deleting())) {
    return;
  }
  // A slow disk gets the time to log what a stop has reported, but not the commits of a later
  // start.
  if (context_.now <= linger_start_time_ + kMaxLinger) stop_step_ = ledger_.GetCommittedStep();
  if (pending_outcome_->kind == NodeOutcome::Kind::kStopped && ledger_.IsAppending() &&
      ledger_.GetDurableStep() < stop_step_ && !is_disk_hung) {
    return;
  }
  // Workers enter a fork one by one, and its last step may follow at once.
  const bool is_switching =
      !context_.options.history.empty() && !shutdown_ && context_.now < *start_time_ + kMaxLinger;
  const bool is_needed =
      is_writing || is_switching || AwaitsConfirmation() || finish_.NeedsLinger();
  const Duration linger = is_needed ? kMaxLinger : kMinLinger;
  if (context_.now >= linger_start_time_ + linger) outcome_ = pending_outcome_;
}

}  // namespace farpipe
