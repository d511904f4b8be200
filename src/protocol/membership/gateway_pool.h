#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "protocol/context.h"
#include "protocol/membership/membership.h"

namespace farpipe {

// The pairs of gateways that carry a large cluster's activations and gradients across its fast
// links. With many replicas, the pairs of workers that exchange them change from step to step, and
// a message on a new connection spends five round trips in TCP's slow start. The gateways'
// connections keep their windows, and send in the order of the deadlines. Each link has several
// pairs, because relaying all of it would take a whole core (journal/gateway-pool.md).
//
// Workers that agree on who is reachable select the same pairs, by rendezvous hashing. Slow workers
// are the last choice. The coordinator prefers other workers for shares, so most gateways become
// reserves and keep their connections.
class GatewayPool {
 public:
  GatewayPool(const Context& context, const Membership& membership)
      : context_(context), membership_(membership) {}

  // Returns the gateways in this site and in `site` for the messages that `producer`, a worker of
  // either, sends to the other. Returns none if they go directly.
  std::vector<WorkerName> ListPath(const std::string& site, const WorkerName& producer) const;
  // Of all sites.
  std::set<WorkerName> ListGateways() const;

 private:
  using WorkerList = std::vector<const WorkerInfo*>;
  struct Ends {
    std::vector<WorkerName> local;
    std::vector<WorkerName> remote;  // As many as `local`.
  };

  // Returns the reachable workers by site, or none unless a stage is large.
  std::map<std::string, WorkerList> GroupCandidates() const;
  // The same for both orders of the sites. 0 if the link needs no gateways.
  size_t CountPairs(const std::string& first_site, const std::string& second_site,
                    const std::map<std::string, WorkerList>& sites) const;
  // Returns the gateways in `site`, by the other end of their link.
  std::map<std::string, std::vector<WorkerName>> SelectGateways(
      const std::string& site, const std::map<std::string, WorkerList>& sites) const;
  void UpdateLinks() const;

  const Context& context_;
  const Membership& membership_;
  // A cache, by the other site.
  mutable std::map<std::string, Ends> links_;
  mutable std::optional<uint64_t> membership_version_;
};

// Updates whether the objects that one worker requests from another may pass a GatewayPool. Sums
// and states do not, because they would overload it. `key_of` projects `requests` to their keys.
template <typename Requests, typename Projection>
void UpdatePoolUse(const Requests& requests, Projection key_of, bool& uses_pool) {
  const auto is_large = [](const ObjectKey& key) {
    return key.kind == ObjectKind::kSum || key.kind == ObjectKind::kDirection ||
           key.kind == ObjectKind::kState;
  };
  if (!requests.empty()) uses_pool = std::ranges::none_of(requests, is_large, key_of);
}

}  // namespace farpipe
