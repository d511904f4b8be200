#include "archive/run_record_writer.h"

#include "archive/directory_owner.h"
#include "archive/step_writer.h"
#include "store/stored_record.h"

namespace farpipe {

void CheckArchiveAcceptsRun(const ArchiveReader& archive, const RunHistory& history) {
  if (archive.run_ids().empty()) return;
  const auto [last_index, last_id] = *archive.run_ids().rbegin();
  for (const auto& [index, run_id] : archive.run_ids()) {
    if (index < std::ssize(history) && history[index].run_id == run_id) continue;
    throw IncompatibilityError(
        "the archive {} holds another run or a later fork, {}, and not run {}; give each run its "
        "own checkpoint.archive",
        archive.location(), last_id.ToHex(), history.back().run_id.ToHex());
  }
  // The main run may have made the same fork as a branch, with the same ID.
  const RunHistory& archived = archive.history();
  for (int index = 0; index < std::ssize(history); ++index) {
    const bool is_branch = history[index].is_side_branch;
    if (index < std::ssize(archived) ? is_branch == archived[index].is_side_branch
                                     : index <= last_index || !is_branch) {
      continue;
    }
    throw IncompatibilityError(
        "the archive {} holds run {}, and only there or only here run {} is a side branch; give "
        "the "
        "branch its own checkpoint.archive",
        archive.location(), last_id.ToHex(), history[index].run_id.ToHex());
  }
}

bool HasLaterForks(const ArchiveReader& archive, const RunHistory& history) {
  return ExtendsHistory(archive.history(), history) &&
         std::ranges::equal(std::span(archive.history()).first(history.size()), history, {},
                            &RunRecord::is_side_branch, &RunRecord::is_side_branch);
}

RunHistory CreateArchivedHistory(RunHistory history) {
  for (RunRecord& run : history) run.is_from_archive = false;
  return history;
}

void UploadRunRecord(ArchiveReader& archive, const RunHistory& history,
                     const std::vector<std::filesystem::path>& state_directories) {
  try {
    if (history.size() > 1) archive.ReadHistory();
  } catch (const DamageError&) {
    // The keys name the runs too, and the record is repaired below.
  }
  CheckArchiveAcceptsRun(archive, history);
  if (!archive.run_ids().empty() && !archive.run_ids().contains(GetCurrentRunIndex(history))) {
    CheckDirectoriesOwnArchive(state_directories, archive.location(),
                               archive.run_ids().rbegin()->first);
  }
  for (const std::filesystem::path& directory : state_directories) {
    RecordArchiveUse(directory, archive.location(), GetCurrentRunIndex(history),
                     /*is_new_archive=*/archive.run_ids().empty());
  }
  const std::string prefix = GetArchiveKey(
      fmt::format("runs/{}-{}-", GetCurrentRunIndex(history), history.back().run_id.ToHex()));
  for (const ObjectInfo& object : archive.SelectObjects(prefix)) {
    if (IsObjectIntact(archive.store(), object.key)) return;
  }
  PutNamedObject(archive.store(), prefix, Serialize(CreateArchivedHistory(history)));
  // Of two runs that write at once, the later one sees both records.
  archive.ListObjects();
  CheckArchiveAcceptsRun(archive, history);
}

void UploadMissingPins(ArchiveReader& archive, const PinSet& pins) {
  bool has_uploaded = false;
  // No worker may see the removal of a step's earlier pin without its later pin.
  for (const bool is_removal : {false, true}) {
    for (const Pin& pin : pins) {
      const std::string key = GetArchiveKey("pins/" + FormatPinName(pin));
      if (pin.is_removal != is_removal || archive.FindObject(key) != nullptr) continue;
      archive.store().PutBytes(key, {});
      has_uploaded = true;
    }
  }
  if (has_uploaded) archive.ListObjects();
}

}  // namespace farpipe
