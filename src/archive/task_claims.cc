#include "archive/task_claims.h"

#include <algorithm>
#include <random>

namespace farpipe {
namespace {

constexpr int kRenewalCountPerTimeout = 5;

}  // namespace

std::string TaskClaims::GetClaimKey(const std::string& task) const {
  return GetArchiveKey(fmt::format("claims/{}/{}", task, owner_));
}

void TaskClaims::ObserveClaims() {
  listing_time_ = Clock::now();
  std::map<std::string, Observation> observations;
  for (const ObjectInfo& object : archive_.SelectObjects(GetArchiveKey("claims/"))) {
    const auto previous = observations_.find(object.key);
    const bool is_unchanged =
        previous != observations_.end() && previous->second.version == object.version;
    observations[object.key] =
        is_unchanged ? previous->second : Observation{object.version, listing_time_};
  }
  observations_ = std::move(observations);
}

bool TaskClaims::IsClaimedByOther(const std::string& task_prefix) const {
  const std::string prefix = GetArchiveKey("claims/" + task_prefix);
  return std::ranges::any_of(observations_, [&](const auto& entry) {
    return entry.first.starts_with(prefix) && !IsOwnClaim(entry.first) &&
           !HasTimedOut(entry.second);
  });
}

// A bucket's versions are digests of the content, so each renewal needs other content.
void TaskClaims::WriteClaim(const std::string& key) {
  renewal_times_[key] = Clock::now() + timeout_ / kRenewalCountPerTimeout;
  archive_.store().PutBytes(key, AsBytes(fmt::format("{:08x}\n", std::random_device()())));
}

bool TaskClaims::AcquireClaim(const std::string& task) {
  try {
    WriteClaim(GetClaimKey(task));
    archive_.ListObjects();
  } catch (const Error&) {
    DropClaim(task);
    throw;
  }
  ObserveClaims();
  if (!IsClaimedByOther(task + "/")) return true;
  ReleaseClaim(task);
  return false;
}

void TaskClaims::RenewClaims() {
  for (const auto& [key, renewal_time] : renewal_times_) {
    if (Clock::now() >= renewal_time) WriteClaim(key);
  }
}

void TaskClaims::ReleaseClaim(const std::string& task) try {
  DropClaim(task);
  archive_.store().DeleteObject(GetClaimKey(task));
  observations_.erase(GetClaimKey(task));
} catch (const Error&) {
  // DeleteVoidClaims tries again, and reports the cause.
}

void TaskClaims::DeleteVoidClaims() {
  for (const auto& [key, claim] : observations_) {
    if (IsOwnClaim(key) ? !renewal_times_.contains(key) : HasTimedOut(claim)) {
      archive_.store().DeleteObject(key);
    }
  }
}

}  // namespace farpipe
