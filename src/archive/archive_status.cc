#include "archive/archive_status.h"

#include <fmt/ranges.h>

#include "archive/archive_reader.h"
#include "archive/archive_retention.h"
#include "base/url_check.h"

namespace farpipe {

void ArchiveStatus::SetSteps(std::set<StepId> intact_steps, const RunHistory& history,
                             const PinSet& pins) {
  steps = std::move(intact_steps);
  const std::set<Step> lineage_steps = SelectLineageSteps(steps, history);
  newest_step = lineage_steps.empty() ? Step(0) : *lineage_steps.rbegin();
  missing_permanent_steps.clear();
  for (const StepId id : ListPermanentSteps(history, pins)) {
    if (!steps.contains(id)) missing_permanent_steps.insert(id.step);
  }
}

bool ArchiveStatus::LacksSecondCopy(const std::set<Step>& lost_steps) const {
  return is_off_site && (newest_step < snapshot_step || (!IsComplete() && !error.empty()) ||
                         !std::ranges::includes(lost_steps, missing_permanent_steps));
}

bool IsArchiveOffSite(const RuntimeSettings& settings) {
  return settings.is_archive_off_site || IsS3Url(settings.archive);
}

std::string DescribeArchivedEnd(const ArchiveStatus& status) {
  if (status.IsComplete()) {
    return fmt::format("The final step, the pins and the origins are in the archive {}.",
                       status.location);
  }
  std::set<Step> steps = status.missing_permanent_steps;
  if (status.error.empty() && status.has_record && status.newest_step >= status.snapshot_step) {
    return fmt::format(
        "The final step is in the archive {}, but no worker has uploaded all stages of the pin or "
        "origin at step {}.",
        status.location, fmt::join(steps, ", "));
  }
  if (status.newest_step < status.snapshot_step || steps.empty())
    steps.insert(status.snapshot_step);
  return fmt::format("Step {} is not in the archive {}{}{}. The same command tries again.",
                     fmt::join(steps, ", "), status.location, status.error.empty() ? "" : ": ",
                     status.error);
}

}  // namespace farpipe
