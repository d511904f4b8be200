#include "audit/verifier.h"

#include <mutex>
#include <nlohmann/json.hpp>
#include <sstream>

#include "audit/event_audit.h"
#include "data/input_record.h"
#include "kernels/thread_pool.h"
#include "stage/state_format.h"
#include "store/files.h"
#include "store/retention_files.h"
#include "store/state_directories.h"
#include "store/store_reader.h"
#include "store/stored_record.h"

namespace farpipe {
namespace {

using Path = std::filesystem::path;
using ReadersByDirectory = std::map<Path, StoreReader>;

// Extends `commits` with the log of `worker`, which must agree with them.
CommitLogScan MergeCommitLog(const std::string& worker, const StoreReader& reader, Digest run_id,
                             std::vector<CommitRecord>& commits, MessageList& violations) {
  bool has_forked = false;
  return reader.ScanCommits(run_id, [&](CommitRecord record) {
    const size_t index = record.step.value() - 1;
    if (has_forked) return;
    if (index == commits.size()) return commits.push_back(std::move(record));
    has_forked = record != commits[index];
    if (!has_forked) return;
    violations.Add("promise 1: the commit log of {} differs from another at step {}", worker,
                   record.step);
  });
}

// In a run in progress, each kind of evidence is written after the kind that confirms it. So it is
// read in the opposite order: reports, events, commit logs, checkpoints.
class Verifier {
 public:
  Verifier(FileSystem& file_system, const ReadersByDirectory& readers)
      : file_system_(file_system), readers_(readers) {
    auditor_.AcceptUnusedResults();
  }

  void ReadReport(const Path& path) {
    if (!file_system_.Exists(path)) return;
    reports_[path] =
        AsText(ReadFilePrefix(*file_system_.OpenFile(path, OpenMode::kRead), SIZE_MAX));
  }

  // Only a directory of the same run may be skipped for having missed a fork.
  void CheckSameLineage(const std::vector<Path>& workers) {
    const auto list_run_ids = [&](const StoreReader& reader) {
      std::vector<Digest> ids;
      for (const RunRecord& run : reader.GetLayout()->history) ids.push_back(run.run_id);
      if (!ids.empty()) return ids;
      MessageList ignored;  // ReadCommitLog reports damage.
      if (const auto id = ReadRunId(reader, ignored)) ids = {*id};
      return ids;
    };
    // Without a fork, no worker is skipped, and ReadCommitLog compares their runs.
    if (run_index_ == 0) return;
    const std::vector<Digest> expected_ids = list_run_ids(readers_.at(workers.front()));
    for (const auto& [directory, reader] : readers_) {
      const std::vector<Digest> ids = list_run_ids(reader);
      // The directory of a single run does not say which index that run has.
      if (ids.size() == 1 && std::ranges::count(expected_ids, ids.front()) > 0) continue;
      const auto [id, expected_id] = std::ranges::mismatch(ids, expected_ids);
      if (id == ids.end() || expected_id == expected_ids.end()) continue;
      violations_.Add("{} belongs to run {}, and {} to run {}", directory.string(), id->ToHex(),
                      workers.front().string(), expected_id->ToHex());
    }
  }

  // Returns the workers that are in the newest run, and reads the reports of that run. A directory
  // that missed a fork still has the parent's commits.
  std::vector<Path> SelectNewestRun(std::vector<Path> workers,
                                    const std::vector<Path>& directories) {
    for (const Path& worker : workers) {
      run_index_ = std::max(run_index_, readers_.at(worker).GetRunIndex());
    }
    for (const auto& [directory, reader] : readers_) {
      if (reader.GetRunIndex() != run_index_) {
        notes_.Add("{} {}, and is skipped", directory.string(),
                   reader.GetRunIndex() > run_index_ ? "is in a later fork than its workers"
                                                     : "has not switched to the newest fork");
        std::erase(workers, directory);
      } else if (std::ranges::count(directories, directory) > 0) {
        ReadReport(reader.GetDirectory() / kCommitsName);
        ReadReport(reader.FindRunFile(kCommitsName));
      }
    }
    return workers;
  }

  // Thread-safe.
  void ReadEvents(const std::string& worker) { events_.ReadEvents(worker, readers_.at(worker)); }

  void AuditEarlierRuns(const std::vector<Path>& workers) {
    events_.FinishEarlierRuns([&](int run_index, MessageList& violations) {
      std::vector<CommitRecord> commits;
      for (const Path& worker : workers) {
        const StoreReader reader = readers_.at(worker).SelectRun(run_index);
        // ReadCommitLog has reported a directory of another run.
        if (reader.GetLayout()->history.front().run_id != report_.run_id) continue;
        MergeCommitLog(worker, reader, report_.run_id, commits, violations);
      }
      return commits;
    });
  }

  void ReadCommitLog(const std::string& worker) {
    const StoreReader& reader = readers_.at(worker);
    const std::optional<Digest> run_id = ReadRunId(reader, violations_);
    if (!run_id) return;
    if (report_.worker_count++ == 0) report_.run_id = *run_id;
    if (*run_id != report_.run_id) {
      return violations_.Add("{} belongs to run {}, and other directories to run {}", worker,
                             run_id->ToHex(), report_.run_id.ToHex());
    }
    ReportDamage(MergeCommitLog(worker, reader, *run_id, commits_, violations_));
  }

  // Reads headers only.
  void CheckLastCommit(const std::vector<Path>& workers, const std::vector<Path>& all_workers,
                       bool has_all_workers) {
    if (commits_.empty()) return;
    const CommitRecord& last = commits_.back();
    std::set<Digest> digests;
    // A skipped worker may be the only holder of a stage of the fork's origin.
    for (const Path& worker : all_workers) {
      if (std::ranges::count(workers, worker) > 0) continue;
      const StoreReader& reader = readers_.at(worker);
      for (const CheckpointFile& file : reader.ListAllCheckpointFiles()) {
        if (const auto entry = reader.ReadCheckpointEntry(file.path))
          digests.insert(entry->info.digest);
      }
    }
    std::set<Stage> advanced_stages;
    for (const Path& worker : workers) {
      // Up to release 0.3.0, a crash could tear the append of a commit interval.
      const auto policy = RetentionFiles(file_system_, worker).ReadPolicy();
      const bool is_torn = policy && !policy->IsCheckpointStep(last.step);
      for (const CheckpointEntry& entry : readers_.at(worker).ListCheckpoints()) {
        digests.insert(entry.info.digest);
        if (entry.info.step > last.step && (is_torn || HasCommitAfter(worker, last.step))) {
          advanced_stages.insert(entry.info.stage);
        }
      }
    }
    // A later commit lets the workers delete the listed files before their headers are read.
    const auto has_advanced = [&](const Path& worker) { return HasCommitAfter(worker, last.step); };
    if (has_all_workers && std::ranges::any_of(workers, has_advanced)) return;
    for (Stage stage(0); stage.value() < std::ssize(last.state_digests); ++stage) {
      if (digests.contains(last.state_digests[stage.value()])) continue;
      if (advanced_stages.contains(stage)) continue;
      (has_all_workers ? violations_ : notes_)
          .Add("promise 1: no given directory holds stage {} of the last commit, step {}", stage,
               last.step);
    }
  }

  // Thread-safe. Returns nothing if the file is damaged or was deleted.
  std::optional<StateInfo> VerifyCheckpoint(const Path& path) {
    try {
      const CheckpointHeader header = ReadCheckpointHeader(file_system_, path);
      const SharedBytes first_block = VerifyCheckpointFile(file_system_, path, header);
      const StateInfo& info = header.entry.info;
      CheckRunId(info.run_id, report_.run_id, path.native());
      StateInfo described = ParseStateHeader(first_block.span(), header.state_size_bytes);
      described.digest = info.digest;
      if (described != info) {
        throw DamageError("{} has a header that does not describe its state", path.string());
      }
      const std::lock_guard lock(mutex_);
      ++report_.checkpoint_count;
      return info;
    } catch (const Error& error) {
      const std::lock_guard lock(mutex_);
      if (file_system_.Exists(path)) violations_.Add("{}", error.what());
      return std::nullopt;
    }
  }

  // Thread-safe.
  void AddCheckpoint(const std::string& worker, const Path& path) {
    const std::optional<StateInfo> info = VerifyCheckpoint(path);
    if (!info) return;
    const std::lock_guard lock(mutex_);
    auditor_.AddCheckpoint(worker, *info);
    states_[info->digest] = *info;
  }

  // Thread-safe. Their steps are not in the current lineage, so no event refers to them.
  void VerifyAbandonedPins(const StoreReader& reader) {
    if (run_index_ == 0) return;
    const RunHistory& history = reader.GetLayout()->history;
    const PinSet pins = RetentionFiles(reader).ReadPins();
    std::set<std::pair<int, Step>> pinned_steps;  // Each with the run that computed it.
    for (int index = 0; index < run_index_; ++index) {
      for (const Step step : ListAbandonedPins(pins, history, index)) {
        pinned_steps.emplace(FindComputingRun(history, index, step), step);
      }
    }
    for (const CheckpointFile& file : reader.ListAllCheckpointFiles()) {
      if (!pinned_steps.contains({file.run_index, file.step})) continue;
      VerifyCheckpoint(file.path);
      const CommitLog log(file_system_, reader.SelectRun(file.run_index).GetCommitDirectory());
      if (!log.IsInSegmentFile(file.step)) {
        for (const Path& path :
             log.Scan(report_.run_id, [](const CommitRecord&) {}).damaged_paths) {
          const std::lock_guard lock(mutex_);
          violations_.Add("{} is damaged, and its log lacks the pinned step {}", path.string(),
                          file.step);
        }
      }
      if (HasEarlierCommit(file.run_index, file.step, std::nullopt)) continue;
      const std::lock_guard lock(mutex_);
      violations_.Add("{} lacks the pinned step {}, and so does every other given log",
                      reader.SelectRun(file.run_index).GetCommitDirectory().string(), file.step);
    }
  }

  // A named object that is absent may still be on its way.
  void VerifyInputs(const Path& directory) {
    for (const InputReference& reference : ListInputReferences(directory)) {
      const Path path = GetInputObjectPath(directory, reference.digest);
      if (!file_system_.Exists(path) || ReadInputObject(directory, reference.digest)) continue;
      violations_.Add("{} is damaged: it does not have the digest in its name", path.string());
    }
  }

  VerificationReport Finish(bool has_all_workers) {
    for (const CommitRecord& record : commits_) CheckRecord(record);
    for (const auto& [path, text] : reports_) CheckReport(path, text, has_all_workers);
    report_.run_index = run_index_;
    report_.last_step = Step(std::ssize(commits_));
    report_.event_count = events_.event_count();
    report_.max_commit_gap_seconds = events_.max_commit_gap_seconds();
    report_.coverage = auditor_.Finish(commits_);
    return report_;
  }

 private:
  void ReportDamage(const CommitLogScan& scan) {
    if (scan.damage_report.empty()) return;
    (scan.is_torn ? notes_ : violations_).Add("{}", scan.damage_report);
  }

  // Whether any log of the run at `run_index` has `step`, with `digest` if that is given.
  bool HasEarlierCommit(int run_index, Step step,
                        const std::optional<nlohmann::json>& digest) const {
    return std::ranges::any_of(readers_, [&](const auto& entry) {
      const StoreReader& reader = entry.second;
      if (reader.GetRunIndex() < run_index) return false;
      const std::vector<CommitRecord> records = reader.SelectRun(run_index).ReadCommits(step, 1);
      return !records.empty() && (!digest || *digest == ComputeCommitDigest(records[0]).ToHex());
    });
  }

  // A top-level report describes an earlier run until the next start rebuilds it.
  bool IsStaleView(const Path& path, Step step, nlohmann::json line) const {
    const auto has_view = [&](const auto& entry) {
      return entry.second.GetDirectory() == path.parent_path();
    };
    if (!line.is_object() || std::ranges::none_of(readers_, has_view)) return false;
    if (step.value() <= std::ssize(commits_) &&
        line["digest"] == ComputeCommitDigest(commits_[step.value() - 1]).ToHex()) {
      return false;
    }
    for (int index = 0; index < run_index_; ++index) {
      if (HasEarlierCommit(index, step, std::make_optional(line["digest"]))) return true;
    }
    return false;
  }

  bool HasCommitAfter(const Path& worker, Step step) const {
    return !readers_.at(worker).ReadCommits(step + 1, 1).empty();
  }

  static std::optional<Digest> ReadRunId(const StoreReader& reader, MessageList& damage_reports) {
    try {
      if (const auto metadata = reader.ReadMetadata()) return metadata->run_id;
    } catch (const DamageError& error) {
      damage_reports.Add("{}", error.what());
    }
    const std::vector<CommitRecord> records = reader.ReadCommits(Step(1), 1);
    if (records.empty()) return std::nullopt;
    return records.front().parent_digest;
  }

  // Where all states of a step are present, they must fit together and yield its record.
  void CheckRecord(const CommitRecord& record) {
    report_.committed_state_count += record.state_digests.size();
    std::vector<StateInfo> states;
    for (const Digest digest : record.state_digests) {
      if (!states_.contains(digest)) return;
      states.push_back(states_.at(digest));
    }
    try {
      if (states.empty()) throw Error("it names no state");
      const CommitRecord* parent = record.step > Step(1) ? &record - 1 : nullptr;
      if (AssembleCommitRecord(parent, states, record.validation_loss) != record) {
        throw Error("its states yield another record");
      }
    } catch (const Error& error) {
      violations_.Add("promise 1: the commit of step {} is inconsistent: {}", record.step,
                      error.what());
    }
  }

  void CheckReport(const Path& path, const std::string& text, bool has_all_workers) {
    std::istringstream lines(text);
    std::string line;
    // An unterminated last line is still being written.
    for (size_t index = 0; std::getline(lines, line) && !lines.eof(); ++index) {
      nlohmann::json json = nlohmann::json::parse(line, nullptr, false);
      const Step step(static_cast<int64_t>(index) + 1);
      if (run_index_ > 0 && IsStaleView(path, step, json)) {
        return notes_.Add("{} describes an earlier run from step {}; the next start rebuilds it",
                          path.string(), step);
      }
      if (index >= commits_.size()) {
        // A worker reports a commit once any log has it, which may be before its own log does.
        return (has_all_workers ? violations_ : notes_)
            .Add("promise 1: {} reports step {}, but the given commit logs end at step {}",
                 path.string(), index + 1, commits_.size());
      }
      const CommitRecord& record = commits_[index];
      if (!json.is_object() || json["step"] != record.step.value() ||
          json["digest"] != ComputeCommitDigest(record).ToHex() || json["loss"] != record.loss ||
          json["validation_loss"] !=
              (record.validation_loss ? nlohmann::json(*record.validation_loss) : nullptr)) {
        return violations_.Add("line {0} of {1} differs from the commit of step {0}", index + 1,
                               path.string());
      }
    }
  }

  FileSystem& file_system_;
  const ReadersByDirectory& readers_;
  int run_index_ = 0;  // Of the newest run that a worker has.
  std::mutex mutex_;
  VerificationReport report_;
  MessageList& violations_ = report_.findings.violations;
  MessageList& notes_ = report_.findings.notes;
  HistoryAuditor auditor_{report_.findings, std::nullopt};
  EventAudit events_{auditor_, report_.findings};
  std::map<Path, std::string> reports_;  // The text of each commits.jsonl.
  std::vector<CommitRecord> commits_;    // The longest log.
  std::map<Digest, StateInfo> states_;   // Of the intact checkpoints.
};

ReadersByDirectory OpenReaders(FileSystem& file_system, std::vector<Path> directories,
                               const std::vector<Path>& workers) {
  directories.insert(directories.end(), workers.begin(), workers.end());
  ReadersByDirectory readers;
  for (const Path& directory : directories) {
    readers.emplace(directory, StoreReader(file_system, directory).SelectRun());
  }
  return readers;
}

bool HaveSameStores(const ReadersByDirectory& left, const ReadersByDirectory& right) {
  const auto get_stores = [](const auto& entry) { return entry.second.GetLayout()->stores; };
  return std::ranges::equal(left, right, {}, get_stores, get_stores);
}

VerificationReport VerifyNewestRun(FileSystem& file_system, const std::vector<Path>& directories,
                                   const std::vector<Path>& all_workers,
                                   const ReadersByDirectory& readers, bool has_all_workers,
                                   ThreadPool& pool) {
  Verifier verifier(file_system, readers);
  const std::vector<Path> workers = verifier.SelectNewestRun(all_workers, directories);
  verifier.CheckSameLineage(workers);
  pool.ParallelFor(workers.size(), [&](size_t index) { verifier.ReadEvents(workers[index]); });
  for (const Path& worker : workers) verifier.ReadCommitLog(worker);
  verifier.CheckLastCommit(workers, all_workers, has_all_workers);
  pool.ParallelFor(workers.size(), [&](size_t index) {
    const Path& worker = workers[index];
    for (const Path& path : readers.at(worker).ListCheckpointPaths()) {
      verifier.AddCheckpoint(worker, path);
    }
    verifier.VerifyAbandonedPins(readers.at(worker));
  });
  verifier.AuditEarlierRuns(workers);
  std::set<Path> input_directories(directories.begin(), directories.end());
  input_directories.insert(workers.begin(), workers.end());
  for (const Path& directory : input_directories) verifier.VerifyInputs(directory);
  return verifier.Finish(has_all_workers);
}

}  // namespace

VerificationReport VerifyRun(FileSystem& file_system, const std::vector<Path>& directories,
                             bool has_all_workers, ThreadPool& pool) {
  std::vector<Path> workers;
  for (const Path& directory : directories) {
    const std::vector<Path> state_directories = ListStateDirectories(file_system, directory);
    if (state_directories.empty()) {
      throw Error("{} is neither the output directory of a run nor a worker's state directory",
                  directory.string());
    }
    for (const Path& worker : state_directories) {
      has_all_workers |= worker != directory;
      if (std::count(workers.begin(), workers.end(), worker) == 0) workers.push_back(worker);
    }
  }
  // A fork or a migration changes which files belong together.
  while (true) {
    const ReadersByDirectory readers = OpenReaders(file_system, directories, workers);
    const auto is_unchanged = [&] {
      return HaveSameStores(OpenReaders(file_system, directories, workers), readers);
    };
    try {
      VerificationReport report =
          VerifyNewestRun(file_system, directories, workers, readers, has_all_workers, pool);
      if (is_unchanged()) return report;
    } catch (const Error&) {
      if (is_unchanged()) throw;
    }
  }
}

}  // namespace farpipe
