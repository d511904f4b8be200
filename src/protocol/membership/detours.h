#pragma once

// A slow link's messages may also take a detour, through a relay site that hosts no stage and whose
// links would otherwise be idle. See journal/detours.md.

#include <map>
#include <optional>
#include <span>
#include <string>

#include "protocol/context.h"
#include "protocol/membership/membership.h"

namespace farpipe {

// Returns the part of the messages between `site` and `other_site` that would pass `relay_site`.
// Empty unless `links` has all three links, the direct one is slower than `slow_mbit_per_second`,
// and the detour has at least half of its rate.
std::optional<double> FindDetourPart(std::span<const LinkConfig> links, double slow_mbit_per_second,
                                     const std::string& site, const std::string& relay_site,
                                     const std::string& other_site);

// The detours from this worker's site that are usable now.
class Detours {
 public:
  Detours(const Context& context, const Membership& membership)
      : context_(context), membership_(membership) {}

  // Returns the relay site towards `site`, or an empty name.
  const std::string& FindRelaySite(const std::string& site);

 private:
  // Whether `site` has reachable workers, and none of them hosts a stage.
  bool IsIdle(const std::string& site) const;
  bool IsMeasuredSlow(const std::string& relay_site, const std::string& site) const;
  std::string SelectRelaySite(const std::string& site);

  const Context& context_;
  const Membership& membership_;
  uint64_t membership_version_ = 0;
  std::map<std::string, std::string> relay_sites_;  // By destination, for that version.
  // By relay site and destination: until when a detour that was measured as slow is not used.
  std::map<std::pair<std::string, std::string>, Time> retry_times_;
};

}  // namespace farpipe
