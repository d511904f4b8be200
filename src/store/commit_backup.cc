#include "store/commit_backup.h"

#include <algorithm>
#include <map>

#include "store/files.h"
#include "store/reported_commits.h"

namespace farpipe {
namespace {

// Returns the intact entries of `steps`, by their digests.
std::map<Digest, CommitRecord> ReadBackup(const StoreReader& reader, const std::set<Step>& steps) {
  FileSystem& file_system = reader.file_system();
  const std::string path = FindReportDirectory(reader) / kCommitBackupName;
  std::map<Digest, CommitRecord> records;
  Bytes bytes;
  try {
    bytes = ReadFilePrefix(file_system, path, SIZE_MAX);
  } catch (const Error&) {
    // Releases before 0.4.0 wrote no backup, and no run depends on it.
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

Bytes EncodeCommitBackupEntry(const CommitRecord& record) {
  Bytes bytes;
  AppendStoredRecord(StoredRecordKind::kCommit, Serialize(record), bytes);
  return bytes;
}

std::vector<CommitRecord> RestoreCommitsFromBackup(Store& store,
                                                   const std::set<Step>& missing_steps) {
  if (missing_steps.empty()) return {};
  const std::map<Digest, CommitRecord> backup = ReadBackup(store.reader(), missing_steps);
  std::vector<CommitRecord> records;
  if (backup.empty()) return records;
  for (auto step = missing_steps.rbegin(); step != missing_steps.rend(); ++step) {
    std::vector<CommitRecord> successor;
    if (!missing_steps.contains(*step + 1)) {
      successor = store.ReadCommits(*step + 1, 1);
    } else if (!records.empty() && records.back().step == *step + 1) {
      successor = {records.back()};
    }
    if (successor.empty()) continue;
    const auto entry = backup.find(successor.front().parent_digest);
    if (entry != backup.end()) records.push_back(entry->second);
  }
  std::ranges::reverse(records);
  if (!records.empty()) store.RestoreCommits(records);
  return records;
}

}  // namespace farpipe
