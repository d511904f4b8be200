#pragma once

#include <map>
#include <string>
#include <utility>

#include "protocol/context.h"
#include "protocol/membership/membership.h"

namespace farpipe {

// Decides to which sites this worker sends through gateways instead of directly. Many TCP flows
// overload a slow link and share it in no useful order, whereas on a fast link a gateway is the
// bottleneck (journal/link-scheduling.md).
//
// A link's configured rate decides. Without one, a link is slow during the first step, because
// direct connections would take long to drain, and then while a gateway at either end measures a
// low throughput. A long backlog of direct chunks also returns this worker to the gateways. Workers
// need not agree.
class SlowLinks {
 public:
  SlowLinks(const Context& context, const Membership& membership)
      : context_(context), membership_(membership) {}

  // Call it several times a second.
  void Update(Step agreed_step);
  bool Contains(const std::string& site) const;
  // Call after each attempt to send one class of chunks to `site`. `is_blocked` means that the
  // network refused a chunk after `sent_bytes`.
  void RecordSend(const std::string& site, bool background, uint64_t sent_bytes, bool is_blocked);

 private:
  struct Backlog {
    Time start_time{};
    uint64_t sent_bytes = 0;
  };

  bool IsSlowRate(double bytes_per_second) const;

  const Context& context_;
  const Membership& membership_;
  Step agreed_step_;
  bool is_first_step_ = true;                                 // Of this process.
  std::map<std::pair<std::string, bool>, Backlog> backlogs_;  // By site and Chunk::background.
  std::map<std::string, Time> expiry_times_;
};

}  // namespace farpipe
