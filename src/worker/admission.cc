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
// The least delay of a first start. When a whole cluster starts, an answer takes about this long.
constexpr Duration kMinFirstStartBackoff = std::chrono::seconds(2);
// An attempt of a first start that outlasts the timeout of a TCP connection is in the queue of a
// live worker. For this long no other begins, which would only lengthen another queue.
constexpr Duration kMaxQueueDelay = std::chrono::seconds(5);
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
  const bool is_queued =
      !is_restart_ && std::ranges::any_of(attempts_by_address_, [&](const auto& entry) {
        return entry.second.is_pending && now < entry.second.start_time + kMaxQueueDelay;
      });
  const bool keeps_address = now < first_address_end_time_ && !ListUnreachableAddresses().empty();
  std::optional<std::string> selected;
  Time oldest_time = now - kAddressRetryInterval;
  for (const auto& [address, attempts] : attempts_by_address_) {
    const bool is_due =
        !has_backoff_ || attempts.last_failure == ConnectFailure::kMismatch ||
        (now >= next_attempt_time_ && !is_queued && (!keeps_address || attempts.last_failure));
    if (!is_due || attempts.is_pending || attempts.start_time > oldest_time) continue;
    if (attempts.IsSelf() && now < attempts.start_time + kOwnAddressLifetime) continue;
    selected = address;
    oldest_time = attempts.start_time;
  }
  if (!selected) return std::nullopt;
  Attempts& attempts = attempts_by_address_.at(*selected);
  attempts.start_time = now;
  attempts.is_pending = true;
  const Duration backoff = kMinBackoff * (1 << std::min(unanswered_count_++, kMaxBackoffExponent));
  next_attempt_time_ =
      now + AddJitter(is_restart_ ? backoff : std::max(backoff, kMinFirstStartBackoff));
  return selected;
}

Duration Admission::AddJitter(Duration duration) {
  return duration / 2 + Duration(random_() % duration.count());
}

void Admission::RecordAnswer(const std::string& address) {
  const auto entry = attempts_by_address_.find(address);
  if (entry == attempts_by_address_.end()) return;
  Attempts& attempts = entry->second;
  attempts.has_answered = true;
  if (attempts.last_failure) return;
  attempts.last_failure = ConnectFailure::kDeclined;
  attempts.reason = "another worker has answered for it";
}

void Admission::ForgetAnswers() {
  for (auto& [address, attempts] : attempts_by_address_) {
    attempts.has_answered = attempts.IsSelf();
    attempts.is_obsolete = attempts.is_pending;
  }
}

void Admission::OnConnectFailed(const std::string& address, ConnectFailure failure,
                                const std::string& reason, Time now) {
  if (!attempts_by_address_.contains(address)) return;
  // The address may have been reused for another job. That proves nothing about this worker.
  if (failure == ConnectFailure::kOtherSecret) {
    failure = is_restart_ ? ConnectFailure::kUnreachable : ConnectFailure::kMismatch;
  }
  Attempts& attempts = attempts_by_address_.at(address);
  if (std::exchange(attempts.is_pending, false) && now < attempts.start_time + kMaxAnswerDelay) {
    unanswered_count_ = std::max(unanswered_count_ - 1, 0);  // It may have been reset meanwhile.
    next_attempt_time_ = now;
  }
  if (attempts.last_failure != ConnectFailure::kMismatch) {
    attempts.mismatch_deadline =
        now + (attempts.last_failure ? kEarlierWorkerTimeout : kLaterWorkerTimeout);
  }
  // The address has begun to lead to another worker.
  if (attempts.IsSelf()) attempts.has_answered = false;
  attempts.last_failure = failure;
  attempts.reason = reason;
  // A host name's earlier machines may have answered before ForgetAnswers.
  const bool is_obsolete = std::exchange(attempts.is_obsolete, false);
  attempts.has_answered |=
      failure == ConnectFailure::kSelf || (failure == ConnectFailure::kDeclined && !is_obsolete);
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
           return !entry.second.IsSelf() && entry.second.last_failure != ConnectFailure::kMismatch;
         });
}

std::vector<std::string> Admission::ListAddresses(
    FunctionRef<bool(const Attempts&)> is_selected) const {
  std::vector<std::string> addresses;
  for (const auto& [address, attempts] : attempts_by_address_) {
    if (is_selected(attempts)) addresses.push_back(address);
  }
  return addresses;
}

std::vector<std::string> Admission::ListUnaskedAddresses() const {
  return ListAddresses([](const Attempts& attempts) { return !attempts.last_failure; });
}

std::vector<std::string> Admission::ListUnansweredAddresses() const {
  return ListAddresses([](const Attempts& attempts) { return !attempts.has_answered; });
}

std::vector<std::string> Admission::ListUnreachableAddresses() const {
  return ListAddresses([](const Attempts& attempts) {
    return !attempts.has_answered && attempts.last_failure == ConnectFailure::kUnreachable;
  });
}

bool Admission::MayStartWithoutSession() const {
  return std::all_of(attempts_by_address_.begin(), attempts_by_address_.end(),
                     [this](const auto& entry) {
                       const std::optional<ConnectFailure>& failure = entry.second.last_failure;
                       return entry.second.IsSelf() ||
                              (can_work_alone_ && failure &&
                               (failure != ConnectFailure::kMismatch || ToleratesMismatches()));
                     });
}

std::string Admission::DescribeWait() const {
  std::string text = "a connection to another worker";
  for (const auto& [address, attempts] : attempts_by_address_) {
    if (attempts.last_failure && !attempts.IsSelf())
      text += fmt::format("; {}: {}", address, attempts.reason);
  }
  return text;
}

}  // namespace farpipe
