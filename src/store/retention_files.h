#pragma once

#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "store/checkpoint_file.h"
#include "store/file_system.h"
#include "store/pins.h"
#include "store/retention_policy.h"

namespace farpipe {

// The files of a state directory that decide what is kept: the pins, the policy under which the
// checkpoints were written, and the marker of a finished run. Every change is durable on return,
// and every method throws Error on failure. Pins need no lock, so the directory's worker may be
// running.
class RetentionFiles {
 public:
  static constexpr const char* kPolicyName = "retention";
  static constexpr const char* kFinishedName = "finished";

  RetentionFiles(FileSystem& file_system, const std::filesystem::path& state_directory)
      : file_system_(file_system), directory_(std::filesystem::absolute(state_directory)) {}

  // The committed checkpoints of these steps of the directory's current line are never deleted.
  std::set<Step> ListPins() const;
  // A pin of release 0.2.0 names no run, and is one of `run_index`: by default the current run.
  PinSet ReadPins(std::optional<int> run_index = std::nullopt) const;
  void AddPins(const PinSet& pins);
  // The number of entries when a second worker was last known to have them all.
  size_t ReadSharedPinCount() const;
  void WriteSharedPinCount(size_t count);
  // Replaces the pins of release 0.2.0 with ones that name `run_index`.
  void MigratePins(int run_index);

  // Records `policy`. If it could delete `checkpoints` sooner than the policy under which they were
  // kept, it first pins them, and returns a message for the user; otherwise an empty string.
  std::string AdoptPolicy(const RetentionPolicy& policy,
                          const std::vector<CheckpointHeader>& checkpoints, Step commit_step);
  // False in a directory that only release 0.1.0 has opened.
  bool HasPolicy() const;
  // Empty if it is missing or damaged.
  std::optional<RetentionPolicy> ReadPolicy() const;

  // Whether the final step of the run was known to be mirrored.
  bool IsFinished(Digest run_id) const;
  void MarkFinished(Digest run_id);

 private:
  std::filesystem::path GetPinDirectory() const { return directory_ / "pins"; }
  // A missing file reads as empty.
  std::string ReadText(const char* name) const;
  void WriteText(const char* name, const std::string& text);

  FileSystem& file_system_;
  std::filesystem::path directory_;
};

}  // namespace farpipe
