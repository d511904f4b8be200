#include "worker/worker_options.h"

#include <fcntl.h>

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
