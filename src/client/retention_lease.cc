#include "client/retention_lease.h"

#include <random>

#include "client/query_retry.h"

namespace farpipe {
namespace {

// It outlasts the wait for a worker's disk, and several lost renewals.
constexpr uint32_t kLeaseDurationMs = 20'000;
constexpr std::chrono::seconds kRenewalInterval{3};
// It covers no new step, and must last until the worker has learned of the fork.
constexpr uint32_t kForkLeaseDurationMs = 60'000;

uint64_t CreateLeaseId() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>()(device);
}

}  // namespace

RetentionLease::RetentionLease(WorkerClient client, std::set<Step> steps)
    : client_(std::move(client)), id_(CreateLeaseId()), steps_(std::move(steps)) {}

RetentionLease::~RetentionLease() {
  for (auto& [name, renewer] : renewers_) renewer.request_stop();
  for (auto& [name, renewer] : renewers_) renewer.join();
}

void RetentionLease::Acquire(const WorkerRoute& route, bool waits_for_disk) {
  std::unique_lock lock(mutex_);
  if (renewers_.contains(route.name)) return;
  const std::set<Step> steps = steps_;
  lock.unlock();
  client_.UpdateLease(route, {id_, steps, kLeaseDurationMs, /*is_renewal=*/false, waits_for_disk});
  lock.lock();
  renewers_.try_emplace(route.name, std::bind_front(&RetentionLease::RenewUntilStopped, this),
                        route, steps);
}

void RetentionLease::SetSteps(std::set<Step> steps) {
  const std::lock_guard lock(mutex_);
  steps_ = std::move(steps);
  steps_changed_.notify_all();
}

SharedBytes RetentionLease::QueryCheckpoints(const WorkerRoute& route,
                                             const CheckpointQuery& query) {
  SetSteps(query.state ? std::set{query.state->step} : std::set<Step>());
  RetryWhileUnreachable([&] { Acquire(route, /*waits_for_disk=*/false); });
  return client_.QueryCheckpoints(route, query);
}

void RetentionLease::RenewForFork(const WorkerRoute& route, const std::set<Step>& steps) {
  std::unique_lock lock(mutex_);
  auto renewer = renewers_.extract(route.name);
  lock.unlock();
  renewer = {};  // Joins the thread.
  client_.UpdateLease(route, {.id = id_,
                              .steps = steps,
                              .duration_ms = kForkLeaseDurationMs,
                              .is_renewal = true,
                              .is_for_fork = true});
}

void RetentionLease::CancelFork(const WorkerRoute& route) const {
  client_.UpdateLease(route, {.id = id_, .duration_ms = 0});
}

void RetentionLease::RenewUntilStopped(const std::stop_token& stop_token, const WorkerRoute& route,
                                       std::set<Step> leased_steps) {
  while (true) {
    std::unique_lock lock(mutex_);
    steps_changed_.wait_for(lock, stop_token, kRenewalInterval,
                            [&] { return steps_ != leased_steps; });
    if (!renewers_.contains(route.name)) return;
    const bool releases = stop_token.stop_requested();
    leased_steps = steps_;
    lock.unlock();
    try {
      client_.UpdateLease(
          route, {id_, leased_steps, releases ? 0 : kLeaseDurationMs, /*is_renewal=*/true});
    } catch (const Error&) {
      // The next renewal may succeed. Otherwise the lease expires, which later answers show.
    }
    if (releases) return;
  }
}

}  // namespace farpipe
