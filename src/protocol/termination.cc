#include "protocol/termination.h"

#include <algorithm>

#include "store/store.h"

namespace farpipe {
namespace {

constexpr Duration kMinLinger = milliseconds(300);
constexpr Duration kMaxLinger = seconds(5);

}  // namespace

void Termination::OnGossip(const WorkerName& peer, const Gossip& gossip) {
  if (Gossip* known = FindOrNull(neighbor_gossip_, peer)) *known = gossip;
  context_.is_final_step_mirrored |= gossip.is_final_step_mirrored;
}

void Termination::OnShutdown(const WorkerName& source, const Shutdown& shutdown) {
  if (!shutdown_ && !invalidations_.ListExcluded().contains(source)) shutdown_ = shutdown;
}

void Termination::RequestStop() {
  if (!shutdown_) shutdown_.emplace();
}

std::optional<NodeOutcome> Termination::DecideOutcome() {
  using Kind = NodeOutcome::Kind;
  if (invalidations_.ListExcluded().contains(context_.GetName())) {
    return NodeOutcome{Kind::kFailed,
                       fmt::format("worker {} is excluded from the run: its results differed from "
                                   "those of two other replicas, which means faulty hardware",
                                   context_.GetName())};
  }
  if (context_.run_failure && !shutdown_) shutdown_ = {*context_.run_failure};
  if (shutdown_) {
    for (const WorkerName& peer : overlay_.ListNeighbors()) overlay_.Send(peer, *shutdown_);
    return NodeOutcome{shutdown_->failure.empty() ? Kind::kStopped : Kind::kFailed,
                       shutdown_->failure};
  }
  if (!context_.is_final_step_mirrored || ledger_.GetCommittedStep() < context_.GetFinalStep()) {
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
    return entry.second.commit_step < ledger_.GetCommitStep() ||
           (context_.is_final_step_mirrored && !entry.second.is_final_step_mirrored);
  });
}

void Termination::Advance(bool is_writing) {
  if (!pending_outcome_) {
    linger_start_time_ = context_.now;
    pending_outcome_ = DecideOutcome();
  }
  if (!pending_outcome_) return;
  const Duration linger =
      is_writing || is_writing_marker_ || HasLaggingNeighbor() ? kMaxLinger : kMinLinger;
  if (context_.now >= linger_start_time_ + linger) outcome_ = pending_outcome_;
}

}  // namespace farpipe
