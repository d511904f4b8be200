#pragma once

#include <map>
#include <string>
#include <utility>

#include "protocol/context.h"

namespace farpipe {

// Decides to which sites this worker sends through gateways instead of directly. Many TCP flows
// overload a slow link and share it in no useful order, whereas on a fast link a gateway is the
// bottleneck (journal/link-scheduling.md).
//
// A link's configured rate decides. Without one, a link is slow for a while after this worker has
// had a long backlog for it at a low rate. Workers need not agree.
class SlowLinks {
 public:
  explicit SlowLinks(const Context& context) : context_(context) {}

  bool Contains(const std::string& site) const;
  // Call after each attempt to send one class of chunks to `site`. `is_blocked` means that the
  // network refused a chunk after `sent_bytes`.
  void RecordSend(const std::string& site, bool background, uint64_t sent_bytes, bool is_blocked);

 private:
  struct Backlog {
    Time start_time{};
    uint64_t sent_bytes = 0;
  };

  const Context& context_;
  std::map<std::pair<std::string, bool>, Backlog> backlogs_;  // By site and Chunk::background.
  std::map<std::string, Time> expiry_times_;
};

}  // namespace farpipe
