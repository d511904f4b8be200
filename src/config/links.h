#pragma once

#include <algorithm>
#include <span>
#include <string>

#include "config/config.h"

namespace farpipe {

// Returns null unless `links` has the link between the two sites.
inline const LinkConfig* FindLink(std::span<const LinkConfig> links, const std::string& first_site,
                                  const std::string& second_site) {
  for (const LinkConfig& link : links) {
    if (std::minmax(link.sites[0], link.sites[1]) == std::minmax(first_site, second_site)) {
      return &link;
    }
  }
  return nullptr;
}

}  // namespace farpipe
