#pragma once

#include <set>
#include <string>

#include "config/runtime_settings.h"
#include "store/pins.h"

namespace farpipe {

// The archive of a run, as one worker last saw it.
struct ArchiveStatus {
  std::string location;  // Empty if the run has no archive.
  bool is_off_site = false;
  bool is_listed = false;   // Until then, the next three fields are unknown.
  bool has_record = false;  // Of the current run.
  std::set<StepId> steps;   // The intact ones.
  Step newest_step;         // Of those in the current lineage, or 0.
  Step snapshot_step;       // The newest committed snapshot, or 0.
  bool is_behind = false;   // It has missed a snapshot, and a later one is committed.
  std::set<Step> missing_permanent_steps;  // Pins and origins.
  std::string error;
  std::string command_error;
  PinSet pins;  // Those of the listing that gave `steps`.
  FARPIPE_FIELDS(location, is_off_site, is_listed, has_record, steps, newest_step, snapshot_step,
                 is_behind, missing_permanent_steps, error, command_error, pins)

  // Sets `steps`, and the fields that follow from them.
  void SetSteps(std::set<StepId> intact_steps, const RunHistory& history, const PinSet& pins);
  // Whether it has the newest snapshot, the pins and the origins.
  bool IsComplete() const {
    return has_record && newest_step >= snapshot_step && missing_permanent_steps.empty();
  }
  // Whether a finished run in one site relies on it for a copy that it lacks. `lost_steps` have no
  // first copy.
  bool LacksSecondCopy(const std::set<Step>& lost_steps) const;
};

bool IsArchiveOffSite(const RuntimeSettings& settings);

// For the last line of a finished run.
std::string DescribeArchivedEnd(const ArchiveStatus& status);

}  // namespace farpipe
