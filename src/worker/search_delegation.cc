#include "worker/search_delegation.h"

#include <algorithm>
#include <utility>

namespace farpipe {
namespace {

// Applies to a delegate that declines at once. One that has not started delays its answer instead.
constexpr Duration kDelegateRetryInterval = std::chrono::seconds(1);
// The mean pause between two attempts at the join addresses of a worker that has a delegate.
constexpr Duration kOwnAttemptInterval = std::chrono::seconds(20);
// A firewall may admit connections only to the join addresses.
constexpr int kMaxFailedReferralCount = 2;

}  // namespace

SearchDelegation::SearchDelegation(const std::vector<std::string>& join_addresses,
                                   uint64_t random_seed)
    : join_addresses_(join_addresses.begin(), join_addresses.end()), random_(random_seed) {}

void SearchDelegation::SetOwnAddress(std::string address) {
  is_join_address_ |= join_addresses_.contains(address);
  own_address_ = std::move(address);
}

void SearchDelegation::RecordJoiner(const Hello& hello) {
  const JoinState& peer = hello.join_state;
  is_join_address_ |= !peer.is_referred;
  if (IsCrowded() || !joiner_names_.insert(hello.name).second) return;
  // Its own --join list may omit it, but it answers for that address too.
  if (peer.join_addresses.contains(own_address_)) join_addresses_.insert(own_address_);
  if (!peer.address.empty() && !peer.must_adopt_run && !join_addresses_.contains(peer.address) &&
      peer.join_addresses == join_addresses_) {
    referral_addresses_.push_back(peer.address);
  }
}

bool SearchDelegation::OnAnswer(const JoinState& peer, bool may_follow_referral) {
  if (is_join_address_ || !std::ranges::includes(peer.join_addresses, join_addresses_)) {
    return false;
  }
  const std::vector<std::string>& referrals = peer.referral_addresses;
  is_referral_target_ |= !peer.is_crowded || std::ranges::count(referrals, own_address_) > 0;
  answer_ = {.is_crowded = peer.is_crowded, .unreachable_addresses = peer.unreachable_addresses};
  if (!may_follow_referral || referrals.empty() || is_referral_target_ ||
      failed_referral_count_ >= kMaxFailedReferralCount || (delegate_ && delegate_->has_answered)) {
    return false;
  }
  answer_->referral_address = referrals[random_() % referrals.size()];
  return true;
}

void SearchDelegation::OnConnectFailed(const std::string& address, ConnectFailure failure,
                                       Time now) {
  std::optional<Answer> answer = std::exchange(answer_, std::nullopt);
  if (delegate_ && delegate_->address != address) return;
  if (!answer || failure != ConnectFailure::kDeclined) {
    failed_referral_count_ += delegate_ && delegate_->is_referral ? 1 : 0;
    delegate_.reset();
    return;
  }
  if (!delegate_) {
    if (!answer->is_crowded) return;
    delegate_ = {.address = address, .next_attempt_time = now};
    PostponeOwnAttempt(now);
  }
  if (answer->referral_address) {
    delegate_ = {*answer->referral_address, /*is_referral=*/true};
  }
  if (!delegate_->has_answered) delegate_->next_attempt_time = now;
  delegate_->has_answered = !answer->referral_address;
  delegate_->is_pending = false;
  delegate_->unreachable_addresses = std::move(answer->unreachable_addresses);
}

std::optional<std::string> SearchDelegation::SelectDelegate(Time now) {
  if (delegate_->is_pending || now < delegate_->next_attempt_time) return std::nullopt;
  delegate_->is_pending = true;
  delegate_->next_attempt_time = now + kDelegateRetryInterval;
  return delegate_->address;
}

void SearchDelegation::PostponeOwnAttempt(Time now) {
  own_attempt_time_ =
      now + kOwnAttemptInterval / 2 + Duration(random_() % kOwnAttemptInterval.count());
}

bool SearchDelegation::TakeOwnAttempt(Time now) {
  if (now < own_attempt_time_) return false;
  PostponeOwnAttempt(now);
  return true;
}

void SearchDelegation::FillJoinState(JoinState& state) const {
  state.join_addresses = join_addresses_;
  state.address = own_address_;
  state.is_crowded = IsCrowded();
  if (IsCrowded()) state.referral_addresses = referral_addresses_;
  state.is_referred = IsReferred();
  state.awaits_start = IsDelegating() && delegate_->has_answered;
}

}  // namespace farpipe
