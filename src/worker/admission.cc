#include "worker/admission.h"

#include <algorithm>

namespace farpipe {
namespace {

// Of two mismatched workers that dial each other, the one that started later must exit. It is the
// one whose very first attempt is refused, and it waits only for its other join addresses.
constexpr Duration kLaterWorkerTimeout = std::chrono::seconds(1);
constexpr Duration kEarlierWorkerTimeout = std::chrono::seconds(5);

}  // namespace

Admission::Admission(const std::vector<std::string>& join_addresses, bool can_work_alone)
    : can_work_alone_(can_work_alone) {
  for (const std::string& address : join_addresses) attempts_by_address_.try_emplace(address);
}

void Admission::OnConnectFailed(const std::string& address, ConnectFailure failure,
                                const std::string& reason, Time now) {
  if (failure == ConnectFailure::kSelf) {
    attempts_by_address_.erase(address);
    return;
  }
  Attempts& attempts = attempts_by_address_.at(address);
  if (attempts.last_failure != ConnectFailure::kMismatch) {
    attempts.mismatch_deadline =
        now + (attempts.last_failure ? kEarlierWorkerTimeout : kLaterWorkerTimeout);
  }
  attempts.last_failure = failure;
  attempts.reason = reason;
  if (failure == ConnectFailure::kMismatch && now >= attempts.mismatch_deadline) {
    throw Error("cannot join {}: {}", address, reason);
  }
}

bool Admission::MayStartWithoutSession() const {
  return std::all_of(
      attempts_by_address_.begin(), attempts_by_address_.end(), [this](const auto& entry) {
        return can_work_alone_ && entry.second.last_failure == ConnectFailure::kUnreachable;
      });
}

std::string Admission::DescribeWait() const {
  std::string text = "a connection to another worker";
  for (const auto& [address, attempts] : attempts_by_address_) {
    if (attempts.last_failure) text += fmt::format("; {}: {}", address, attempts.reason);
  }
  return text;
}

}  // namespace farpipe
