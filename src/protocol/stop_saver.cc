#include "protocol/stop_saver.h"

namespace farpipe {
namespace {

// The wait covers the steps in flight, and then writing and copying their states.
constexpr int kMaxWaitSteps = kMaxUncommittedSteps + 2;
constexpr Duration kMaxSaveDuration = std::chrono::minutes(2);

}  // namespace

void StopSaver::RequestStop() {
  is_forced_ = std::exchange(was_requested_locally_, true);
  OnRequest({ledger_.GetAgreedStep()});
}

void StopSaver::OnRequest(const StopRequest& request) {
  if (!request_) request_ = request;
}

bool StopSaver::HasAllStages() const {
  for (Stage stage; stage < Stage(context_.GetStageCount()); ++stage) {
    if (overlay_.membership().FindLeader(stage) == nullptr) return false;
  }
  return true;
}

bool StopSaver::SaveBeforeStop() {
  if (std::exchange(agreed_step_, ledger_.GetAgreedStep()) != ledger_.GetAgreedStep()) {
    step_duration_ = context_.now - agreement_time_.value_or(context_.now);
    agreement_time_ = context_.now;
  }
  if (!request_) return false;
  if (!deadline_) deadline_ = context_.now + kMaxWaitSteps * step_duration_ + kMaxSaveDuration;
  if (ledger_.GetCommittedStep() >= request_->step || is_forced_ || context_.now >= *deadline_ ||
      (was_requested_locally_ && !HasAllStages())) {
    return true;
  }
  context_.retention.stop_step = request_->step + 1;
  if (context_.now < next_send_time_) return false;
  next_send_time_ = context_.now + kRefreshInterval;
  for (const WorkerName& peer : overlay_.ListNeighbors()) overlay_.Send(peer, *request_);
  return false;
}

}  // namespace farpipe
