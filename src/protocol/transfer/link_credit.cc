#include "protocol/transfer/link_credit.h"

#include "base/digest.h"

namespace farpipe {
namespace {

constexpr Duration kChunkTimeoutMargin = milliseconds(100);

// Rendezvous hashing among the workers of `site`: its links have different gateways, and each keeps
// its own while other workers come and go. Returns an empty name if no worker there is reachable.
WorkerName SelectGateway(const Membership& membership, const std::string& site,
                         const std::string& other_site) {
  WorkerName gateway;
  uint64_t best_rank = 0;
  for (const Presence* worker : membership.ListReachable()) {
    if (worker->site != site) continue;
    const uint64_t rank = ComputeDigest(AsBytes(worker->name + " " + other_site)).low;
    if (rank < best_rank) continue;
    gateway = worker->name;
    best_rank = rank;
  }
  return gateway;
}

}  // namespace

int64_t ComputeDeadline(const RunDefinition& definition, const ObjectKey& key) {
  const TrainingSettings& training = definition.training;
  const int64_t stage_count = definition.GetStageCount();
  const int64_t slots_per_step =
      std::max(training.microbatches, training.validation_microbatches) + 2 * stage_count;
  // Microbatch m passes forward through stage s in slot m + s. What a task needs besides its input
  // comes first within a slot.
  const auto get_deadline = [&](Step step, int64_t slot, bool is_input) {
    return 2 * (step.value() * slots_per_step + slot) + (is_input ? 1 : 0);
  };
  const int64_t stage = key.stage.value();
  const int64_t microbatch = key.microbatch.value();
  switch (key.kind) {
    case ObjectKind::kCodec:
      return get_deadline(key.step, stage + 1, false);
    case ObjectKind::kActivation:
      return get_deadline(key.step, microbatch + stage + 1, true);
    case ObjectKind::kGradient:
      return get_deadline(key.step, microbatch + 2 * stage_count - 1 - stage, true);
    case ObjectKind::kValidation:
      return get_deadline(key.step + 1, microbatch + stage + 1, true);
    case ObjectKind::kSum:
    case ObjectKind::kFeedback:
      return get_deadline(key.step + 1 + training.update_delay, stage, false);
    case ObjectKind::kState:
      break;
  }
  return 0;
}

void LinkCredit::SelectGateways() {
  const Membership& membership = overlay_.membership();
  if (std::exchange(membership_version_, membership.GetVersion()) == membership.GetVersion())
    return;
  const WorkerName gateway = SelectGateway(membership, context_.options.site, demand_.queue.site);
  if (std::exchange(local_gateway_, gateway) != gateway) demand_time_ = Time::min();
  remote_gateway_ = SelectGateway(membership, demand_.queue.site, context_.options.site);
}

std::vector<WorkerName> LinkCredit::ListGateways() const {
  if (!grant_.uses_gateways) return {};
  std::vector<WorkerName> gateways{local_gateway_, remote_gateway_};
  std::erase(gateways, context_.GetName());
  return gateways;
}

uint64_t LinkCredit::OnGrant(const WorkerName& arbiter, const LinkGrant& grant) {
  if (arbiter != local_gateway_ || grant.total_bytes < grant_.total_bytes) return 0;
  return grant.total_bytes - std::exchange(grant_, grant).total_bytes;
}

void LinkCredit::AddSample(const DelaySample& sample) {
  sample_ = sample;
  smoothed_round_trip_ += (milliseconds(sample.round_trip_ms) - smoothed_round_trip_) / 8;
}

uint64_t LinkCredit::GetChunkBytes() const {
  return ComputeChunkBytes(grant_.window_bytes, context_.options.thresholds);
}

Duration LinkCredit::GetChunkTimeout() const {
  return 2 * smoothed_round_trip_ + kChunkTimeoutMargin;
}

void LinkCredit::PublishDemand(std::vector<PendingTransfer> pending, uint64_t in_flight_bytes) {
  LinkDemand demand{demand_.queue, grant_.total_bytes, in_flight_bytes, std::move(pending)};
  const bool is_due = !IsIdle() && context_.now >= demand_time_ + kDemandRefreshInterval;
  if (demand == demand_ && !sample_ && !is_due) return;
  demand_ = demand;
  demand_time_ = context_.now;
  demand.sample = std::exchange(sample_, std::nullopt);
  overlay_.Send(local_gateway_, std::move(demand));
}

}  // namespace farpipe
