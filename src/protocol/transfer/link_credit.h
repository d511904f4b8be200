#pragma once

#include <optional>
#include <vector>

#include "protocol/membership/overlay.h"
#include "protocol/transfer/link_rate.h"

namespace farpipe {

// A worker with chunks waiting or in flight repeats its demand at this interval.
inline constexpr Duration kDemandRefreshInterval = milliseconds(100);

// Returns when the object `key` is needed, in task slots of an ideal pipeline. Only the order of
// the results has a meaning. All states have the same deadline.
int64_t ComputeDeadline(const RunDefinition& definition, const ObjectKey& key);

// One worker's side of the exchange with the arbiter of one link queue.
class LinkCredit {
 public:
  LinkCredit(Context& context, Overlay& overlay, LinkQueue queue)
      : context_(context), overlay_(overlay), demand_{std::move(queue)} {}

  // Follows the membership. Call it before PublishDemand.
  void SelectGateways();
  // Returns the number of bytes that may be sent now.
  uint64_t OnGrant(const WorkerName& arbiter, const LinkGrant& grant);
  void AddSample(const DelaySample& sample);
  // Tells the arbiter, if anything has changed or a refresh is due.
  void PublishDemand(std::vector<PendingTransfer> pending, uint64_t in_flight_bytes);

  uint64_t GetChunkBytes() const;
  // The workers that chunks should pass, so that a slow link carries them in one connection: TCP
  // misjudges the rate of a link that it uses only in turn with others.
  std::vector<WorkerName> ListGateways() const;
  // A chunk that is unacknowledged for longer waits for something other than the link.
  Duration GetChunkTimeout() const;
  bool IsIdle() const { return demand_.pending.empty() && demand_.in_flight_bytes == 0; }

 private:
  Context& context_;
  Overlay& overlay_;
  LinkDemand demand_;  // The last one that was sent.
  Time demand_time_ = Time::min();
  // The last one that has arrived.
  LinkGrant grant_{.window_bytes = LinkRate(context_.options.thresholds).window_bytes()};
  std::optional<DelaySample> sample_;  // Not yet sent.
  Duration smoothed_round_trip_ = milliseconds(500);
  WorkerName local_gateway_;  // Also the link's arbiter.
  WorkerName remote_gateway_;
  std::optional<uint64_t> membership_version_;  // For which the gateways were selected.
};

}  // namespace farpipe
