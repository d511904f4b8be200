#include "protocol/durability/finish_tracker.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "protocol/durability/mirror_rule.h"
#include "store/store.h"

namespace farpipe {

void FinishTracker::MergeMarkerSites(const std::set<std::string>& sites) {
  if (sites.size() == 1 && !sites.contains(context_.options.site)) return;
  if (!marker_sites_) marker_sites_.emplace();
  MergeSiteRecord(sites, context_.options.site, *marker_sites_);
}

std::optional<Stage> FinishTracker::FindMissingStage() const {
  for (Stage stage; stage < Stage(context_.GetStageCount()); ++stage) {
    if (overlay_.membership().FindLeader(stage) == nullptr) return stage;
  }
  return std::nullopt;
}

void FinishTracker::OnGossip(const WorkerName& peer, const Gossip& gossip) {
  if (Gossip* known = FindOrNull(neighbor_gossip_, peer)) {
    // A neighbour that missed the end may need many requests for the commit log.
    const bool is_fetching =
        gossip.agreed_step > known->agreed_step && gossip.agreed_step < ledger_.GetAgreedStep();
    if (is_fetching && context_.is_finished) neighbor_fetch_time_ = context_.now;
    *known = gossip;
  }
  if (!gossip.end_record) return;
  const EndRecord& record = *gossip.end_record;
  MergeSiteRecord(record.final_sites, context_.options.site, context_.final_sites);
  context_.unmirrored_steps.insert(record.unmirrored_steps.begin(), record.unmirrored_steps.end());
  context_.marker_unmirrored_steps.insert(record.marker_unmirrored_steps.begin(),
                                          record.marker_unmirrored_steps.end());
  context_.checked_pins.insert(record.checked_pins.begin(), record.checked_pins.end());
  has_late_worker_ |= record.has_late_worker;
  are_markers_void_ |= record.are_markers_void;
  if (record.marker_sites) MergeMarkerSites(*record.marker_sites);
}

void FinishTracker::OnFinishedMarkerFound(const FinishedMarker& marker) {
  has_finished_marker_ = true;
  stored_marker_ = marker;
  stored_marker_->checkpoint_count =
      std::max(marker.checkpoint_count, checkpoints_.CountFiles(context_.retention.final_step));
  MergeMarkerSites(marker.sites);
  context_.marker_unmirrored_steps.insert(marker.unmirrored_steps.begin(),
                                          marker.unmirrored_steps.end());
  context_.checked_pins.insert(marker.checked_pins.begin(), marker.checked_pins.end());
}

bool FinishTracker::HasUnverifiedFinalStep() const {
  return !checkpoints_.ListUnverified(context_.retention.final_step).empty();
}

bool FinishTracker::IsVerifying() const {
  return has_finished_marker_ && context_.final_sites.empty() && !are_markers_void_ &&
         HasUnverifiedFinalStep();
}

std::optional<EndRecord> FinishTracker::GetEndRecord() const {
  EndRecord record{context_.final_sites,  marker_sites_,
                   are_markers_void_,     IsVerifying(),
                   has_late_worker_,      context_.unmirrored_steps,
                   context_.checked_pins, context_.marker_unmirrored_steps};
  return record != EndRecord() ? std::optional(std::move(record)) : std::nullopt;
}

bool FinishTracker::CoversSites(const std::set<std::string>& sites) const {
  if (sites.size() > 1) return true;
  // The marker of an earlier release names no site.
  return !sites_.ReachesOtherSite() && !context_.expects_other_site &&
         (sites.empty() ? has_finished_marker_ || context_.other_site_contact_time == Time::min()
                        : sites.contains(context_.options.site));
}

std::set<Step> FinishTracker::ListUncheckedPinSteps() const {
  std::set<Step> steps;
  for (const Pin& pin : ListActivePins(context_.pins.entries())) {
    if (!context_.checked_pins.contains(pin)) steps.emplace(pin.step);
  }
  return steps;
}

bool FinishTracker::MustMirrorNewPins() const {
  return (sites_.ReachesOtherSite() || context_.expects_other_site) && !FindMissingStage() &&
         !ListUncheckedPinSteps().empty();
}

const std::set<std::string>* FinishTracker::FindFinalSites() const {
  if (ledger_.GetCommittedStep() < context_.retention.final_step || MustMirrorNewPins())
    return nullptr;
  if (!context_.final_sites.empty() && CoversSites(context_.final_sites)) {
    return &context_.final_sites;
  }
  return AreMarkersSufficient() ? &*marker_sites_ : nullptr;
}

// Markers say what was true once, so they only stand in for leaders that cannot be asked.
bool FinishTracker::AreMarkersSufficient() const {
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

std::string FinishTracker::DescribeSingleSite() const {
  const std::string& site = context_.options.site;
  std::set<std::string> absent_sites = sites_.known_sites();
  absent_sites.erase(site);
  if (absent_sites.empty()) return fmt::format("The final step is only in site {}.", site);
  const RetentionPolicy& policy = context_.retention;
  std::vector<Step> steps;
  for (Step step(1); step < policy.final_step; ++step) {
    if (context_.IsPermanent(step) || policy.IsRetainedSnapshot(step, policy.final_step)) {
      steps.push_back(step);
    }
  }
  std::string text = fmt::format(
      "The final step is only in site {0}, because site {1} is away. Do not release site {0}.",
      site, fmt::join(absent_sites, ", "));
  if (steps.empty()) return text;
  return fmt::format("{} Step {} may be in one site too.", text, fmt::join(steps, ", "));
}

// The leaders have checked the copies of Context::final_sites. Any other `sites` are from markers.
std::string FinishTracker::DescribeMirror(const std::set<std::string>& sites) const {
  if (sites == context_.final_sites) {
    return fmt::format("The final step is in each of the sites {}.", fmt::join(sites, ", "));
  }
  return fmt::format(
      "The final step was in each of the sites {} when the run finished. This start has not "
      "checked the other sites' copies.",
      fmt::join(sites, ", "));
}

std::string FinishTracker::DescribeMirrorRisks(const std::set<std::string>& sites) const {
  std::string text;
  if (!late_disk_failures_.empty()) {
    text = fmt::format(
        "The final step was in each of the sites {}, but worker {} has reported a disk error "
        "since. Export it before releasing any site.",
        fmt::join(sites, ", "), fmt::join(late_disk_failures_, ", "));
  } else if (has_late_worker_ && sites != context_.final_sites) {
    text = fmt::format(
        "The final step was in each of the sites {}, but a worker lacks the `finished` marker. "
        "Start workers of all stages before releasing any site.",
        fmt::join(sites, ", "));
  }
  std::string step_risks;
  if (const std::set<Step> steps = ListUncheckedPinSteps(); !steps.empty()) {
    step_risks += fmt::format(
        " Step {} was pinned after the end, and may be in one site only. Start workers of all "
        "stages and of two sites before releasing any site.",
        fmt::join(steps, ", "));
  }
  if (!context_.GetUnmirroredSteps().empty()) {
    step_risks += fmt::format(
        " Step {} is not mirrored, for lack of disk space or of a reachable holder, so releasing "
        "a site may lose it.",
        fmt::join(context_.GetUnmirroredSteps(), ", "));
  }
  if (text.empty() && !step_risks.empty()) text = DescribeMirror(sites);
  return text + step_risks;
}

NodeOutcome FinishTracker::CreateOutcome() const {
  const std::set<std::string>& sites = *FindFinalSites();
  NodeOutcome outcome{.kind = NodeOutcome::Kind::kFinished,
                      .is_unmirrored = sites_.known_sites().size() > 1,
                      .site_count = sites.size()};
  if (sites.empty()) {
    outcome.message =
        "An earlier release finished this run without recording which sites hold the final step. "
        "Export it before releasing any site.";
  } else if (sites.size() == 1) {
    outcome.message = DescribeSingleSite();
  } else {
    const std::string risks = DescribeMirrorRisks(sites);
    outcome.is_unmirrored = !risks.empty();
    outcome.message = outcome.is_unmirrored ? risks : DescribeMirror(sites);
  }
  return outcome;
}

// The record counts no disk that had failed before it. Writing the marker tests the others.
// Those of a third site count too, because they may have the mirror of a snapshot.
void FinishTracker::UpdateDiskFailures() {
  if (ledger_.GetCommittedStep() < context_.retention.final_step) return;
  const std::set<std::string>* sites = FindFinalSites();
  if (sites == nullptr) {
    early_disk_failures_.clear();
    late_disk_failures_.clear();
  }
  for (const WorkerInfo* worker : overlay_.membership().ListReachable()) {
    if (worker->disk_error.empty() || worker->disk_error == kPausedDiskError) continue;
    if (sites == nullptr) {
      early_disk_failures_.insert(worker->name);
    } else if (!early_disk_failures_.contains(worker->name)) {
      late_disk_failures_.insert(worker->name);
    }
  }
}

void FinishTracker::UpdateFinishedMarker() {
  if (context_.options.is_paused || is_writing_marker_ || !disk_.IsOpen() || !disk_.IsRetryDue())
    return;
  std::optional<FinishedMarker> marker;
  if (const std::set<std::string>* sites = FindFinalSites()) {
    marker = {checkpoints_.CountFiles(context_.retention.final_step), *sites,
              context_.GetUnmirroredSteps(), context_.checked_pins};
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

bool FinishTracker::HasLaggingNeighbor() const {
  return std::any_of(neighbor_gossip_.begin(), neighbor_gossip_.end(), [&](const auto& entry) {
    return entry.second.agreed_step < ledger_.GetAgreedStep() ||
           (context_.is_finished && entry.second.end_record != GetEndRecord());
  });
}

// After a restart of a finished worker, those that missed the end need time to connect.
bool FinishTracker::NeedsLinger() const {
  return is_writing_marker_ || marker_sites_ || HasLaggingNeighbor();
}

void FinishTracker::UpdateFinishedState() {
  if (!had_commits_ && disk_.IsOpen()) had_commits_ = ledger_.GetDurableStep() > Step(0);
  has_late_worker_ |= marker_sites_ && disk_.IsReady() && !has_finished_marker_;
  if (has_finished_marker_ && stored_marker_ && context_.final_sites.empty()) {
    are_markers_void_ |=
        checkpoints_.CountFiles(context_.retention.final_step) < stored_marker_->checkpoint_count;
  }
  context_.is_finished = FindFinalSites() != nullptr;
  UpdateDiskFailures();
  UpdateFinishedMarker();
}

}  // namespace farpipe
