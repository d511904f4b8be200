#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "store/checkpoint_file.h"
#include "store/file_system.h"
#include "store/pins.h"
#include "store/retention_policy.h"
#include "store/store_reader.h"

namespace farpipe {

// The replacement of the policy under which a state directory's checkpoints were kept.
struct PolicyChange {
  std::filesystem::path directory;
  RetentionPolicy policy;
  std::optional<RetentionPolicy> previous;  // Empty if it is unknown.
  PinSet pins;  // Of the steps that `policy` could delete sooner than `previous`.

  // Drops the pins that `known_pins` removes, or whose steps `previous` deletes by `commit_step`.
  void DropObsoletePins(Step commit_step, const PinSet& known_pins);
  // Returns a message for the user, or an empty string if there are no pins.
  std::string DescribePins() const;
};

// The files of a state directory that decide what is kept: the pins, the policy under which the
// checkpoints were written, and the marker of a finished run. Every change is durable on return,
// and every method throws Error on failure. A running worker does not see the pins that another
// process adds.
class RetentionFiles {
 public:
  static constexpr const char* kPolicyName = "retention";
  static constexpr const char* kFinishedName = "finished";

  RetentionFiles(FileSystem& file_system, const std::filesystem::path& state_directory)
      : RetentionFiles(StoreReader(file_system, state_directory)) {}
  // The marker is that of the run which `reader` reads.
  explicit RetentionFiles(const StoreReader& reader)
      : file_system_(reader.file_system()), directory_(reader.GetDirectory()), reader_(reader) {}

  // The committed checkpoints of these steps of the directory's current line are never deleted.
  std::set<Step> ListPins() const;
  PinSet ReadPins() const;
  void AddPins(const PinSet& pins);
  // The lease on the retention of `train`, which answers no requests: it deletes only with this
  // lock, and `farpipe pin` holds it from its check to its write. Returns null at once if another
  // process has it.
  std::unique_ptr<DirectoryLock> TryLockRetention() const;

  // Writes nothing. Empty if `policy` is the recorded one.
  std::optional<PolicyChange> PlanPolicyChange(const RetentionPolicy& policy,
                                               std::set<Step> stored_steps, Step commit_step) const;
  // Adds the pins, and then records the policy. May be repeated.
  void ApplyPolicyChange(const PolicyChange& change);
  // Does both, and returns PolicyChange::DescribePins.
  std::string AdoptPolicy(const RetentionPolicy& policy, const std::set<Step>& stored_steps,
                          Step commit_step);
  // False in a directory that only release 0.1.0 has opened.
  bool HasPolicy() const;
  // Empty if it is missing or damaged.
  std::optional<RetentionPolicy> ReadPolicy() const;

  // The marker says that the directory's worker has seen the end of the run, and nothing about
  // copies.
  bool IsFinished(Digest run_id) const;
  void MarkFinished(Digest run_id);
  void RemoveFinishedMarker();

 private:
  std::filesystem::path GetPinDirectory() const { return directory_ / kPinDirectoryName; }
  // `name` is absolute, or relative to the state directory. A missing file reads as empty.
  std::string ReadText(const std::filesystem::path& name) const;
  void WriteText(const std::filesystem::path& name, const std::string& text);

  FileSystem& file_system_;
  std::filesystem::path directory_;
  StoreReader reader_;
};

// Whether the run at `run_index`, whose final step is committed, has finished according to the
// state directories of its workers.
bool HasRunFinished(const std::vector<std::filesystem::path>& state_directories, Digest run_id,
                    int run_index);

}  // namespace farpipe
