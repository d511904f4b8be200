#include "worker/refusal_target.h"

#include <fmt/ranges.h>

#include "transport/address.h"
#include "worker/stored_roster.h"

namespace farpipe {
namespace {

constexpr size_t kMaxAddressCount = 4;

std::vector<std::string> ListStoredAddresses(const WorkerOptions& options) try {
  RosterReport report;
  AddStoredRoster(options.state_directory, ComputeDirectoryId(options), report);
  std::vector<std::string> addresses;
  for (const KnownWorker& worker : report.workers) {
    if (!worker.has_left) addresses.push_back(worker.address);
  }
  return addresses;
} catch (const Error&) {
  return {};  // The refusal is the error to report.
}

}  // namespace

ForkTarget GetForkTargetWithPeers(const WorkerOptions& options, std::optional<Digest> run_id) {
  ForkTarget target = GetForkTarget(options);
  std::vector<std::string> candidates = options.join_addresses;
  // Ports that the system has chosen do not outlast a restart.
  if (ParseAddress(options.listen_address).port != 0) {
    candidates.insert(candidates.begin(), target.front());
    std::ranges::copy(ListStoredAddresses(options), std::back_inserter(candidates));
  }
  std::vector<std::string> addresses;
  for (const std::string& address : candidates) {
    if (!address.empty() && addresses.size() < kMaxAddressCount &&
        std::ranges::count(addresses, address) == 0) {
      addresses.push_back(address);
    }
  }
  if (!addresses.empty()) target.front() = fmt::to_string(fmt::join(addresses, ","));
  if (run_id) target.insert(target.end(), {"--run", run_id->ToHex()});
  return target;
}

}  // namespace farpipe
