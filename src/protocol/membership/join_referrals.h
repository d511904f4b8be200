#pragma once

#include <map>
#include <optional>
#include <set>

#include "protocol/membership/link_state.h"

namespace farpipe {

// Bounds the sessions of a worker that many others name in --join. Once it has enough
// sessions, it refers each further joiner to a random member, and sends it no records.
//
// A joiner may be unable to connect to any other member. It therefore accepts referrals only for a
// limited time, and only one from each worker; a second dial is admitted.
class JoinReferrals {
 public:
  JoinReferrals(Context& context, const Membership& membership, Dialer& dialer, Router& router,
                LinkState& link_state)
      : context_(context),
        membership_(membership),
        dialer_(dialer),
        router_(router),
        link_state_(link_state) {}

  void OnSessionOpened(const WorkerName& peer);
  void OnSessionClosed(const WorkerName& peer);
  void OnConnectFailed(const std::string& address);
  // Sees every message before anything else does. Returns whether the message is to be processed.
  bool FilterMessage(const WorkerName& peer, const Message& message);

 private:
  bool IsJoiningThrough(const WorkerName& peer) const;
  bool IsFull() const;
  // Returns nothing if no other member is known.
  std::optional<Referral> CreateReferral(const WorkerName& joiner);
  void FollowReferral(const WorkerName& peer, const Referral& referral);

  Context& context_;
  const Membership& membership_;
  Dialer& dialer_;
  Router& router_;
  LinkState& link_state_;
  std::set<WorkerName> pending_peers_;   // Those whose first message has not arrived.
  std::set<WorkerName> referred_peers_;  // Until they close the session.
  std::map<WorkerName, std::string> joiner_addresses_;  // Of the admitted, connected joiners.
  uint64_t referral_count_ = 0;
  std::set<WorkerName> referrers_;  // The workers that have referred this one.
  // The addresses of the members that they named, unless in `referrers_` or found to be down.
  std::map<WorkerName, std::string> referral_targets_;
  std::optional<Time> join_deadline_;  // Until then, this worker accepts referrals.
};

}  // namespace farpipe
