#include "store/commit_backup.h"

#include <algorithm>
#include <map>

#include "store/files.h"
#include "store/reported_commits.h"
#include "store/stored_record.h"

namespace farpipe {
namespace {

constexpr const char* kCommitBackupName = "commits.backup";

// Returns the intact entries of `steps`, by their digests.
std::map<Digest, CommitRecord> ReadBackup(FileSystem& file_system, const std::string& path,
                                          const std::set<Step>& steps) {
  std::map<Digest, CommitRecord> records;
  Bytes bytes;
  try {
    bytes = ReadFilePrefix(file_system, path, SIZE_MAX);
  } catch (const Error&) {
    // No run depends on the file.
  }
  for (ByteSpan input = bytes; !input.empty();) {
    const ByteSpan entry = input;
    try {
      auto record = ConsumeStoredValue<CommitRecord>(StoredRecordKind::kCommit, input, path);
      if (steps.contains(record.step)) records.emplace(ComputeCommitDigest(record), record);
    } catch (const DamageError&) {
      input = FindStoredRecord(StoredRecordKind::kCommit, entry.subspan(1));
    }
  }
  return records;
}

}  // namespace

std::vector<CommitRecord> ReadMissingCommitsFromBackup(const StoreReader& reader) {
  const std::filesystem::path path = FindReportDirectory(reader) / kCommitBackupName;
  if (!reader.file_system().Exists(path)) return {};
  const Step last_step = reader.ReadLastCommit().value_or(CommitRecord()).step;
  std::set<Step> missing_steps;
  for (Step step(1); step < last_step;) {
    const Step end_step = std::min(step + CommitLog::kStepsPerSegment, last_step);
    const std::vector<CommitRecord> intact = reader.ReadIntactCommits(step, end_step - 1);
    for (; step < end_step; ++step) {
      if (!std::ranges::binary_search(intact, step, {}, &CommitRecord::step)) {
        missing_steps.insert(step);
      }
    }
  }
  if (missing_steps.empty()) return {};
  const std::map<Digest, CommitRecord> backup =
      ReadBackup(reader.file_system(), path, missing_steps);
  std::vector<CommitRecord> records;
  for (auto step = missing_steps.rbegin(); step != missing_steps.rend(); ++step) {
    std::vector<CommitRecord> successor;
    if (!missing_steps.contains(*step + 1)) {
      successor = reader.ReadCommits(*step + 1, 1);
    } else if (!records.empty() && records.back().step == *step + 1) {
      successor = {records.back()};
    }
    if (successor.empty()) continue;
    const auto entry = backup.find(successor.front().parent_digest);
    if (entry != backup.end()) records.push_back(entry->second);
  }
  std::ranges::reverse(records);
  return records;
}

}  // namespace farpipe
