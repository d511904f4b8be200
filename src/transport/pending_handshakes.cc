#include "transport/pending_handshakes.h"

#include <algorithm>

namespace farpipe {

uint64_t PendingHandshakes::AddConnection(ConnectionPtr connection, const std::string& host,
                                          size_t max_count) {
  if (handshakes_.size() >= max_count) {
    const auto evicted = std::ranges::max_element(handshakes_, {}, [](const auto& entry) {
      return std::pair(!entry.second.connection->HasVerifiedSecret(), entry.second.host->second);
    });
    evicted->second.connection->Close("too many unauthenticated connections");
    RemoveConnection(evicted->first);
  }
  const HostCounts::iterator host_count = host_counts_.try_emplace(host).first;
  ++host_count->second;
  handshakes_.emplace(next_id_, Handshake{std::move(connection), host_count});
  return next_id_++;
}

void PendingHandshakes::RemoveConnection(uint64_t id) {
  const auto entry = handshakes_.extract(id);
  if (entry && --entry.mapped().host->second == 0) host_counts_.erase(entry.mapped().host);
}

}  // namespace farpipe
