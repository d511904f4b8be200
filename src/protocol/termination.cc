#include "protocol/termination.h"

#include <algorithm>

namespace farpipe {
namespace {

constexpr Duration kMinLinger = milliseconds(300);
constexpr Duration kMaxLinger = seconds(5);

}  // namespace

void Termination::OnPeerCommitStep(const WorkerName& peer, Step commit_step) {
  if (Step* step = FindOrNull(neighbor_commit_steps_, peer)) *step = commit_step;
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
  if (ledger_.GetCommitStep() >= context_.GetFinalStep()) return NodeOutcome{Kind::kFinished};
  return std::nullopt;
}

bool Termination::HasLaggingNeighbor() const {
  return std::any_of(neighbor_commit_steps_.begin(), neighbor_commit_steps_.end(),
                     [&](const auto& entry) { return entry.second < ledger_.GetCommitStep(); });
}

void Termination::Advance(bool is_writing) {
  if (!pending_outcome_) {
    linger_start_time_ = context_.now;
    pending_outcome_ = DecideOutcome();
  }
  if (!pending_outcome_) return;
  const Duration linger = is_writing || HasLaggingNeighbor() ? kMaxLinger : kMinLinger;
  if (context_.now >= linger_start_time_ + linger) outcome_ = pending_outcome_;
}

}  // namespace farpipe
