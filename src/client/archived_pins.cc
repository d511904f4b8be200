#include "client/archived_pins.h"

#include <fmt/ranges.h>

#include <thread>

#include "archive/run_record_writer.h"
#include "base/file_owner_scope.h"
#include "base/url_check.h"
#include "config/config.h"
#include "store/state_directories.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::seconds kUploadTimeout{10};
constexpr std::chrono::milliseconds kPollInterval{200};

// Returns the steps that the archive's own pins retain, also after it has received all removals.
std::set<StepId> ListArchivedPins(const ArchiveStatus& archive, const PinInventory& inventory) {
  std::set<StepId> steps;
  for (const Pin& pin : ListActivePins(archive.pins)) {
    if (inventory.pins.contains(CreateRemoval(pin))) continue;
    steps.insert(IdentifyStep(inventory.history, pin.run_index, Step(pin.step)));
  }
  return steps;
}

// An error does not end the wait, because it may be that of an earlier attempt or of a deletion.
ArchiveStatus WaitForWorkers(const PinHolders::ArchiveStatusFetcher& fetch_status,
                             const PinInventory& inventory, const std::set<StepId>& steps) {
  for (const auto deadline = std::chrono::steady_clock::now() + kUploadTimeout;;) {
    ArchiveStatus archive = fetch_status();
    if (archive.location.empty() || std::chrono::steady_clock::now() >= deadline ||
        (std::ranges::includes(ListArchivedPins(archive, inventory), steps) &&
         std::ranges::includes(archive.steps, steps))) {
      return archive;
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

// The state directories of `train` and `launch` have their configuration in the output directory.
std::string FindArchiveLocation(const PinTargets& targets) {
  for (const std::string& target : targets.targets) {
    fs::path directory = fs::canonical(target);
    if (!fs::exists(directory / kResolvedConfigName)) {
      directory = directory.parent_path();
      if (directory.filename() == kWorkersDirectoryName) directory = directory.parent_path();
    }
    try {
      std::string location = ReadConfig(directory / kResolvedConfigName, {}).runtime.archive;
      if (!location.empty()) return location;
    } catch (const Error&) {
      continue;  // The file is missing or damaged, so nothing is confirmed.
    }
  }
  return "";
}

ArchiveStatus UploadPins(const std::string& location, const PinInventory& inventory) {
  ArchiveStatus status{.location = location};
  if (location.empty()) return status;
  try {
    ArchiveReader archive(location);
    archive.Refresh();
    if (archive.history().empty()) throw Error("it has no record of the run yet");
    CheckArchiveAcceptsRun(archive, inventory.history);
    {
      std::optional<FileOwnerScope> owner;
      if (!IsS3Url(location)) owner.emplace(fs::path(location) / GetArchiveKey(""));
      const std::vector<Pin> pins = ListActivePins(inventory.pins);
      UploadMissingPins(archive, {pins.begin(), pins.end()});
    }
    archive.ReadManifests(inventory.history);
    status.steps = archive.ListIntactSteps();
    status.pins = archive.ListPins();
  } catch (const Error& error) {
    status.error = error.what();
  }
  return status;
}

}  // namespace

ArchivedPinReport ReportArchivedPins(const PinTargets& targets,
                                     const PinHolders::ArchiveStatusFetcher& fetch_status,
                                     const PinInventory& inventory, const std::set<StepId>& steps) {
  const ArchiveStatus archive = fetch_status ? WaitForWorkers(fetch_status, inventory, steps)
                                             : UploadPins(FindArchiveLocation(targets), inventory);
  ArchivedPinReport report;
  if (archive.location.empty()) return report;
  const std::set<StepId> retained_steps = ListArchivedPins(archive, inventory);
  std::vector<Step> confirmed_steps;
  std::map<std::string, std::vector<Step>> missing_steps;  // By the missing part.
  for (const StepId id : steps) {
    if (!retained_steps.contains(id)) {
      missing_steps["pin"].push_back(id.step);
    } else if (!archive.steps.contains(id)) {
      missing_steps["checkpoints"].push_back(id.step);
    } else {
      confirmed_steps.push_back(id.step);
    }
  }
  if (!confirmed_steps.empty()) {
    report.confirmation =
        fmt::format("The archive {} has the pin and the checkpoints of step {}.\n",
                    archive.location, fmt::join(confirmed_steps, ", "));
  }
  for (const auto& [part, part_steps] : missing_steps) {
    report.warnings.push_back(fmt::format(
        "the archive {} has not confirmed the {} of step {}{}{}. Uploads continue while the run "
        "does. Until then, the loss of all disks can lose the step; repeat this command to check",
        archive.location, part, fmt::join(part_steps, ", "), archive.error.empty() ? "" : ": ",
        archive.error));
  }
  return report;
}

}  // namespace farpipe
