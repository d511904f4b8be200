#include "worker/worker_options.h"

#include <fcntl.h>
#include <fmt/ranges.h>

#include <set>

#include "base/error.h"
#include "transport/address.h"
#include "transport/asio.h"

namespace farpipe {
namespace {

bool IsWildcardHost(const std::string& host) { return host == "0.0.0.0" || host == "::"; }

void ValidateRemoteAddress(std::string_view option, const std::string& text) {
  const Address address = ParseAddress(text);
  if (address.port == 0 || IsWildcardHost(address.host)) {
    throw Error("{} ({}) must name a host and a port that can be dialled", option, text);
  }
}

// Workers of [cluster] without a site name none.
std::set<std::string> ListClusterSites(const ClusterConfig& cluster) {
  std::set<std::string> sites;
  for (const WorkerConfig& worker : cluster.workers) sites.insert(worker.site);
  sites.erase(WorkerConfig().site);
  for (const LinkConfig& link : cluster.links) sites.insert(link.sites.begin(), link.sites.end());
  return sites;
}

}  // namespace

void ValidateWorkerOptions(const WorkerOptions& options) {
  ValidateName("--name", options.name);
  ValidateName("--site", options.site);
  const int stage_count = options.config.definition.GetStageCount();
  if (options.stage < kNoHomeStage || options.stage >= stage_count) {
    throw Error("--stage ({}) must be from 0 to {}, because model.layers_per_stage has {} entries",
                options.stage, stage_count - 1, stage_count);
  }
  ParseAddress(options.listen_address);
  for (const std::string& address : options.join_addresses)
    ValidateRemoteAddress("--join", address);
  if (!options.advertised_address.empty()) {
    ValidateRemoteAddress("--advertise", options.advertised_address);
  }
  if (!options.proxy_address.empty()) ValidateRemoteAddress("--proxy", options.proxy_address);
  if (options.report_descriptor >= 0 && fcntl(options.report_descriptor, F_GETFD) < 0) {
    throw Error("--report-fd ({}) is not an open descriptor", options.report_descriptor);
  }
}

// A misspelled site would count as a further one, and get the mirrors.
std::string CheckSite(const WorkerOptions& options) {
  const ClusterConfig& cluster = options.config.cluster;
  const std::set<std::string> sites = ListClusterSites(cluster);
  if (options.IsLaunched() || sites.empty()) return "";
  const auto entry = std::ranges::find(cluster.workers, options.name, &WorkerConfig::name);
  if (entry != cluster.workers.end() && sites.contains(entry->site)) {
    if (entry->site == options.site) return "";
    if (!sites.contains(options.site)) {
      throw Error("--site ({}) must be {}, because cluster.workers lists worker {} in that site",
                  options.site, entry->site, options.name);
    }
    return fmt::format(
        "cluster.workers lists worker {} in site {}, but its copies count for --site ({})",
        options.name, entry->site, options.site);
  }
  if (sites.contains(options.site)) return "";
  return fmt::format(
      "--site ({}) is none of the sites in [cluster] ({}). It counts as a further site, and may "
      "get the only mirror of a step; restart this worker if the name is misspelled",
      options.site, fmt::join(sites, ", "));
}

ForkTarget GetForkTarget(const WorkerOptions& options) {
  const uint16_t port = ParseAddress(options.listen_address).port;
  // The state directory names a port that the system has chosen.
  return {port == 0 ? options.state_directory.string() : GetAdvertisedAddress(options, port),
          "--secret-file", options.secret_file.string()};
}

std::string GetAdvertisedAddress(const WorkerOptions& options, uint16_t listen_port) {
  if (!options.advertised_address.empty()) return options.advertised_address;
  const std::string host = ParseAddress(options.listen_address).host;
  return FormatAddress({IsWildcardHost(host) ? asio::ip::host_name() : host, listen_port});
}

std::string GetLocalAddress(const WorkerOptions& options, uint16_t listen_port) {
  Address address = ParseAddress(options.listen_address);
  address.port = listen_port;
  if (IsWildcardHost(address.host))
    address.host = address.host.starts_with(':') ? "::1" : "127.0.0.1";
  return FormatAddress(address);
}

}  // namespace farpipe
