#include "planner/link_completion.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/error.h"

namespace farpipe {
namespace {

using LinksBySites = std::map<std::set<std::string>, LinkConfig>;

std::set<std::string> ListLinkedSites(const LinksBySites& links) {
  std::set<std::string> sites;
  for (const auto& [ends, link] : links) sites.insert(ends.begin(), ends.end());
  return sites;
}

// Floyd and Warshall's algorithm. A path has the rate of its slowest link.
LinksBySites FindFastestPaths(LinksBySites paths) {
  const std::set<std::string> sites = ListLinkedSites(paths);
  for (const std::string& middle : sites) {
    for (const std::string& first : sites) {
      for (const std::string& last : sites) {
        if (first >= last || !paths.contains({first, middle}) || !paths.contains({middle, last})) {
          continue;
        }
        const LinkConfig& head = paths.at({first, middle});
        const LinkConfig& tail = paths.at({middle, last});
        const LinkConfig path{{first, last},
                              std::min(head.mbit_per_second, tail.mbit_per_second),
                              head.round_trip_ms + tail.round_trip_ms};
        LinkConfig& best = paths[{first, last}];
        if (std::pair(path.mbit_per_second, -path.round_trip_ms) >
            std::pair(best.mbit_per_second, -best.round_trip_ms)) {
          best = path;
        }
      }
    }
  }
  return paths;
}

}  // namespace

std::vector<std::string> AddUnlistedLinks(ClusterConfig& cluster, Hardware& hardware) {
  std::set<std::string> sites;
  for (const WorkerConfig& worker : cluster.workers) sites.insert(worker.site);
  if (sites.size() < 2) return {};
  if (cluster.links.empty()) {
    return {fmt::format("cluster.links is empty, so the prediction joins the sites {} by a LAN",
                        fmt::join(sites, ", "))};
  }
  LinksBySites links;
  for (const LinkConfig& link : cluster.links) links[{link.sites[0], link.sites[1]}] = link;
  const LinksBySites paths = FindFastestPaths(links);
  std::vector<std::string> notes;
  for (const std::string& first : sites) {
    for (const std::string& last : sites) {
      if (first >= last || links.contains({first, last})) continue;
      const auto path = paths.find({first, last});
      if (path == paths.end()) {
        throw Error(
            "cluster.links has no link or path between the sites \"{}\" and \"{}\" of "
            "cluster.workers, and names {}; add the link, or correct the site's name",
            first, last, fmt::join(ListLinkedSites(links), ", "));
      }
      cluster.links.push_back(path->second);
      hardware.inferred_links.insert(path->second.sites);
      notes.push_back(fmt::format(
          "cluster.links has no link between {} and {}, so the prediction takes the {} Mbit/s and "
          "{} ms of their fastest path",
          first, last, path->second.mbit_per_second, path->second.round_trip_ms));
    }
  }
  return notes;
}

std::string DescribeInferredLinks(const ClusterConfig& cluster, const Hardware& hardware) {
  std::string text;
  for (const LinkConfig& link : cluster.links) {
    if (!hardware.inferred_links.contains(link.sites)) continue;
    text += fmt::format(
        "# The prediction assumed {} Mbit/s and {} ms between {:?} and {:?}. Measure that link, "
        "and add it to cluster.links.\n",
        link.mbit_per_second, link.round_trip_ms, link.sites[0], link.sites[1]);
  }
  return text;
}

}  // namespace farpipe
