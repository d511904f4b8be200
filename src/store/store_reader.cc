#include "store/store_reader.h"

#include <algorithm>
#include <map>

#include "base/serialize.h"
#include "config/shared_step.h"
#include "store/files.h"
#include "store/legacy_layout.h"
#include "store/legacy_mixture_check.h"
#include "store/run_directory.h"
#include "store/stored_record.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxMetadataBytes = size_t{16} << 20;
constexpr Step kMaxStep(INT64_MAX);

void AddRunStores(const fs::path& directory, StoreLayout& layout) {
  for (int index = 0; index < std::ssize(layout.history); ++index) {
    layout.stores.push_back(
        {index, GetRunDirectory(directory, index, layout.history[index].run_id)});
  }
}

// Returns each store with FindLastSharedStep of its run and the one at `run_index`, the greatest
// first. An inventory calls it for every run, so it takes one pass over the history.
std::vector<std::pair<Step, const RunStore*>> RankStores(const StoreLayout& layout, int run_index) {
  const RunHistory& history = layout.history;
  std::vector<std::optional<Step>> steps(std::max<size_t>(history.size(), 1));
  steps.at(run_index) = Step(INT64_MAX);
  for (int index = run_index; index > 0; index = history[index].parent_index) {
    steps[history[index].parent_index] = std::min(*steps[index], history[index].fork_step);
  }
  for (size_t index = 1; index < history.size(); ++index) {
    const RunRecord& fork = history[index];
    if (!steps[index]) steps[index] = std::min(steps[fork.parent_index].value(), fork.fork_step);
  }
  std::vector<std::pair<Step, const RunStore*>> stores;
  stores.reserve(layout.stores.size());
  for (const RunStore& store : layout.stores) {
    stores.emplace_back(steps.at(store.run_index).value(), &store);
  }
  std::ranges::stable_sort(stores, std::greater(), [](const auto& entry) { return entry.first; });
  return stores;
}

CommitLog OpenLog(FileSystem& file_system, const RunStore& store) {
  return {file_system, store.directory / kCommitDirectoryName};
}

// A migration removes a name only after it has made the new one, so readers try the old one first.
StoreLayout ReadStoreLayout(FileSystem& file_system, const fs::path& directory,
                            RunHistory history) {
  StoreLayout layout{std::move(history)};
  if (HasLegacyFiles(file_system, directory)) {
    layout.stores = ReadLegacyLayout(file_system, directory, layout.history).stores;
    // A fork of an earlier release may have completed since the history was read.
    std::erase_if(layout.stores, [&](const RunStore& store) {
      return store.run_index > GetCurrentRunIndex(layout.history);
    });
    layout.legacy_store_count = layout.stores.size();
  }
  AddRunStores(directory, layout);
  if (!layout.history.empty()) return layout;
  for (const RunDirectory& run : ListRunDirectories(file_system, directory)) {
    if (run.run_index == 0) layout.stores.push_back({0, run.path});
  }
  return layout;
}

using CheckpointFileMap =
    std::map<std::pair<std::string, int>, CheckpointFile>;  // By name and run.

bool IsFileCommitted(const std::vector<CommitRecord>& records, const CheckpointFile& file) {
  return !records.empty() && std::ranges::any_of(records[0].state_digests, [&](Digest digest) {
    return file.path.stem().native().ends_with(digest.ToHex());
  });
}

// A backup of an earlier release that is updated without deletions keeps an abandoned run's
// checkpoints at the top level, where they would count as the fork's. A diverged state of the fork
// is no leftover.
bool IsLeftoverOfOtherRun(FileSystem& file_system, const StoreReader& reader,
                          const RunHistory& history, const CheckpointFileMap& files,
                          const CheckpointFile& file) {
  if (file.run_index == 0 ||
      file.path.parent_path() != reader.GetDirectory() / kCheckpointDirectoryName) {
    return false;
  }
  const auto records = reader.SelectRun(file.run_index).ReadCommits(file.step, 1);
  if (IsFileCommitted(records, file)) return false;
  for (int index = 0; index < file.run_index; ++index) {
    if (history[index].run_id != history[file.run_index].run_id &&
        FindComputingRun(history, index, file.step) == index &&
        (files.contains({file.path.filename(), index}) ||
         IsFileCommitted(reader.SelectRun(index).ReadCommits(file.step, 1), file))) {
      return true;
    }
  }
  // The user may have removed parents/.
  try {
    return !records.empty() && HasOtherDefinition(file_system, file.path, history[file.run_index]);
  } catch (const Error&) {
    return false;  // Whoever loads the file reports that.
  }
}

}  // namespace

struct StoreReader::SharedLog {
  CommitLog log;
  Step last_step;  // Its later records belong to another lineage.
};

Bytes EncodeStoreMetadata(const StoreMetadata& metadata) {
  Bytes bytes;
  AppendStoredRecord(StoredRecordKind::kMetadata, Serialize(metadata), bytes, kStoreFormatVersion);
  return bytes;
}

// Appending "" and taking the parent removes a trailing separator.
StoreReader::StoreReader(FileSystem& file_system, const fs::path& directory)
    : file_system_(file_system), directory_((fs::absolute(directory) / "").parent_path()) {}

StoreReader::StoreReader(FileSystem& file_system, const fs::path& directory, RunHistory history)
    : StoreReader(file_system, directory) {
  run_index_ = GetCurrentRunIndex(history);
  StoreLayout layout{std::move(history)};
  AddRunStores(directory_, layout);
  layout_ = std::make_shared<const StoreLayout>(std::move(layout));
}

StoreReader StoreReader::SelectRun(std::optional<int> run_index) const {
  StoreReader reader = *this;
  reader.layout_ = GetLayout();
  const int current_index = GetCurrentRunIndex(reader.layout_->history);
  reader.run_index_ = run_index.value_or(layout_ ? run_index_ : current_index);
  if (reader.run_index_ < 0 || reader.run_index_ > current_index) {
    throw Error("{} has no run {}", directory_.string(), reader.run_index_);
  }
  return reader;
}

StoreReader StoreReader::IncludeLegacyStores() const {
  StoreReader reader = SelectRun();
  reader.layout_ = std::make_shared<const StoreLayout>(
      ReadStoreLayout(file_system_, directory_, reader.layout_->history));
  return reader;
}

std::shared_ptr<const StoreLayout> StoreReader::GetLayout() const {
  if (layout_) return layout_;
  return std::make_shared<const StoreLayout>(
      ReadStoreLayout(file_system_, directory_, ReadRunHistory(directory_, file_system_)));
}

int StoreReader::GetRunIndex() const { return SelectRun().run_index_; }

std::optional<StoreMetadata> StoreReader::ReadMetadata(const std::string& path) const {
  if (!file_system_.Exists(path)) return std::nullopt;
  const Bytes bytes = ReadFilePrefix(file_system_, path, kMaxMetadataBytes);
  ByteSpan input = bytes;
  return ConsumeStoredValue<StoreMetadata>(StoredRecordKind::kMetadata, input, path);
}

void StoreReader::CheckReadable() const {
  if (file_system_.Exists(GetMetadataPath())) {
    ReadFilePrefix(file_system_, GetMetadataPath(), kMaxMetadataBytes);
  }
  Step end_step;
  for (const auto& [log, last_step] : ListLogs()) {
    if (last_step <= end_step) continue;
    log.CheckReadable();
    end_step =
        std::max(end_step, std::min(last_step, log.ReadLast().value_or(CommitRecord()).step));
  }
}

std::vector<CheckpointEntry> StoreReader::ListCheckpoints() const {
  std::vector<CheckpointEntry> entries;
  for (const fs::path& path : ListCheckpointPaths()) {
    if (std::optional<CheckpointEntry> entry = ReadCheckpointEntry(path)) {
      entries.push_back(std::move(*entry));
    }
  }
  return entries;
}

std::optional<CheckpointEntry> StoreReader::ReadCheckpointEntry(const fs::path& path) const try {
  return ReadCheckpointHeader(file_system_, path).entry;
} catch (const DamageError&) {
  return std::nullopt;
} catch (const Error& error) {
  const auto* file_error = dynamic_cast<const FileError*>(&error);
  const bool is_media_error = file_error != nullptr && file_error->IsMediaError();
  if (!is_media_error && file_system_.Exists(path)) throw;
  return std::nullopt;
}

SharedBytes StoreReader::LoadCheckpoint(const StateInfo& info) const {
  return ReadCheckpointFile(file_system_, GetCheckpointPath(info)).state_bytes;
}

std::vector<StoreReader::SharedLog> StoreReader::ListLogs() const {
  if (!layout_) return SelectRun().ListLogs();
  std::vector<SharedLog> logs;
  for (const auto& [last_step, store] : RankStores(*layout_, run_index_)) {
    logs.push_back({OpenLog(file_system_, *store), last_step});
  }
  return logs;
}

std::vector<CommitRecord> StoreReader::ReadCommits(Step first_step, size_t count) const {
  if (!layout_) return SelectRun().ReadCommits(first_step, count);
  const auto logs = RankStores(*layout_, run_index_);
  std::vector<CommitRecord> records;
  for (size_t index = 0, failure_count = 0; failure_count < logs.size() && records.size() < count;
       index = (index + 1) % logs.size()) {
    const Step step = first_step + std::ssize(records);
    const int64_t shared_count = std::max<int64_t>(logs[index].first - step + 1, 0);
    std::vector<CommitRecord> part =
        OpenLog(file_system_, *logs[index].second)
            .Read(step, std::min<size_t>(count - records.size(), shared_count));
    failure_count = part.empty() ? failure_count + 1 : 1;
    std::ranges::move(part, std::back_inserter(records));
  }
  return records;
}

std::optional<std::pair<StoreReader::SharedLog, CommitRecord>> StoreReader::FindLastCommit() const {
  if (!layout_) return SelectRun().FindLastCommit();
  std::optional<std::pair<SharedLog, CommitRecord>> found;
  for (const auto& [last_step, store] : RankStores(*layout_, run_index_)) {
    if (found && last_step <= found->second.step) break;
    const SharedLog shared{OpenLog(file_system_, *store), last_step};
    std::optional<CommitRecord> last = shared.log.ReadLast();
    if (last && last->step > shared.last_step) {
      std::vector<CommitRecord> records = shared.log.Read(shared.last_step, 1);
      if (records.empty()) records = shared.log.ReadIntact(Step(1), shared.last_step);
      last = records.empty() ? std::nullopt : std::optional(records.back());
    }
    if (last && (!found || last->step > found->second.step)) found.emplace(shared, *last);
  }
  return found;
}

std::optional<CommitRecord> StoreReader::ReadLastCommit() const {
  const auto found = FindLastCommit();
  return found ? std::optional(found->second) : std::nullopt;
}

std::vector<CommitRecord> StoreReader::ReadIntactCommits(Step first_step, Step last_step) const {
  std::map<Step, CommitRecord> records_by_step;
  for (const SharedLog& shared : ListLogs()) {
    if (std::ssize(records_by_step) > last_step - first_step) break;
    for (CommitRecord& record :
         shared.log.ReadIntact(first_step, std::min(last_step, shared.last_step))) {
      records_by_step.try_emplace(record.step, std::move(record));
    }
  }
  std::vector<CommitRecord> records;
  records.reserve(records_by_step.size());
  for (auto& [step, record] : records_by_step) records.push_back(std::move(record));
  return records;
}

Step StoreReader::FindIntactStep(Step first_step, Step end_step) const {
  for (Step step = first_step; step < end_step;) {
    const Step next_step =
        std::min(CommitLog::GetSegmentStart(step) + CommitLog::kStepsPerSegment, end_step);
    const std::vector<CommitRecord> records = ReadIntactCommits(step, next_step - 1);
    if (!records.empty()) return records.front().step;
    step = next_step;
  }
  return end_step;
}

CommitLogScan StoreReader::ScanCommits(Digest run_id,
                                       const std::function<void(CommitRecord)>& visit_record,
                                       Step first_required_step) const {
  const auto found = FindLastCommit();
  const SharedLog shared =
      found ? found->first : SharedLog{CommitLog(file_system_, GetCommitDirectory()), kMaxStep};
  return shared.log.Scan(
      run_id,
      [&](CommitRecord record) {
        if (record.step <= shared.last_step) visit_record(std::move(record));
      },
      first_required_step);
}

fs::path StoreReader::FindRunFile(const std::string& name) const {
  if (!layout_) return SelectRun().FindRunFile(name);
  std::vector<fs::path> paths;
  for (auto store = layout_->stores.rbegin(); store != layout_->stores.rend(); ++store) {
    if (store->run_index == run_index_) paths.push_back(store->directory / name);
  }
  if (paths.empty()) return directory_ / name;
  if (paths.size() == 1) return paths.front();
  const auto path =
      std::ranges::find_if(paths, std::bind_front(&FileSystem::Exists, &file_system_));
  return path != paths.end() ? *path : paths.front();
}

fs::path StoreReader::GetCheckpointPath(const StateInfo& info) const {
  if (!layout_) return SelectRun().GetCheckpointPath(info);
  const RunHistory& history = layout_->history;
  const fs::path name = fs::path(kCheckpointDirectoryName) / GetCheckpointFileName(info);
  const int run_index = FindComputingRun(history, run_index_, info.step);
  for (const RunStore& store : std::span(layout_->stores).first(layout_->legacy_store_count)) {
    if (FindComputingRun(history, store.run_index, info.step) == run_index &&
        file_system_.Exists(store.directory / name)) {
      return store.directory / name;
    }
  }
  const Digest run_id = history.empty() ? info.run_id : history[run_index].run_id;
  return GetRunDirectory(directory_, run_index, run_id) / name;
}

std::vector<fs::path> StoreReader::ListCheckpointPaths() const {
  if (!layout_) return SelectRun().ListCheckpointPaths();
  std::vector<fs::path> paths;
  for (CheckpointFile& file : ListAllCheckpointFiles()) {
    if (file.run_index == FindComputingRun(layout_->history, run_index_, file.step)) {
      paths.push_back(std::move(file.path));
    }
  }
  return paths;
}

std::vector<CheckpointFile> StoreReader::ListAllCheckpointFiles() const {
  const std::shared_ptr<const StoreLayout> layout = GetLayout();
  CheckpointFileMap files_by_name;
  for (const RunStore& store : layout->stores) {
    const fs::path directory = store.directory / kCheckpointDirectoryName;
    for (const std::string& name : file_system_.ListDirectory(directory)) {
      if (ParseCheckpointFileSuffix(name) != "") continue;
      const Step step = ParseCheckpointFileStep(name);
      const int run_index = FindComputingRun(layout->history, store.run_index, step);
      files_by_name.try_emplace({name, run_index},
                                CheckpointFile{run_index, step, directory / name});
    }
  }
  std::vector<CheckpointFile> files;
  files.reserve(files_by_name.size());
  StoreReader reader = *this;
  reader.layout_ = layout;
  for (const auto& [key, file] : files_by_name) {
    if (!IsLeftoverOfOtherRun(file_system_, reader, layout->history, files_by_name, file)) {
      files.push_back(file);
    }
  }
  return files;
}

}  // namespace farpipe
