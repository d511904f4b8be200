#include "protocol/membership/join_referrals.h"

#include "base/random.h"

namespace farpipe {
namespace {

// A joiner follows referrals for this long after its first session opens. Each takes about four
// round trips.
constexpr Duration kJoinTimeout = seconds(3);

}  // namespace

// Any other session of a new worker is one of the ring, or carries data.
bool JoinReferrals::IsJoiningThrough(const WorkerName& peer) const {
  const WorkerInfo* record = membership_.FindReachable(peer);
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

void JoinReferrals::OnConnectFailed(const std::string& address) {
  const auto has_failed = [&](const auto& target) { return target.second == address; };
  if (std::erase_if(referral_targets_, has_failed) > 0) dialer_.SuspendSearchUntil(context_.now);
}

// Many requests can arrive before the first joiner's record does.
std::optional<Referral> JoinReferrals::CreateReferral(const WorkerName& joiner) {
  std::vector<std::pair<const WorkerName*, const std::string*>> members;
  for (const auto& [name, address] : joiner_addresses_) members.emplace_back(&name, &address);
  for (const WorkerInfo* member : membership_.ListReachable()) {
    if (member->name != joiner && member->name != context_.GetName()) {
      members.emplace_back(&member->name, &member->address);
    }
  }
  if (members.empty()) return std::nullopt;
  const uint64_t bits = RandomStream{context_.options.incarnation}.GetBits(++referral_count_);
  const auto [name, address] = members[bits % members.size()];
  return Referral{*name, *address};
}

void JoinReferrals::FollowReferral(const WorkerName& peer, const Referral& referral) {
  context_.host.Disconnect(peer);
  referrers_.insert(peer);
  referral_targets_.erase(peer);
  // A worker that has joined the same partition through another member needs no further session.
  if (membership_.FindReachable(peer) != nullptr) return;
  if (!referrers_.contains(referral.member) &&
      membership_.FindReachable(referral.member) == nullptr) {
    referral_targets_[referral.member] = referral.address;
    dialer_.Dial(referral.address);
  }
  // The search dials `peer` again, which is the only way to join it once no target is left.
  dialer_.SuspendSearchUntil(referral_targets_.empty() ? context_.now
                                                       : join_deadline_.value_or(context_.now));
}

bool JoinReferrals::FilterMessage(const WorkerName& peer, const Message& message) {
  if (const auto* referral = std::get_if<Referral>(&message)) FollowReferral(peer, *referral);
  const auto* request = std::get_if<JoinRequest>(&message);
  if (pending_peers_.erase(peer) > 0) {
    if (const auto referral = request != nullptr ? CreateReferral(peer) : std::nullopt) {
      router_.Send(peer, *referral);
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
