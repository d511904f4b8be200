#include "protocol/membership/slow_links.h"

#include "protocol/membership/link_queue.h"

namespace farpipe {
namespace {

// Long enough for a gateway to measure the link, a new one too.
constexpr Duration kSlowLinkLifetime = seconds(30);

}  // namespace

bool SlowLinks::IsSlowRate(double bytes_per_second) const {
  return 8e-6 * bytes_per_second < context_.options.thresholds.min_direct_mbit_per_second;
}

void SlowLinks::Update(Step agreed_step) {
  // A worker that restarts or joins learns of earlier steps at once.
  if (std::exchange(agreed_step_, agreed_step) != agreed_step &&
      context_.now >= context_.start_time.value_or(context_.now) + kMinBacklogDuration) {
    is_first_step_ = false;
  }
  const std::string& own_site = context_.options.site;
  for (const auto& [sites, throughput] : membership_.link_throughputs()) {
    const auto& [source, destination] = sites;
    if (!IsSlowRate(throughput) || (source != own_site && destination != own_site)) continue;
    expiry_times_[source == own_site ? destination : source] = context_.now + kSlowLinkLifetime;
  }
}

bool SlowLinks::Contains(const std::string& site) const {
  const NodeOptions& options = context_.options;
  if (site == options.site) return false;
  if (const LinkConfig* link = options.FindLink(options.site, site)) {
    return link->mbit_per_second < options.thresholds.min_direct_mbit_per_second;
  }
  const Time* expiry_time = FindOrNull(expiry_times_, site);
  return is_first_step_ || (expiry_time != nullptr && context_.now < *expiry_time);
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
  const std::chrono::duration<double> duration = context_.now - backlog.start_time;
  if (duration < kMinBacklogDuration) return;
  // The site's other workers may be filling the rest of a fast link.
  const auto worker_count =
      std::ranges::count(membership_.ListReachable(), context_.options.site, &WorkerInfo::site);
  if (IsSlowRate(static_cast<double>(backlog.sent_bytes * worker_count) / duration.count())) {
    expiry_times_[site] = context_.now + kSlowLinkLifetime;
  }
  backlog = {context_.now};
}

}  // namespace farpipe
