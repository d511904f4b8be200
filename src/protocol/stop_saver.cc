#include "protocol/stop_saver.h"

namespace farpipe {
namespace {

// The wait covers the steps in flight, and then writing and copying their states.
constexpr int kMaxWaitSteps = kMaxUncommittedSteps + 2;
constexpr Duration kMaxSaveDuration = std::chrono::minutes(2);

}  // namespace

void StopSaver::RequestStop() {
  const StopRequest request{ledger_.GetAgreedStep(), context_.GetName(),
                            context_.options.incarnation};
  is_forced_ = !requests_.emplace(request.requester, request).second;
}

bool StopSaver::IsValid(const StopRequest& request) const {
  if (request.requester == context_.GetName()) {
    return request.incarnation == context_.options.incarnation;
  }
  const WorkerInfo* requester = overlay_.membership().FindReachable(request.requester);
  return requester != nullptr && requester->incarnation == request.incarnation;
}

void StopSaver::OnRequest(const StopRequest& request) {
  if (!IsValid(request)) return;
  StopRequest& known = requests_.emplace(request.requester, request).first->second;
  known.step = std::max(known.step, request.step);
  known.step_duration_ms = std::max(known.step_duration_ms, request.step_duration_ms);
}

bool StopSaver::HasAllStages() const {
  for (Stage stage; stage < Stage(context_.GetStageCount()); ++stage) {
    if (overlay_.membership().FindLeader(stage) == nullptr) return false;
  }
  return true;
}

bool StopSaver::IsLogUnread() const {
  const bool is_stalled = !HasAllStages();
  return std::ranges::any_of(overlay_.membership().ListReachable(), [&](const WorkerInfo* worker) {
    return !worker->ready && (is_stalled || worker->name == context_.GetName());
  });
}

// The first interval starts with the node, so that the first step has a duration too.
void StopSaver::MeasureSteps() {
  if (!agreement_time_) agreement_time_ = context_.now;
  if (std::exchange(agreed_step_, ledger_.GetAgreedStep()) == ledger_.GetAgreedStep()) return;
  step_durations_.push_back(context_.now - std::exchange(*agreement_time_, context_.now));
  if (step_durations_.size() > kMaxWaitSteps) step_durations_.pop_front();
}

bool StopSaver::UpdateOwnRequest(StopRequest& request) {
  if (!request_time_) request_time_ = context_.now;
  const bool is_starting = IsLogUnread();
  if (!has_final_step_) request.step = ledger_.GetAgreedStep();
  has_final_step_ |= !is_starting && !ledger_.IsFetching();
  const Duration timeout =
      kMaxWaitSteps * milliseconds(request.step_duration_ms) + kMaxSaveDuration;
  return (has_final_step_ && ledger_.GetCommittedStep() >= request.step) || is_forced_ ||
         context_.now >= *request_time_ + timeout || (!is_starting && !HasAllStages());
}

bool StopSaver::SaveBeforeStop() {
  MeasureSteps();
  std::erase_if(requests_, [this](const auto& entry) { return !IsValid(entry.second); });
  StopRequest* own_request = FindOrNull(requests_, context_.GetName());
  if (own_request != nullptr && UpdateOwnRequest(*own_request)) return true;
  std::optional<Step>& stop_step = context_.retention.stop_step;
  stop_step.reset();
  const bool is_send_due = context_.now >= next_send_time_;
  for (auto& [requester, request] : requests_) {
    if (!stop_step || request.step < *stop_step) stop_step = request.step + 1;
    for (const Duration duration : step_durations_) {
      request.step_duration_ms =
          std::max(request.step_duration_ms, static_cast<uint32_t>(duration / milliseconds(1)));
    }
    if (!is_send_due) continue;
    next_send_time_ = context_.now + kRefreshInterval;
    for (const WorkerName& peer : overlay_.ListNeighbors()) overlay_.Send(peer, request);
  }
  return false;
}

}  // namespace farpipe
