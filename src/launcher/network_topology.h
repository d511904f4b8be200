#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/fields.h"

namespace farpipe {

using SitePair = std::pair<std::string, std::string>;  // Source and destination.

struct LinkProperties {
  double bytes_per_second = 0;
  double delay_seconds = 0;  // One way.
};

struct NetworkEndpoint {
  std::string site;
  uint16_t port = 0;  // On 127.0.0.1.
};

inline std::string FormatLoopbackAddress(uint16_t port) {
  return "127.0.0.1:" + std::to_string(port);
}

struct NetworkTopology {
  std::vector<NetworkEndpoint> endpoints;
  // Traffic inside a site, or between sites that are not listed, is neither limited nor delayed.
  std::map<SitePair, LinkProperties> links;
  std::string proxy_token;  // The proxy refuses a request without it.
};

// A silent black hole between two sets of indices into NetworkTopology::endpoints.
struct Partition {
  enum class Mode : uint8_t {
    kTwoWay,    // No byte passes in either direction.
    kOneWay,    // No byte passes from a source to a destination, so neither can connect.
    kFirewall,  // A source cannot connect to a destination; open connections are unaffected.
  };
  std::set<int> sources;
  std::set<int> destinations;
  Mode mode = Mode::kTwoWay;
  FARPIPE_FIELDS(sources, destinations, mode)

  bool Separates(int source, int destination) const {
    return sources.contains(source) && destinations.contains(destination);
  }
};

using LinkByteCounts = std::map<SitePair, uint64_t>;

}  // namespace farpipe
