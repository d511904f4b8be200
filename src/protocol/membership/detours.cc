#include "protocol/membership/detours.h"

#include <algorithm>

#include "config/links.h"

namespace farpipe {
namespace {

// On a slower detour, the last message would take longer than it would have waited for the link.
constexpr double kMinRateRatio = 0.5;
// A link is measured only while it is used, and each trial of a slow detour delays a step.
constexpr Duration kRetryInterval = std::chrono::minutes(20);

std::optional<double> FindRate(std::span<const LinkConfig> links, const std::string& site,
                               const std::string& other_site) {
  const LinkConfig* link = FindLink(links, site, other_site);
  return link != nullptr ? std::optional(link->mbit_per_second) : std::nullopt;
}

}  // namespace

std::optional<double> FindDetourPart(std::span<const LinkConfig> links, double slow_mbit_per_second,
                                     const std::string& site, const std::string& relay_site,
                                     const std::string& other_site) {
  const std::optional<double> direct_rate = FindRate(links, site, other_site);
  if (!direct_rate || *direct_rate >= slow_mbit_per_second) return std::nullopt;
  const std::optional<double> rate =
      std::min(FindRate(links, site, relay_site), FindRate(links, relay_site, other_site));
  if (!rate || *rate < kMinRateRatio * *direct_rate) return std::nullopt;
  return *rate / (*rate + *direct_rate);
}

bool Detours::IsIdle(const std::string& site) const {
  bool has_worker = false;
  for (const WorkerInfo* worker : membership_.ListReachable()) {
    if (worker->site != site) continue;
    if (!worker->hosted_stages.empty()) return false;
    has_worker = true;
  }
  return has_worker;
}

bool Detours::IsMeasuredSlow(const std::string& relay_site, const std::string& site) const {
  const std::string& own_site = context_.options.site;
  const double direct_bytes_per_second =
      membership_.FindLinkThroughput(own_site, site)
          .value_or(1e6 / 8 * context_.options.FindLink(own_site, site)->mbit_per_second);
  const auto is_slow = [&](const std::string& source, const std::string& destination) {
    return membership_.FindLinkThroughput(source, destination).value_or(direct_bytes_per_second) <
           kMinRateRatio * direct_bytes_per_second;
  };
  return is_slow(own_site, relay_site) || is_slow(relay_site, site);
}

std::string Detours::SelectRelaySite(const std::string& site) {
  const NodeOptions& options = context_.options;
  std::pair<double, std::string> best;
  for (const LinkConfig& link : options.links) {
    if (!ContainsValue(link.sites, options.site)) continue;
    const std::string& relay_site = link.sites[link.sites[0] == options.site ? 1 : 0];
    if (!IsIdle(relay_site)) continue;
    const std::optional<double> part =
        FindDetourPart(options.links, options.thresholds.min_direct_mbit_per_second, options.site,
                       relay_site, site);
    if (!part) continue;
    if (IsMeasuredSlow(relay_site, site)) {
      retry_times_[{relay_site, site}] = context_.now + kRetryInterval;
    }
    if (!retry_times_.contains({relay_site, site})) {
      best = std::max(best, std::pair(*part, relay_site));
    }
  }
  return best.second;
}

const std::string& Detours::FindRelaySite(const std::string& site) {
  const bool has_retry = std::erase_if(retry_times_, [&](const auto& entry) {
                           return context_.now >= entry.second;
                         }) > 0;
  if (std::exchange(membership_version_, membership_.GetVersion()) != membership_.GetVersion() ||
      has_retry) {
    relay_sites_.clear();
  }
  const auto [entry, is_new] = relay_sites_.try_emplace(site);
  if (is_new) entry->second = SelectRelaySite(site);
  return entry->second;
}

}  // namespace farpipe
