#include "protocol/membership/slow_links.h"

namespace farpipe {
namespace {

// Longer than the exchange of a step's sums on a fast link.
constexpr Duration kMinBacklogDuration = seconds(3);
constexpr Duration kSlowLinkLifetime = seconds(60);

}  // namespace

bool SlowLinks::Contains(const std::string& site) const {
  const NodeOptions& options = context_.options;
  if (const LinkConfig* link = options.FindLink(options.site, site)) {
    return link->mbit_per_second < options.thresholds.min_direct_mbit_per_second;
  }
  const Time* expiry_time = FindOrNull(expiry_times_, site);
  return expiry_time != nullptr && context_.now < *expiry_time;
}

void SlowLinks::RecordSend(const std::string& site, bool background, uint64_t sent_bytes,
                           bool is_blocked) {
  if (!is_blocked) {
    backlogs_.erase({site, background});
    return;
  }
  const auto [entry, is_new] = backlogs_.try_emplace({site, background}, Backlog{context_.now});
  Backlog& backlog = entry->second;
  if (!is_new) backlog.sent_bytes += sent_bytes;
  const Duration duration = context_.now - backlog.start_time;
  if (duration < kMinBacklogDuration) return;
  const double mbit_per_second =
      8 * static_cast<double>(backlog.sent_bytes) / static_cast<double>(duration.count());
  if (mbit_per_second < context_.options.thresholds.min_direct_mbit_per_second) {
    expiry_times_[site] = context_.now + kSlowLinkLifetime;
  }
  backlog = {context_.now};
}

}  // namespace farpipe
