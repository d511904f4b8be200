#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "protocol/context.h"
#include "protocol/membership/membership.h"

namespace farpipe {

// Opens sessions, with backoff. It keeps dialing the addresses that no reachable worker has, so the
// overlay becomes connected whenever the network is.
class Dialer {
 public:
  Dialer(Context& context, const Membership& membership);

  // Adds addresses to try besides those of known workers.
  void AddSeedAddresses(const std::vector<std::string>& addresses);
  const std::vector<std::string>& seed_addresses() const { return seed_addresses_; }
  // Dials `address` unless it is in backoff.
  void Dial(const std::string& address);
  // Dials `address` only if it was requested `delay` or more ago too.
  void DialAfterDelay(const std::string& address, Duration delay);
  void DialUnreachable();
  // DialUnreachable does nothing before `time`, which replaces that of an earlier call.
  void SuspendSearchUntil(Time time) { resume_time_ = time; }

  void OnConnected(const std::string& address);
  void OnConnectFailed(const std::string& address, const std::string& reason);
  // Returns why the last attempt failed, or an empty string.
  std::string GetFailure(const std::string& address) const;
  // Whether dials have kept failing, until recently, although the worker there is reachable.
  bool IsBlocked(const std::string& address) const;

 private:
  struct Attempt {
    Time next_time = Time::min();
    Duration backoff{};
    std::string failure;
    std::optional<Time> request_time;  // Of the first DialAfterDelay since the last session.
    // The first and the last of the latest failures during which the worker was reachable.
    std::optional<std::pair<Time, Time>> blocked_interval;
  };

  std::vector<std::string> ListUnreachableAddresses() const;

  Context& context_;
  const Membership& membership_;
  std::vector<std::string> seed_addresses_;
  std::map<std::string, Attempt> attempts_;
  std::vector<std::string> unreachable_addresses_;
  std::optional<uint64_t> listed_version_;  // Of the membership, for `unreachable_addresses_`.
  Time next_search_time_ = Time::min();
  Time resume_time_ = Time::min();
  uint64_t search_cursor_;
};

}  // namespace farpipe
