#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "protocol/messages/membership.h"

namespace farpipe {

// Other workers become gateways only if their site has too few of these.
bool IsFastGateway(const WorkerInfo& worker);

// For each link of one site, the two workers whose session carries all objects while the link is
// slow. Workers that agree on who is reachable select the same ones, by rendezvous hashing: a
// site's links have different gateways, and each keeps its own while other workers come and go. A
// slow worker is the last choice.
class Gateways {
 public:
  Gateways() = default;
  Gateways(const WorkerInfo& own_record, const std::vector<const WorkerInfo*>& reachable);

  // Returns the local and the remote gateway of the link to `site`; none if there is no such link.
  std::vector<WorkerName> ListPath(const std::string& site) const;
  // The workers across links to which this one keeps a session: the first two candidates at each
  // end are all connected, so that a failover needs no handshake.
  const std::set<WorkerName>& peers() const { return peers_; }

 private:
  std::map<std::string, std::vector<WorkerName>> paths_;
  std::set<WorkerName> peers_;
};

}  // namespace farpipe
