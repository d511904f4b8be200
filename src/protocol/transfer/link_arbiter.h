#pragma once

#include <map>
#include <string>

#include "protocol/membership/overlay.h"
#include "protocol/transfer/link_rate.h"

namespace farpipe {

// Shares each link from this site among the workers that ask this one: it grants chunks at the
// link's rate, to the transfers with the earliest deadlines. It holds only soft state, and serves
// whoever asks, so a disagreement about who is the arbiter only costs order.
class LinkArbiter {
 public:
  LinkArbiter(Context& context, Overlay& overlay) : context_(context), overlay_(overlay) {}

  void OnDemand(const Packet& packet, LinkDemand demand);
  // Call at GetNextGrantTime.
  void Advance();
  Time GetNextGrantTime() const;

 private:
  struct Client {
    uint64_t incarnation = 0;
    LinkDemand demand;
    Time demand_time{};
    uint64_t granted_bytes = 0;  // Cumulative, and at least `demand.spent_bytes`.
    uint64_t grant_index = 0;    // Of its last grant.
    bool needs_message = false;

    uint64_t GetUnspentBytes() const { return granted_bytes - demand.spent_bytes; }
    // Returns the part of its most urgent transfer that no grant covers yet, or one of size 0.
    PendingTransfer FindUngranted() const;
  };
  struct Link {
    explicit Link(const ScaleThresholds& thresholds) : rate(thresholds) {}

    LinkRate rate;
    // By worker and LinkQueue::background.
    std::map<std::pair<WorkerName, bool>, Client> clients;
    // Positive if states have had less than their share while both classes were waiting.
    int64_t background_deficit_bytes = 0;
    Time next_grant_time = Time::max();
  };

  static Client* SelectClient(Link& link, bool background);
  // Returns the time at which the next chunk is due.
  Time GrantChunks(Link& link);
  void ServeLink(Link& link);

  Context& context_;
  Overlay& overlay_;
  std::map<std::string, Link> links_;  // By destination site.
  uint64_t grant_count_ = 0;
};

}  // namespace farpipe
