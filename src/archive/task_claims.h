#pragma once

#include <chrono>
#include <map>
#include <set>
#include <string>

#include "archive/archive_reader.h"

namespace farpipe {

// Lets one of several workers do a task, without conditional writes: each stores a claim, lists the
// archive, and withdraws if it sees another's. Claims only save work, because every task may be
// done twice. An owner keeps rewriting its claims, and the others time that with their own clocks.
class TaskClaims {
 public:
  // `owner` is a worker's name. A claim that is unchanged for `timeout` is void.
  TaskClaims(ArchiveReader& archive, std::string owner, std::chrono::milliseconds timeout)
      : archive_(archive), owner_(std::move(owner)), timeout_(timeout) {}

  // Call after each listing.
  void ObserveClaims();
  // Whether another worker claims a task whose name starts with `task_prefix`.
  bool IsClaimedByOther(const std::string& task_prefix) const;
  bool HoldsClaim(const std::string& task) const {
    return renewal_times_.contains(GetClaimKey(task));
  }

  // Lists the archive again. The caller must then check that the task is still to be done.
  bool AcquireClaim(const std::string& task);
  // Call often while a task makes progress.
  void RenewClaims();
  // Sends no request: the next DeleteVoidClaims deletes the claim.
  void DropClaim(const std::string& task) { renewal_times_.erase(GetClaimKey(task)); }
  void ReleaseClaim(const std::string& task);
  // Also those that this owner has dropped, or that an earlier process of it has left.
  void DeleteVoidClaims();

 private:
  using Clock = std::chrono::steady_clock;

  struct Observation {
    std::string version;
    Clock::time_point change_time;
  };

  std::string GetClaimKey(const std::string& task) const;
  bool IsOwnClaim(const std::string& key) const { return key.ends_with("/" + owner_); }
  bool HasTimedOut(const Observation& claim) const {
    return listing_time_ >= claim.change_time + timeout_;
  }
  void WriteClaim(const std::string& key);

  ArchiveReader& archive_;
  const std::string owner_;
  const std::chrono::milliseconds timeout_;
  std::map<std::string, Observation> observations_;         // By key.
  std::map<std::string, Clock::time_point> renewal_times_;  // Of the claims that are held.
  Clock::time_point listing_time_;
};

}  // namespace farpipe
