#include "protocol/durability/finish_tracker.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/serialize.h"
#include "protocol/durability/mirror_checker.h"
#include "store/store.h"

namespace farpipe {
namespace {

// It outlasts a restart of the other workers, as the wait for a second site does.
constexpr Duration kStageReturnTimeout = seconds(15);
constexpr size_t kMaxCheckCount = 8;

}  // namespace

std::optional<Stage> FinishTracker::FindMissingStage() const {
  for (Stage stage; stage < Stage(context_.GetStageCount()); ++stage) {
    if (overlay_.membership().FindLeader(stage) == nullptr) return stage;
  }
  return std::nullopt;
}

void FinishTracker::AddCheck(const MirrorCheck& check) {
  has_seen_end_ = true;
  if (ContainsValue(checks_, check)) return;
  if (checks_.size() == kMaxCheckCount) checks_.erase(checks_.begin());
  checks_.push_back(check);
  selection_version_.reset();
}

void FinishTracker::OnGossip(const WorkerName& peer, const Gossip& gossip) {
  const EndRecord record = gossip.end_record.value_or(EndRecord());
  if (Neighbor* known = FindOrNull(neighbors_, peer)) {
    // A neighbour that missed the end may need many requests for the commit log.
    const bool is_fetching =
        gossip.agreed_step > known->agreed_step && gossip.agreed_step < ledger_.GetAgreedStep();
    if (is_fetching && context_.is_finished) neighbor_fetch_time_ = context_.now;
    *known = {gossip.agreed_step, record.check_digest};
  }
  is_restart_ |= record.is_restart;
  if (record.check) AddCheck(*record.check);
}

// The selected check stays while it is current. A later one would miss the holders that have
// exited because of it.
void FinishTracker::SelectCheck() {
  if (const auto check = std::exchange(context_.leader_check, std::nullopt)) AddCheck(*check);
  const Membership& membership = overlay_.membership();
  const std::pair version(membership.GetVersion(), context_.pins.entries().size());
  if (std::exchange(selection_version_, version) == version) return;
  const auto is_current = [&](const MirrorCheck& check) {
    return IsCheckCurrent(check, context_, membership);
  };
  std::optional<MirrorCheck>& selected = context_.mirror_check;
  if (selected && is_current(*selected)) return;
  const auto check = std::ranges::find_if(checks_, is_current);
  selected = check != checks_.end() ? std::optional(*check) : std::nullopt;
  check_digest_ = selected ? ComputeDigest(Serialize(*selected)) : Digest();
  late_disk_failures_.clear();
}

bool FinishTracker::HasNeighborWithoutCheck() const {
  return context_.mirror_check && std::ranges::any_of(neighbors_, [&](const auto& entry) {
           return entry.second.check_digest != check_digest_;
         });
}

std::optional<EndRecord> FinishTracker::GetEndRecord() const {
  if (!context_.mirror_check && !is_restart_) return std::nullopt;
  return EndRecord{check_digest_, HasNeighborWithoutCheck() ? context_.mirror_check : std::nullopt,
                   is_restart_};
}

std::string FinishTracker::DescribeUncheckedCopies() const {
  return fmt::format(
      "The run is finished, but its copies are unchecked, because stage {} has no reachable "
      "replica. Start workers of all stages and sites before releasing any site.",
      FindMissingStage().value());
}

std::string FinishTracker::DescribeSingleSite() const {
  const std::string& site = context_.options.site;
  std::set<std::string> absent_sites = sites_.known_sites();
  absent_sites.erase(site);
  if (absent_sites.empty()) return fmt::format("The final step is only in site {}.", site);
  std::set<Step> steps;
  for (const auto& [id, reason] : context_.ListRetainedSteps(context_.retention.final_step)) {
    if (reason != RetentionReason::kFinalStep) steps.insert(id.step);
  }
  std::string text = fmt::format(
      "The final step is only in site {0}, because site {1} is away. Do not release site {0}.",
      site, fmt::join(absent_sites, ", "));
  if (steps.empty()) return text;
  return fmt::format("{} Step {} may be in one site too.", text, fmt::join(steps, ", "));
}

std::string FinishTracker::DescribeMirror() const {
  const MirrorCheck& check = context_.mirror_check.value();
  const std::string sites = fmt::format("{}", fmt::join(check.sites, ", "));
  std::string text =
      late_disk_failures_.empty()
          ? fmt::format("The final step is in each of the sites {}.", sites)
          : fmt::format(
                "The final step was in each of the sites {}, but worker {} has reported a disk "
                "error since. Export it before releasing any site.",
                sites, fmt::join(late_disk_failures_, ", "));
  if (check.unmirrored_steps.empty() && check.lost_steps.empty()) return text;
  // Unlike a pin, an origin cannot be removed, so one that is gone does not prevent a safe end.
  if (check.unmirrored_steps.empty()) {
    return fmt::format("{} No worker has step {}, the origin of a fork.", text,
                       fmt::join(check.lost_steps, ", "));
  }
  return fmt::format(
      "{} Step {} is not mirrored, for lack of disk space or of a reachable holder, so releasing "
      "a site may lose it.",
      text, fmt::join(check.unmirrored_steps, ", "));
}

NodeOutcome FinishTracker::CreateOutcome() const {
  NodeOutcome outcome{.kind = NodeOutcome::Kind::kFinished, .pins = context_.pins.entries()};
  if (!context_.mirror_check) {
    outcome.message = DescribeUncheckedCopies();
    outcome.is_unmirrored = true;
    return outcome;
  }
  const MirrorCheck& check = *context_.mirror_check;
  outcome.site_count = check.sites.size();
  outcome.lost_steps = check.lost_steps;
  if (check.sites.size() == 1) {
    outcome.message = DescribeSingleSite();
    outcome.is_unmirrored = sites_.known_sites().size() > 1;
  } else {
    outcome.message = DescribeMirror();
    outcome.is_unmirrored = !late_disk_failures_.empty() || !check.unmirrored_steps.empty();
  }
  return outcome;
}

// The check counts no disk that had failed before it. Writing the marker tests the others.
// Those of a third site count too, because they may have the mirror of a snapshot.
void FinishTracker::UpdateDiskFailures() {
  if (!context_.mirror_check) early_disk_failures_.clear();
  for (const WorkerInfo* worker : overlay_.membership().ListReachable()) {
    if (worker->disk_error.empty() || worker->disk_error == kPausedDiskError) continue;
    if (!context_.mirror_check) {
      early_disk_failures_.insert(worker->name);
    } else if (!early_disk_failures_.contains(worker->name)) {
      late_disk_failures_.insert(worker->name);
    }
  }
}

// While the leaders are restoring copies, `status` of the directory must not say "finished".
void FinishTracker::UpdateFinishedMarker() {
  const bool needs_marker = context_.is_finished || (has_marker_ && FindMissingStage());
  if (needs_marker == has_marker_ || context_.options.is_paused || is_writing_marker_ ||
      !disk_.IsOpen() || !disk_.IsRetryDue()) {
    return;
  }
  is_writing_marker_ = true;
  disk_.Submit(
      [this, needs_marker, run_id = context_.options.run_id](Store& store) -> Completion {
        RetentionFiles files = store.GetRetentionFiles();
        needs_marker ? files.MarkFinished(run_id) : files.RemoveFinishedMarker();
        return [this, needs_marker] {
          is_writing_marker_ = false;
          has_marker_ = needs_marker;
        };
      },
      [this](const std::string& error) {
        is_writing_marker_ = false;
        disk_.ReportWriteError(error);
      });
}

// After a restart of a finished worker, the others need time to connect.
bool FinishTracker::NeedsLinger() const {
  return is_writing_marker_ || is_restart_ || HasNeighborWithoutCheck() ||
         std::ranges::any_of(neighbors_, [&](const auto& entry) {
           return entry.second.agreed_step < ledger_.GetAgreedStep();
         });
}

// A worker that has not seen the end cannot tell it from an outage, so it keeps waiting.
bool FinishTracker::UpdateStageWait() {
  if (!has_seen_end_ || context_.mirror_check || !FindMissingStage()) {
    stage_wait_time_.reset();
    return false;
  }
  if (!stage_wait_time_) stage_wait_time_ = context_.now;
  return context_.now >= *stage_wait_time_ + kStageReturnTimeout;
}

void FinishTracker::UpdateFinishedState() {
  // A suspended process has not seen the members change.
  if (context_.now >
      std::exchange(update_time_, context_.now).value_or(context_.now) + kMessageLifetime) {
    ++context_.evidence_version;
    checks_.clear();
    context_.mirror_check.reset();
    selection_version_.reset();
  }
  SelectCheck();
  context_.is_finished = false;
  if (ledger_.GetCommittedStep() >= context_.retention.final_step) {
    const std::optional<MirrorCheck>& check = context_.mirror_check;
    const bool is_overdue = UpdateStageWait();
    context_.is_finished =
        check ? check->sites.size() > 1 || !context_.expects_other_site : is_overdue;
    UpdateDiskFailures();
  }
  UpdateFinishedMarker();
}

}  // namespace farpipe
