#include "protocol/termination.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/random.h"
#include "protocol/durability/mirror_rule.h"
#include "store/store.h"

namespace farpipe {
namespace {

constexpr Duration kMinLinger = milliseconds(300);
constexpr Duration kMaxLinger = seconds(5);
constexpr Duration kStallWarningDelay = seconds(30);
// A run ends in one site only after the others have been away for this long. It outlasts a restart
// of their workers, a short outage with the dialer's backoff, and a dial that times out.
constexpr Duration kSiteReturnTimeout = seconds(15);
// After a start, an address that refuses connections is tried for this long.
constexpr Duration kMinDialDuration = seconds(5);

}  // namespace

void Termination::MergeMarkerSites(const std::set<std::string>& sites) {
  if (sites.size() == 1 && !sites.contains(context_.options.site)) return;
  if (!marker_sites_) marker_sites_.emplace();
  MergeSiteRecord(sites, context_.options.site, *marker_sites_);
}

std::optional<Stage> Termination::FindMissingStage() const {
  for (Stage stage; stage < Stage(context_.GetStageCount()); ++stage) {
    if (overlay_.membership().FindLeader(stage) == nullptr) return stage;
  }
  return std::nullopt;
}

void Termination::OnGossip(const WorkerName& peer, const Gossip& gossip) {
  if (Gossip* known = FindOrNull(neighbor_gossip_, peer)) {
    // A neighbour that missed the end may need many requests for the commit log.
    const bool is_fetching =
        gossip.agreed_step > known->agreed_step && gossip.agreed_step < ledger_.GetAgreedStep();
    if (is_fetching && context_.is_finished) linger_start_time_ = context_.now;
    *known = gossip;
  }
  if (!gossip.end_record) return;
  const EndRecord& record = *gossip.end_record;
  MergeSiteRecord(record.final_sites, context_.options.site, context_.final_sites);
  context_.unmirrored_steps.insert(record.unmirrored_steps.begin(), record.unmirrored_steps.end());
  context_.checked_pins.insert(record.checked_pins.begin(), record.checked_pins.end());
  has_late_worker_ |= record.has_late_worker;
  are_markers_void_ |= record.are_markers_void;
  if (record.marker_sites) MergeMarkerSites(*record.marker_sites);
}

void Termination::OnFinishedMarkerFound(const FinishedMarker& marker) {
  has_finished_marker_ = true;
  stored_marker_ = marker;
  stored_marker_->checkpoint_count =
      std::max(marker.checkpoint_count, checkpoints_.CountFiles(context_.retention.final_step));
  MergeMarkerSites(marker.sites);
  context_.unmirrored_steps.insert(marker.unmirrored_steps.begin(), marker.unmirrored_steps.end());
  context_.checked_pins.insert(marker.checked_pins.begin(), marker.checked_pins.end());
}

bool Termination::HasUnverifiedFinalStep() const {
  return std::ranges::any_of(checkpoints_.ListUnverified(), [&](const CheckpointEntry& entry) {
    return entry.info.step == context_.retention.final_step;
  });
}

bool Termination::IsVerifying() const {
  return has_finished_marker_ && context_.final_sites.empty() && !are_markers_void_ &&
         HasUnverifiedFinalStep();
}

std::optional<EndRecord> Termination::GetEndRecord() const {
  EndRecord record{context_.final_sites, marker_sites_,    are_markers_void_,
                   IsVerifying(),        has_late_worker_, context_.unmirrored_steps,
                   context_.checked_pins};
  return record != EndRecord() ? std::optional(std::move(record)) : std::nullopt;
}

bool Termination::HasUntriedAddress() const {
  if (!disk_.IsReady()) return true;  // It holds the addresses of earlier neighbours.
  const Duration elapsed = context_.now - ready_time_;
  return elapsed < kSiteReturnTimeout &&
         std::ranges::any_of(overlay_.dialer().seed_addresses(), [&](const std::string& address) {
           // An address in `--join` may be another name of a reachable worker, and never fail.
           const bool is_pending = overlay_.dialer().GetFailure(address).empty() &&
                                   !ContainsValue(context_.options.join_addresses, address);
           return (elapsed < kMinDialDuration || is_pending) &&
                  std::ranges::none_of(
                      overlay_.membership().ListReachable(),
                      [&](const auto* worker) { return worker->address == address; });
         });
}

void Termination::ObserveMembers() {
  const Membership& membership = overlay_.membership();
  if (!disk_.IsReady()) ready_time_ = context_.now;
  // This comes first, because a paused worker finds its sessions closed when it continues.
  if (reaches_other_site_) context_.other_site_contact_time = context_.now;
  if (std::exchange(membership_version_, membership.GetVersion()) != membership.GetVersion()) {
    reaches_other_site_ = SpansSites(membership.ListReachable());
    context_.members_checksum = 0;
    for (const WorkerInfo* worker : membership.ListReachable()) {
      context_.members_checksum +=
          RandomStream{worker->incarnation}.GetBits(worker->disk_error.empty() ? 0 : 1);
    }
  }
  context_.expects_other_site =
      context_.now < context_.other_site_contact_time + kSiteReturnTimeout ||
      (ledger_.GetCommittedStep() >= context_.retention.final_step && HasUntriedAddress());
}

bool Termination::CoversSites(const std::set<std::string>& sites) const {
  if (sites.size() > 1) return true;
  // The marker of an earlier release names no site.
  return !reaches_other_site_ && !context_.expects_other_site &&
         (sites.empty() ? has_finished_marker_ || context_.other_site_contact_time == Time::min()
                        : sites.contains(context_.options.site));
}

std::set<Step> Termination::ListUncheckedPinSteps() const {
  std::set<Step> steps;
  for (const Pin& pin : ListActivePins(context_.pins.entries())) {
    if (!context_.checked_pins.contains(pin)) steps.emplace(pin.step);
  }
  return steps;
}

bool Termination::MustMirrorNewPins() const {
  return (reaches_other_site_ || context_.expects_other_site) && !FindMissingStage() &&
         !ListUncheckedPinSteps().empty();
}

const std::set<std::string>* Termination::FindFinalSites() const {
  if (ledger_.GetCommittedStep() < context_.retention.final_step || MustMirrorNewPins())
    return nullptr;
  if (!context_.final_sites.empty() && CoversSites(context_.final_sites)) {
    return &context_.final_sites;
  }
  return AreMarkersSufficient() ? &*marker_sites_ : nullptr;
}

// Markers say what was true once, so they only stand in for leaders that cannot be asked.
bool Termination::AreMarkersSufficient() const {
  if (!marker_sites_ || are_markers_void_ || (has_late_worker_ && !FindMissingStage()))
    return false;
  // This worker's directory may have replaced the one that the markers count. Commits alone do not
  // disprove that, because an earlier start may have fetched them.
  const bool has_final_step =
      had_commits_.value_or(false) && !HasUnverifiedFinalStep() &&
      checkpoints_.CountFiles(context_.retention.final_step) >= context_.GetStageCount();
  const bool may_be_replacement = !has_finished_marker_ && !has_final_step &&
                                  marker_sites_->size() > 1 &&
                                  marker_sites_->contains(context_.options.site);
  const bool is_verifying =
      IsVerifying() || std::ranges::any_of(neighbor_gossip_, [](const auto& entry) {
        return entry.second.end_record && entry.second.end_record->is_verifying;
      });
  return !may_be_replacement && !is_verifying && CoversSites(*marker_sites_);
}

std::string Termination::DescribeFinalSites() const {
  const std::set<std::string>& sites = *FindFinalSites();
  if (sites.empty()) {
    return "An earlier release finished this run without recording which sites hold the final "
           "step. Export it before releasing any site.";
  }
  if (sites.size() > 1) {
    const bool is_unconfirmed = has_late_worker_ && sites != context_.final_sites;
    std::string text =
        is_unconfirmed
            ? fmt::format(
                  "The final step was in each of the sites {}, but a worker lacks the `finished` "
                  "marker. Start workers of all stages before releasing any site.",
                  fmt::join(sites, ", "))
            : fmt::format("The final step is in each of the sites {}.", fmt::join(sites, ", "));
    if (!late_disk_failures_.empty()) {
      text = fmt::format(
          "The final step was in each of the sites {}, but worker {} has reported a disk error "
          "since. Export it before releasing any site.",
          fmt::join(sites, ", "), fmt::join(late_disk_failures_, ", "));
    }
    if (const std::set<Step> steps = ListUncheckedPinSteps(); !steps.empty()) {
      text += fmt::format(
          " Step {} was pinned after the end, and may be in one site only. Start workers of all "
          "stages and of two sites before releasing any site.",
          fmt::join(steps, ", "));
    }
    if (context_.unmirrored_steps.empty()) return text;
    return fmt::format(
        "{} Step {} is not mirrored, for lack of disk space or of a reachable holder, so releasing "
        "a site may lose it.",
        text, fmt::join(context_.unmirrored_steps, ", "));
  }
  std::set<std::string> absent_sites = ListSites(overlay_.membership().ListUnreachable());
  absent_sites.erase(context_.options.site);
  std::string text = fmt::format("The final step is only in site {}", context_.options.site);
  if (absent_sites.empty()) return text + ".";
  return fmt::format("{}, because site {} is away. Do not release site {}.", text,
                     fmt::join(absent_sites, ", "), context_.options.site);
}

// The record counts no disk that had failed before it. Writing the marker tests the others.
void Termination::UpdateDiskFailures() {
  if (ledger_.GetCommittedStep() < context_.retention.final_step) return;
  const std::set<std::string>* sites = FindFinalSites();
  if (sites == nullptr) {
    early_disk_failures_.clear();
    late_disk_failures_.clear();
  }
  for (const WorkerInfo* worker : overlay_.membership().ListReachable()) {
    if (worker->disk_error.empty()) continue;
    if (sites == nullptr) {
      early_disk_failures_.insert(worker->name);
    } else if (sites->contains(worker->site) && !early_disk_failures_.contains(worker->name)) {
      late_disk_failures_.insert(worker->name);
    }
  }
}

void Termination::OnShutdown(const WorkerName& source, const Shutdown& shutdown) {
  if (context_.options.is_paused && shutdown.failure) return;
  if (!shutdown_ && !invalidations_.ListExcluded().contains(source)) shutdown_ = shutdown;
}

void Termination::RequestStop() {
  if (!shutdown_) shutdown_.emplace();
}

bool Termination::IsShuttingDown() const {
  if (context_.options.is_paused) return shutdown_.has_value();
  return shutdown_ || context_.run_failure ||
         invalidations_.ListExcluded().contains(context_.GetName());
}

std::optional<NodeOutcome> Termination::DecideOutcome() {
  using Kind = NodeOutcome::Kind;
  if (context_.options.is_paused && !shutdown_) return std::nullopt;
  if (invalidations_.ListExcluded().contains(context_.GetName())) {
    return NodeOutcome{
        Kind::kFailed,
        fmt::format("worker {} is excluded from the run: its results were wrong, "
                    "which means faulty hardware; start its replacement with an empty state "
                    "directory, and with a new name if this one is refused again",
                    context_.GetName())};
  }
  if (context_.worker_failure) return NodeOutcome{Kind::kFailed, *context_.worker_failure};
  if (context_.run_failure && !shutdown_) shutdown_ = {context_.run_failure};
  if (shutdown_) {
    for (const WorkerName& peer : overlay_.ListNeighbors()) overlay_.Send(peer, *shutdown_);
    if (!shutdown_->failure) return NodeOutcome{Kind::kStopped};
    return NodeOutcome{Kind::kFailed, shutdown_->failure->message, shutdown_->failure->kind};
  }
  if (!context_.is_finished) return std::nullopt;
  return NodeOutcome{Kind::kFinished};
}

void Termination::UpdateFinishedMarker() {
  if (context_.options.is_paused || is_writing_marker_ || !disk_.IsOpen() || !disk_.IsRetryDue())
    return;
  std::optional<FinishedMarker> marker;
  if (const std::set<std::string>* sites = FindFinalSites()) {
    marker = {checkpoints_.CountFiles(context_.retention.final_step), *sites,
              context_.unmirrored_steps, context_.checked_pins};
  } else if (!are_markers_void_) {
    return;
  }
  if (marker == stored_marker_) return;
  is_writing_marker_ = true;
  disk_.Submit(
      [this, marker, run_id = context_.options.run_id](Store& store) -> Completion {
        RetentionFiles files = store.GetRetentionFiles();
        marker ? files.MarkFinished(run_id, *marker) : files.RemoveFinishedMarker();
        return [this, marker] {
          is_writing_marker_ = false;
          stored_marker_ = marker;
        };
      },
      [this](const std::string& error) {
        is_writing_marker_ = false;
        disk_.ReportWriteError(error);
      });
}

bool Termination::HasLaggingNeighbor() const {
  return std::any_of(neighbor_gossip_.begin(), neighbor_gossip_.end(), [&](const auto& entry) {
    return entry.second.agreed_step < ledger_.GetAgreedStep() ||
           (context_.is_finished && entry.second.end_record != GetEndRecord());
  });
}

// Workers exit at the end of a run, so one that was away cannot tell it from an outage.
void Termination::WarnOfPossibleEnd() {
  const std::optional<Stage> stage = FindMissingStage();
  if (!stage || context_.options.is_paused) {
    stall_start_time_.reset();
    has_warned_ = false;
    return;
  }
  if (!stall_start_time_) stall_start_time_ = context_.now;
  if (context_.now < *stall_start_time_ + kStallWarningDelay || std::exchange(has_warned_, true))
    return;
  context_.RecordWarning(fmt::format(
      "stage {} has had no reachable replica for {} s, and the last commit known here is step {} "
      "of {}. This worker cannot tell the end of the run from an outage. If the run has finished "
      "meanwhile, start the finished workers again, and this one finishes too once its site has "
      "its copy; or end it with `farpipe stop`",
      *stage, kStallWarningDelay / seconds(1), ledger_.GetCommittedStep(),
      context_.retention.final_step));
}

void Termination::UpdateTermination(bool is_writing) {
  if (!start_time_) start_time_ = context_.now;
  if (!had_commits_ && disk_.IsOpen()) had_commits_ = ledger_.GetDurableStep() > Step(0);
  has_late_worker_ |= marker_sites_ && disk_.IsReady() && !has_finished_marker_;
  if (has_finished_marker_ && stored_marker_ && context_.final_sites.empty()) {
    are_markers_void_ |=
        checkpoints_.CountFiles(context_.retention.final_step) < stored_marker_->checkpoint_count;
  }
  context_.is_finished = FindFinalSites() != nullptr;
  UpdateDiskFailures();
  UpdateFinishedMarker();
  if (pending_outcome_ && pending_outcome_->kind == NodeOutcome::Kind::kFinished) {
    // A site may return while this worker lingers.
    if (context_.is_finished) {
      pending_outcome_->message = DescribeFinalSites();
    } else {
      pending_outcome_.reset();
    }
  }
  if (!pending_outcome_) {
    linger_start_time_ = context_.now;
    pending_outcome_ = DecideOutcome();
  }
  if (!pending_outcome_) return WarnOfPossibleEnd();
  // Workers enter a fork one by one, and its last step may follow at once.
  const bool is_switching =
      !context_.options.history.empty() && !shutdown_ && context_.now < *start_time_ + kMaxLinger;
  // After a restart of a finished worker, those that missed the end need time to connect.
  const bool is_needed =
      is_writing || is_writing_marker_ || marker_sites_ || is_switching || HasLaggingNeighbor();
  const Duration linger = is_needed ? kMaxLinger : kMinLinger;
  if (context_.now >= linger_start_time_ + linger) outcome_ = pending_outcome_;
}

}  // namespace farpipe
