#pragma once

#include "archive/archive_writer.h"
#include "base/child_process.h"

namespace farpipe {

// Runs checkpoint.archive_command for each archived step of the current lineage, on one of the
// workers that have the setting. The archive only says for which steps; a step's command runs again
// if its worker ends first. Belongs to the thread of `writer`, which must outlive it.
class CommandRunner {
 public:
  CommandRunner(ArchiveWriter& writer, RunHistory history, std::vector<std::string> command)
      : writer_(writer), history_(std::move(history)), command_(std::move(command)) {}

  // Call after a round of the writer. Never waits for the command. Returns whether a command has
  // begun or ended.
  bool UpdateCommand();

  bool IsRunning() const { return process_.has_value(); }
  // Whether the command has ended for every listed step.
  bool IsIdle() const { return !process_ && ListPendingSteps().empty(); }
  // Of the last command that has ended here, or empty.
  const std::string& error() const { return error_; }

 private:
  std::vector<StepId> ListPendingSteps() const;
  void StartCommand(StepId id);

  ArchiveWriter& writer_;
  const RunHistory history_;
  const std::vector<std::string> command_;
  std::optional<ChildProcess> process_;
  StepId step_;  // Of `process_`.
  std::string error_;
};

}  // namespace farpipe
