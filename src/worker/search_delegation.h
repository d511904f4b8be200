#pragma once

#include <optional>
#include <random>
#include <set>
#include <string>
#include <vector>

#include "transport/transport.h"

namespace farpipe {

// See JoinState::is_crowded.
inline constexpr size_t kMinCrowdedJoinerCount = 12;

// Spares the join addresses when many empty workers start at once, because a machine completes only
// about a hundred handshakes per second (journal/bug-A405-slow-start.md). A crowded worker refers
// each further joiner to one of its first ones, so the joiners form a tree. Each leaves the search
// for a stored run to its parent, the delegate, which answers as soon as it runs. Does no I/O.
class SearchDelegation {
 public:
  SearchDelegation(const std::vector<std::string>& join_addresses, uint64_t random_seed);

  void SetOwnAddress(std::string address);

  // The sender of `hello` has dialled this worker.
  void RecordJoiner(const Hello& hello);
  // This worker has dialled `peer`, and could leave the search to it. Without `may_follow_referral`
  // it stays with that worker. Returns whether it needs no session there, because it is referred.
  bool OnAnswer(const JoinState& peer, bool may_follow_referral);
  // Ends the attempt of the last OnAnswer, or one without it.
  void OnConnectFailed(const std::string& address, ConnectFailure failure, Time now);

  // Whether the worker dials its delegate instead of its join addresses.
  bool IsDelegating() const { return delegate_.has_value() && !is_join_address_; }
  // Whether another worker than a join address has been named as the delegate.
  bool IsReferred() const { return IsDelegating() && delegate_->is_referral; }
  // Whether the worker is known to be in a --join list, so that others depend on its own search.
  bool is_join_address() const { return is_join_address_; }
  // See JoinState.
  const std::set<std::string>& join_addresses() const { return join_addresses_; }
  bool IsCrowded() const { return joiner_names_.size() >= kMinCrowdedJoinerCount; }
  // These three require IsDelegating. The first returns the delegate if it is to be dialled now.
  std::optional<std::string> SelectDelegate(Time now);
  // Whether to dial a join address now, because the delegate may be unable to reach it.
  bool TakeOwnAttempt(Time now);
  const std::vector<std::string>& ListUnreachableAddresses() const {
    return delegate_->unreachable_addresses;
  }

  void FillJoinState(JoinState& state) const;

 private:
  struct Delegate {
    std::string address;
    bool is_referral = false;
    bool has_answered = false;
    bool is_pending = false;
    Time next_attempt_time{};
    std::vector<std::string> unreachable_addresses;  // By its last hello.
  };
  struct Answer {
    bool is_crowded = false;
    std::optional<std::string> referral_address;
    std::vector<std::string> unreachable_addresses;
  };

  void PostponeOwnAttempt(Time now);

  std::set<std::string> join_addresses_;
  std::mt19937_64 random_;
  std::string own_address_;
  bool is_join_address_ = false;
  std::set<WorkerName> joiner_names_;            // Of the first workers that have dialled this one.
  std::vector<std::string> referral_addresses_;  // Of those that can stand in for this one.
  // Others may be referred to this worker, so a referral of its own could close a cycle.
  bool is_referral_target_ = false;
  int failed_referral_count_ = 0;
  std::optional<Answer> answer_;  // From OnAnswer to the end of that attempt.
  std::optional<Delegate> delegate_;
  Time own_attempt_time_{};
};

}  // namespace farpipe
