#pragma once

#include "archive/archive_retention.h"
#include "archive/directory_owner.h"
#include "archive/local_contents.h"
#include "archive/task_claims.h"

namespace farpipe {

struct ArchiveWriterOptions {
  ArchiveSource source;
  std::string owner;  // See TaskClaims.
  int keep_count = 1;
  bool deletes_steps = true;
  bool has_command = false;  // A step then stays until checkpoint.archive_command has run for it.
  // Outlasts the upload of one part of a state on a slow link.
  std::chrono::milliseconds claim_timeout = std::chrono::seconds(15);
  // Gets the size of each block that moves. It may wait, or throw to end the round.
  std::function<void(size_t)> on_block = [](size_t /*size_bytes*/) {};
  // Gets the steps whose local checkpoints are needed next.
  std::function<void(std::set<Step>)> on_needed_steps = [](const std::set<Step>& /*steps*/) {};
};

// Decides what one worker adds to the archive, and deletes. Workers coordinate only through the
// archive, so a partition between them changes nothing. Not thread-safe.
class ArchiveWriter {
 public:
  ArchiveWriter(ArchiveReader archive, ArchiveWriterOptions options)
      : archive_(std::move(archive)), options_(std::move(options)) {}

  // Lists the archive, stores the run's record and its pins, and does at most one further task.
  // Returns whether it did one. Throws Error, and IncompatibilityError for another run's archive.
  bool RunRound(const LocalContents& local);

  void SetPolicy(const RetentionPolicy& policy) { options_.source.policy = policy; }
  // They apply even before the directory has recorded them.
  void SetPeerRoles(const PeerRoles& roles) { peer_roles_ = roles; }

  // These describe the listing of the last round.
  bool has_record() const { return has_record_; }
  // Whether it has the newest snapshot, the permanent steps and the inputs, and this worker has
  // nothing to add.
  bool is_current() const { return is_current_; }
  // Whether it lacks only permanent steps, to which no worker is seen to add anything.
  bool awaits_other_holders() const { return awaits_other_holders_; }
  // The steps up to this one were archived with a higher `keep_count`, and so are not deleted.
  const std::optional<StepId>& last_spared_step() const { return last_spared_step_; }
  // A store that refuses deletions still gets its uploads.
  const std::string& deletion_error() const { return deletion_error_; }
  // Why the tasks are suspended, or empty.
  const std::string& task_error() const { return task_error_; }
  const ArchiveReader& archive() const { return archive_; }
  TaskClaims& claims() { return claims_; }

 private:
  struct Task {
    std::string name;  // Of its claim.
    std::function<bool()> is_needed;
    std::function<void()> run;
  };

  const RunHistory& history() const { return options_.source.history; }
  void UpdateRecord();
  void UploadPins(PinSet pins);
  ArchiveRetention CreateRetention(const LocalContents& local) const;
  bool IsSpared(StepId id) const;
  void DeleteExpiredSteps(const ArchiveRetention& retention);
  // Returns the steps that are not intact, in the order of their upload.
  std::vector<StepId> ListMissingSteps(const LocalContents& local,
                                       const ArchiveRetention& retention) const;
  void AddInputTask(const LocalContents& local, std::vector<Task>& tasks);
  // Reads each version of an object once.
  bool HasIntactInput(const std::string& key);
  void UploadInputs();
  void AddStepTasks(const LocalContents& local, StepId id, std::vector<Task>& tasks);
  // Reads back the states of `steps` that are in `unread_keys_` and in `local`, and marks the
  // damaged ones for another upload. Returns whether there are any.
  bool MarkDamagedStates(const LocalContents& local, const std::set<StepId>& steps);
  void RecordTaskFailure(const Error& error);
  // Returns false if another worker does the task, or has done it.
  bool RunTask(const Task& task);

  ArchiveReader archive_;
  ArchiveWriterOptions options_;
  TaskClaims claims_{archive_, options_.owner, options_.claim_timeout};
  bool has_record_ = false;
  bool is_current_ = false;
  bool awaits_other_holders_ = false;
  std::optional<StepId> last_spared_step_;
  PeerRoles peer_roles_;
  bool is_copy_ = false;  // See IsCopy.
  std::string deletion_error_;
  std::string task_error_;
  int task_failure_count_ = 0;  // Since the last task that succeeded.
  std::chrono::steady_clock::time_point task_resume_time_;
  std::vector<std::string> record_versions_;  // Of the records, when one was last verified.
  std::optional<std::pair<std::set<InputReference>, uint64_t>> inputs_version_;
  std::set<std::string> input_keys_;  // Of the local inputs at `inputs_version_`.
  std::map<std::string, std::string> verified_versions_;  // Of inputs, by key.
  // The objects of steps in the first listing, which earlier processes have verified.
  std::optional<std::set<std::string>> unread_keys_;
  // The tasks that a LocalFileError has ended. Another worker can do them meanwhile.
  std::map<std::string, std::chrono::steady_clock::time_point> retry_times_;
};

// The name of the claim of a step's checkpoint.archive_command. Retention spares such a step.
std::string GetCommandTaskName(const RunHistory& history, StepId id);

}  // namespace farpipe
