#include "audit/event_audit.h"

#include "store/event_log.h"
#include "store/run_directory.h"
#include "store/run_record_file.h"

namespace farpipe {
namespace {

void AppendMessages(int run_index, const MessageList& source, MessageList& target) {
  for (const std::string& message : source.messages) target.Add("run {}: {}", run_index, message);
  target.count += source.count - source.messages.size();
}

// Returns the reader of the state directory if `reader` reads its runs/INDEX-RUN_ID.
std::optional<StoreReader> FindOwnerReader(const StoreReader& reader) {
  const std::optional<std::filesystem::path> owner = FindOwnerDirectory(reader.GetDirectory());
  if (!owner) return std::nullopt;
  for (const RunDirectory& run : ListRunDirectories(reader.file_system(), *owner)) {
    if (std::filesystem::equivalent(run.path, reader.GetDirectory())) {
      return StoreReader(reader.file_system(), *owner).SelectRun(run.run_index);
    }
  }
  return std::nullopt;
}

}  // namespace

struct EventAudit::Selection {
  std::string worker;
  FileSystem& file_system;
  int run_index = 0;  // Of the verified run.
  bool includes_earlier_runs = false;
};

void EventAudit::ReadEvents(const std::string& worker, const StoreReader& reader) {
  const std::optional<StoreReader> owner = FindOwnerReader(reader);
  const StoreReader& state_reader = owner ? *owner : reader;
  const Selection selection{worker, reader.file_system(), state_reader.GetRunIndex(), !owner};
  const RunHistory& history = state_reader.GetLayout()->history;
  {
    const std::lock_guard lock(mutex_);
    // If its start event has been rotated out, a worker is known by the name of its directory.
    const std::string name = state_reader.GetDirectory().filename();
    auditor_.SetName(worker, name);
    if (selection.run_index > 0) auditor_.SetForkStep(history[selection.run_index].fork_step);
    for (int index = 0; selection.includes_earlier_runs && index < selection.run_index; ++index) {
      const auto [run, is_new] = earlier_runs_.try_emplace(index);
      HistoryAuditor& auditor = run->second.auditor;
      if (is_new) auditor.AcceptUnusedResults();
      auditor.SetForkStep(history[index].fork_step);
      auditor.SetName(worker, name);
    }
  }
  for (const EventLogSource& source : ListEventLogs(state_reader)) ReadLog(selection, source);
}

void EventAudit::ReadLog(const Selection& selection, const EventLogSource& source) {
  const std::string& worker = selection.worker;
  uint64_t previous_sequence = 0;
  std::optional<double> commit_seconds;
  const auto add_event = [&](const LoggedEvent& line) {
    const std::lock_guard lock(mutex_);
    ++event_count_;
    if (line.sequence != previous_sequence + 1 || line.follows_loss) {
      auditor_.AddGap(worker);
      for (auto& [index, run] : earlier_runs_) run.auditor.AddGap(worker);
      commit_seconds.reset();
      if (line.sequence != 0 && !line.follows_loss) {
        findings_.violations.Add("the event log of {} was altered: event {} follows event {}",
                                 worker, line.sequence, previous_sequence);
      }
    }
    previous_sequence = line.sequence;
    const int run_index = line.run_index.value_or(source.unnamed_run_index);
    if (run_index != selection.run_index) {
      const auto run = earlier_runs_.find(run_index);
      if (selection.includes_earlier_runs && run != earlier_runs_.end()) {
        run->second.auditor.AddEvent(worker, line.event);
      }
      return;
    }
    auditor_.AddEvent(worker, line.event);
    if (line.event.kind != EventKind::kCommit) return;
    const double gap_seconds = line.unix_seconds - commit_seconds.value_or(line.unix_seconds);
    max_commit_gap_seconds_ = std::max(max_commit_gap_seconds_, gap_seconds);
    commit_seconds = line.unix_seconds;
  };
  const size_t malformed_count = ReadEventLog(selection.file_system, source.directory, add_event);
  if (malformed_count == 0) return;
  const std::lock_guard lock(mutex_);
  findings_.notes.Add("{} has {} unreadable event lines", worker, malformed_count);
}

void EventAudit::FinishEarlierRuns(const CommitSource& read_commits) {
  for (auto& [run_index, run] : earlier_runs_) {
    const std::vector<CommitRecord> commits = read_commits(run_index, run.findings.violations);
    // Nothing repairs the log of abandoned steps, and the user may delete it.
    const Step last_step(std::ssize(commits));
    if (run.auditor.DiscardCommitsAfter(last_step)) {
      run.findings.notes.Add("the commit logs end at step {}, so later commits are not checked",
                             last_step);
    }
    run.auditor.Finish(commits);
    AppendMessages(run_index, run.findings.violations, findings_.violations);
    AppendMessages(run_index, run.findings.notes, findings_.notes);
  }
}

}  // namespace farpipe
