#include "protocol/network/join_referrals.h"

#include "base/random.h"

namespace farpipe {
namespace {

// A joiner follows referrals for this long after its first session opens. Each takes about four
// round trips.
constexpr Duration kJoinTimeout = seconds(3);

}  // namespace

// Any other session of a new worker is one of the ring, or carries data.
bool JoinReferrals::IsJoiningThrough(const WorkerName& peer) const {
  const Presence* record = membership_.FindReachable(peer);
  return context_.now < *join_deadline_ && !referrers_.contains(peer) &&
         (record == nullptr || ContainsValue(context_.options.join_addresses, record->address));
}

bool JoinReferrals::IsFull() const {
  return router_.sessions().size() - pending_peers_.size() - referred_peers_.size() >
         context_.options.thresholds.max_small_cluster_workers;
}

// A joiner's request is the first message of its session, so any other message admits the peer.
// Every worker sends its gossip at once.
void JoinReferrals::OnSessionOpened(const WorkerName& peer) {
  if (!join_deadline_) join_deadline_ = context_.now + kJoinTimeout;
  if (IsJoiningThrough(peer)) router_.Send(peer, JoinRequest{context_.options.address});
  if (IsFull() && !ContainsValue(link_state_.ring().neighbors, peer)) {
    pending_peers_.insert(peer);
  } else {
    link_state_.AddNeighbor(peer);
  }
}

void JoinReferrals::OnSessionClosed(const WorkerName& peer) {
  pending_peers_.erase(peer);
  referred_peers_.erase(peer);
  joiner_addresses_.erase(peer);
  link_state_.RemoveNeighbor(peer);
}

// Many requests can arrive before the first joiner's record does.
const std::string* JoinReferrals::SelectMemberAddress(const WorkerName& joiner) {
  std::vector<const std::string*> addresses;
  for (const auto& entry : joiner_addresses_) addresses.push_back(&entry.second);
  for (const Presence* member : membership_.ListReachable()) {
    if (member->name != joiner && member->name != context_.GetName()) {
      addresses.push_back(&member->address);
    }
  }
  const uint64_t bits = RandomStream{context_.options.incarnation}.GetBits(++referral_count_);
  return addresses.empty() ? nullptr : addresses[bits % addresses.size()];
}

// A worker that has joined the same partition through another member needs no further session.
void JoinReferrals::FollowReferral(const WorkerName& peer, const Referral& referral) {
  context_.host.Disconnect(peer);
  referrers_.insert(peer);
  if (join_deadline_) dialer_.PostponeSearch(*join_deadline_);
  if (membership_.FindReachable(peer) == nullptr) dialer_.Dial(referral.address);
}

bool JoinReferrals::FilterMessage(const WorkerName& peer, const Message& message) {
  if (const auto* referral = std::get_if<Referral>(&message)) FollowReferral(peer, *referral);
  const auto* request = std::get_if<JoinRequest>(&message);
  if (pending_peers_.erase(peer) > 0) {
    if (const std::string* address = request != nullptr ? SelectMemberAddress(peer) : nullptr) {
      router_.Send(peer, Referral{*address});
      referred_peers_.insert(peer);
    } else {
      link_state_.AddNeighbor(peer);
    }
  }
  if (referred_peers_.contains(peer)) return false;
  if (request != nullptr && router_.sessions().contains(peer)) {
    joiner_addresses_[peer] = request->address;
  }
  return !HoldsAnyOf<JoinRequest, Referral>(message);
}

}  // namespace farpipe
