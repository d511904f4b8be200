#include "protocol/durability/site_tracker.h"

#include <algorithm>

#include "base/random.h"
#include "protocol/durability/mirror_rule.h"

namespace farpipe {
namespace {

// A run ends in one site only after the others have been away for this long. It outlasts a restart
// of their workers, a short outage with the dialer's backoff, and a dial that times out.
constexpr Duration kSiteReturnTimeout = seconds(15);
// After a start, an address that refuses connections is tried for this long.
constexpr Duration kMinDialDuration = seconds(5);

}  // namespace

bool SiteTracker::HasUnavailableWorker() const {
  const auto is_silent = [](const WorkerInfo* worker) {
    return !worker->ready || !worker->disk_error.empty();
  };
  return std::ranges::any_of(overlay_.membership().ListReachable(), is_silent) ||
         !roster_.ListAbsentWorkers().empty();
}

std::set<std::string> SiteTracker::ListAbsentSites() const {
  std::set<std::string> sites;
  std::ranges::set_difference(known_sites_, reachable_sites_, std::inserter(sites, sites.end()));
  return sites;
}

bool SiteTracker::HasUntriedAddress() const {
  if (!disk_.IsReady()) return true;  // It holds the addresses of earlier neighbours.
  const Duration elapsed = context_.now - ready_time_;
  return elapsed < kSiteReturnTimeout &&
         std::ranges::any_of(overlay_.dialer().seed_addresses(), [&](const std::string& address) {
           // An address in `--join` may be another name of a reachable worker, and never fail.
           const bool is_pending = overlay_.dialer().GetFailure(address).empty() &&
                                   !ContainsValue(context_.options.join_addresses, address);
           return (elapsed < kMinDialDuration || is_pending) &&
                  std::ranges::none_of(
                      overlay_.membership().ListReachable(),
                      [&](const auto* worker) { return worker->address == address; });
         });
}

void SiteTracker::ObserveMembers() {
  const Membership& membership = overlay_.membership();
  if (!disk_.IsReady()) ready_time_ = context_.now;
  // This comes first, because a paused worker finds its sessions closed when it continues.
  if (ReachesOtherSite()) context_.other_site_contact_time = context_.now;
  if (std::exchange(membership_version_, membership.GetVersion()) != membership.GetVersion()) {
    reachable_sites_ = ListSites(membership.ListReachable());
    AddSites(reachable_sites_);
    AddSites(ListSites(membership.ListUnreachable()));
    context_.members_checksum = 0;
    for (const WorkerInfo* worker : membership.ListReachable()) {
      context_.members_checksum +=
          RandomStream{worker->incarnation, worker->evidence_version}.GetBits(
              (worker->disk_error.empty() ? 0 : 1) + (worker->ready ? 0 : 2));
    }
  }
  if (std::exchange(mirror_checksum_, context_.GetMirrorChecksum()) !=
      context_.GetMirrorChecksum()) {
    context_.mirror_change_time = context_.now;
  }
  context_.expects_other_site =
      context_.now < context_.other_site_contact_time + kSiteReturnTimeout ||
      (ledger_.GetCommittedStep() >= context_.retention.final_step && HasUntriedAddress());
  // Later, workers are absent because they have finished.
  if (ledger_.GetCommittedStep() >= context_.retention.final_step && !context_.is_finished) {
    context_.has_unavailable_worker = HasUnavailableWorker();
  }
}

}  // namespace farpipe
