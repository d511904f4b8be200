#include "protocol/membership/dialer.h"

#include <algorithm>
#include <set>

#include "base/random.h"

namespace farpipe {
namespace {

constexpr Duration kMinBackoff = milliseconds(100);
constexpr Duration kMaxBackoff = seconds(2);
constexpr Duration kSearchInterval = milliseconds(200);
// Limits the sessions that a worker opens when two large partitions merge.
constexpr int kMaxDialsPerSearch = 3;
// In a larger partition, the workers search less often, so that together they dial no more.
constexpr int64_t kMaxSearcherCount = 32;
// A worker that has crashed stays reachable for a moment.
constexpr Duration kMinBlockedDuration = seconds(2);
constexpr Duration kBlockedLifetime = seconds(30);  // Longer than a dial that times out.

}  // namespace

Dialer::Dialer(Context& context, const Membership& membership)
    : context_(context), membership_(membership), search_cursor_(context.options.incarnation) {
  AddSeedAddresses(context.options.join_addresses);
}

void Dialer::AddSeedAddresses(const std::vector<std::string>& addresses) {
  for (const std::string& address : addresses) {
    if (!ContainsValue(seed_addresses_, address)) seed_addresses_.push_back(address);
  }
  listed_version_.reset();
}

void Dialer::Dial(const std::string& address) {
  Attempt& attempt = attempts_[address];
  if (context_.now < attempt.next_time) return;
  attempt.backoff = std::clamp(2 * attempt.backoff, kMinBackoff, kMaxBackoff);
  attempt.next_time = context_.now + attempt.backoff;
  context_.host.Connect(address);
}

void Dialer::DialAfterDelay(const std::string& address, Duration delay) {
  std::optional<Time>& request_time = attempts_[address].request_time;
  if (!request_time) request_time = context_.now;
  if (context_.now >= *request_time + delay) Dial(address);
}

std::vector<std::string> Dialer::ListUnreachableAddresses() const {
  std::set<std::string> addresses(seed_addresses_.begin(), seed_addresses_.end());
  for (const WorkerInfo* record : membership_.ListUnreachable()) addresses.insert(record->address);
  for (const WorkerInfo* record : membership_.ListReachable()) addresses.erase(record->address);
  return {addresses.begin(), addresses.end()};
}

void Dialer::DialUnreachable() {
  if (context_.now < std::max(next_search_time_, resume_time_)) return;
  next_search_time_ =
      context_.now + kSearchInterval *
                         std::max(std::ssize(membership_.ListReachable()), kMaxSearcherCount) /
                         kMaxSearcherCount;
  if (std::exchange(listed_version_, membership_.GetVersion()) != membership_.GetVersion()) {
    unreachable_addresses_ = ListUnreachableAddresses();
  }
  const std::vector<std::string>& addresses = unreachable_addresses_;
  for (size_t count = 0; count < std::min<size_t>(kMaxDialsPerSearch, addresses.size()); ++count) {
    const std::string& address = addresses[search_cursor_++ % addresses.size()];
    // A lost worker that returns, or has a slow network, must not be dialled by a whole cluster.
    const uint64_t bits = RandomStream{context_.options.incarnation}.GetBits(search_cursor_);
    if (bits % membership_.ListReachable().size() < kMaxSearcherCount * addresses.size() ||
        ContainsValue(seed_addresses_, address)) {
      Dial(address);
    }
  }
  std::erase_if(attempts_, [&](const auto& entry) {
    const Attempt& attempt = entry.second;
    return context_.now > std::max(attempt.next_time, attempt.request_time.value_or(Time::min())) +
                              std::chrono::minutes(1);
  });
}

void Dialer::OnConnected(const std::string& address) {
  if (Attempt* attempt = FindOrNull(attempts_, address)) *attempt = {attempt->next_time};
}

void Dialer::OnConnectFailed(const std::string& address, const std::string& reason) {
  Attempt* attempt = FindOrNull(attempts_, address);
  if (attempt == nullptr) return;
  attempt->failure = reason;
  auto& interval = attempt->blocked_interval;
  if (std::ranges::none_of(membership_.ListReachable(),
                           [&](const auto* record) { return record->address == address; })) {
    interval.reset();
  } else {
    const bool continues = interval && context_.now < interval->second + kBlockedLifetime;
    interval = {continues ? interval->first : context_.now, context_.now};
  }
}

bool Dialer::IsBlocked(const std::string& address) const {
  const Attempt* attempt = FindOrNull(attempts_, address);
  if (attempt == nullptr || !attempt->blocked_interval) return false;
  const auto [first_time, last_time] = *attempt->blocked_interval;
  return last_time - first_time >= kMinBlockedDuration &&
         context_.now < last_time + kBlockedLifetime;
}

std::string Dialer::GetFailure(const std::string& address) const {
  const Attempt* attempt = FindOrNull(attempts_, address);
  return attempt != nullptr ? attempt->failure : "";
}

}  // namespace farpipe
