#include "worker/admission.h"

#include <algorithm>
#include <utility>

namespace farpipe {
namespace {

// Of two mismatched workers that dial each other, the one that started later must exit. It is the
// one whose very first attempt is refused, and it waits only for its other join addresses.
constexpr Duration kLaterWorkerTimeout = std::chrono::seconds(1);
constexpr Duration kEarlierWorkerTimeout = std::chrono::seconds(5);
constexpr Duration kAddressRetryInterval = std::chrono::milliseconds(200);
// The delay after an unanswered attempt doubles up to 8 s, and varies by half of that.
constexpr Duration kMinBackoff = std::chrono::milliseconds(500);
constexpr int kMaxBackoffExponent = 4;
// An attempt that fails later has timed out, possibly because its address is overloaded.
constexpr Duration kMaxAnswerDelay = std::chrono::seconds(1);

}  // namespace

Admission::Admission(const std::vector<std::string>& join_addresses, bool can_work_alone,
                     uint64_t random_seed, bool is_restart)
    : can_work_alone_(can_work_alone), is_restart_(is_restart), random_(random_seed) {
  for (const std::string& address : join_addresses) {
    attempts_by_address_[address].start_time =
        -kAddressRetryInterval - Duration(static_cast<uint32_t>(random_()));
  }
}

// A mismatch is retried without backoff, because its deadline decides which worker exits.
std::optional<std::string> Admission::SelectAddress(Time now) {
  std::optional<std::string> selected;
  Time oldest_time = now - kAddressRetryInterval;
  for (const auto& [address, attempts] : attempts_by_address_) {
    const bool is_due =
        now >= next_attempt_time_ || attempts.last_failure == ConnectFailure::kMismatch;
    if (!is_due || attempts.is_pending || attempts.start_time > oldest_time) continue;
    selected = address;
    oldest_time = attempts.start_time;
  }
  if (!selected) return std::nullopt;
  Attempts& attempts = attempts_by_address_.at(*selected);
  attempts.start_time = now;
  attempts.is_pending = true;
  const Duration backoff = kMinBackoff * (1 << std::min(unanswered_count_++, kMaxBackoffExponent));
  next_attempt_time_ = now + backoff / 2 + Duration(random_() % backoff.count());
  return selected;
}

void Admission::OnConnectFailed(const std::string& address, ConnectFailure failure,
                                const std::string& reason, Time now) {
  Attempts& attempts = attempts_by_address_.at(address);
  if (std::exchange(attempts.is_pending, false) && now < attempts.start_time + kMaxAnswerDelay) {
    --unanswered_count_;
    next_attempt_time_ = now;
  }
  if (failure == ConnectFailure::kSelf) {
    attempts_by_address_.erase(address);
    return;
  }
  if (attempts.last_failure != ConnectFailure::kMismatch) {
    attempts.mismatch_deadline =
        now + (attempts.last_failure ? kEarlierWorkerTimeout : kLaterWorkerTimeout);
  }
  attempts.last_failure = failure;
  attempts.reason = reason;
  attempts.has_answered |= failure == ConnectFailure::kDeclined;
  if (failure == ConnectFailure::kMismatch && now >= attempts.mismatch_deadline &&
      !ToleratesMismatches()) {
    throw Error("cannot join {}: {}", address, reason);
  }
}

void Admission::RetryDeclinedAddresses() {
  for (auto& [address, attempts] : attempts_by_address_) {
    if (!attempts.is_pending && attempts.last_failure == ConnectFailure::kDeclined) {
      attempts.start_time -= kAddressRetryInterval;
    }
  }
}

bool Admission::ToleratesMismatches() const {
  return is_restart_ && std::ranges::any_of(attempts_by_address_, [](const auto& entry) {
           return entry.second.last_failure != ConnectFailure::kMismatch;
         });
}

std::vector<std::string> Admission::ListUnaskedAddresses() const {
  std::vector<std::string> addresses;
  for (const auto& [address, attempts] : attempts_by_address_) {
    if (!attempts.last_failure) addresses.push_back(address);
  }
  return addresses;
}

std::vector<std::string> Admission::ListUnansweredAddresses() const {
  std::vector<std::string> addresses;
  for (const auto& [address, attempts] : attempts_by_address_) {
    if (!attempts.has_answered) addresses.push_back(address);
  }
  return addresses;
}

bool Admission::MayStartWithoutSession() const {
  return std::all_of(attempts_by_address_.begin(), attempts_by_address_.end(),
                     [this](const auto& entry) {
                       const std::optional<ConnectFailure>& failure = entry.second.last_failure;
                       return can_work_alone_ && failure &&
                              (failure != ConnectFailure::kMismatch || ToleratesMismatches());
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
