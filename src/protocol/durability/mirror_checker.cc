#include "protocol/durability/mirror_checker.h"

#include "base/random.h"
#include "protocol/durability/shared_file_rule.h"

namespace farpipe {
namespace {

// A run ends with a step that is not mirrored only after this long, if a holder may be away. It
// outlasts a restart, as the wait for a second site does.
constexpr Duration kHolderReturnTimeout = seconds(15);

uint32_t HashName(const WorkerInfo& worker) {
  return static_cast<uint32_t>(ComputeDigest(AsBytes(worker.name)).low);
}

// The sum is that of the hashes of all reachable workers with one name hash, which may collide.
std::map<uint32_t, uint32_t> HashMembers(const WorkerList& workers) {
  std::map<uint32_t, uint32_t> members;
  for (const WorkerInfo* worker : workers) {
    members[HashName(*worker)] +=
        static_cast<uint32_t>(RandomStream{worker->incarnation}.GetBits(worker->evidence_version));
  }
  return members;
}

}  // namespace

bool IsCheckCurrent(const MirrorCheck& check, const Context& context,
                    const Membership& membership) {
  if (check.pin_count != context.pins.entries().size()) return false;
  WorkerList workers = membership.ListReachable();
  std::ranges::copy_if(
      membership.ListUnreachable(), std::back_inserter(workers),
      [&](const WorkerInfo* worker) { return check.members.contains(HashName(*worker)); });
  return std::ranges::includes(check.members, HashMembers(workers));
}

std::optional<MirrorCheck> MirrorChecker::CheckMirror(const StageSummary& common) {
  const WorkerList& members = membership_.ListReachable();
  if (common.final_sites.size() < (SpansSites(members) ? 2 : 1)) return std::nullopt;
  const AbandonedPinStatus abandoned_pins = GetAbandonedPinStatus(context_, members);
  if (!abandoned_pins.unmirrored_steps.empty()) return std::nullopt;

  MirrorCheck check{.sites = common.final_sites,
                    .unmirrored_steps = common.unmirrored_steps,
                    .lost_steps = abandoned_pins.lost_steps,
                    .pin_count = context_.pins.entries().size(),
                    .members = HashMembers(members)};
  for (const auto& [step, reason] : context_.ListLineageSteps(context_.retention.final_step)) {
    if (reason != RetentionReason::kSnapshot && !common.available_steps.contains(step)) {
      check.lost_steps.insert(step);
    }
  }
  // A file counts as missing only once the reports of new members have had time to arrive.
  if ((!check.unmirrored_steps.empty() || !check.lost_steps.empty()) &&
      context_.now < context_.mirror_change_time + kRefreshInterval) {
    return std::nullopt;
  }
  // No disk has any stage of such a step: it expired before a rollback, or was never saved.
  if (!context_.has_unavailable_worker) {
    for (const Step step : common.missing_steps) check.unmirrored_steps.erase(step);
  }
  if (check.sites.size() > 1) {
    check.unmirrored_steps.insert(abandoned_pins.lost_steps.begin(),
                                  abandoned_pins.lost_steps.end());
  }
  if (check.unmirrored_steps.empty() || !context_.has_unavailable_worker) {
    holder_wait_time_.reset();
    return check;
  }
  if (!holder_wait_time_) holder_wait_time_ = context_.now;
  if (context_.now < *holder_wait_time_ + kHolderReturnTimeout) return std::nullopt;
  return check;
}

}  // namespace farpipe
