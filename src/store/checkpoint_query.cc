#include "store/checkpoint_query.h"

#include <algorithm>
#include <set>

#include "base/serialize.h"
#include "stage/shared_buffer.h"
#include "store/retention_files.h"

namespace farpipe {
namespace {

constexpr uint64_t kMinQueryBlockBytes = uint64_t{4} << 20;

// A state has one name in every run that has it.
std::filesystem::path FindCheckpointPath(const StoreReader& reader, const StateInfo& info) {
  std::filesystem::path path = reader.GetCheckpointPath(info);
  if (reader.file_system().Exists(path)) return path;
  for (const CheckpointFile& file : reader.ListAllCheckpointFiles()) {
    if (file.path.filename() == path.filename()) return file.path;
  }
  return path;
}

// Returns the records of `steps`, and then the log's last one.
std::vector<CommitRecord> ReadCommitsOfSteps(const StoreReader& reader,
                                             const std::set<Step>& steps) {
  std::vector<CommitRecord> commits;
  for (const Step step : steps) {
    for (const CommitRecord& record : reader.ReadCommits(step, 1)) commits.push_back(record);
  }
  const std::optional<CommitRecord> last = reader.ReadLastCommit();
  if (last && !steps.contains(last->step)) commits.push_back(*last);
  return commits;
}

void AlignInventory(const RunHistory& history, CheckpointInventory& inventory) {
  inventory.history = history;
  if (inventory.run_index == GetCurrentRunIndex(history)) return;
  for (const CommitRecord& record : std::exchange(inventory.commits, {})) {
    inventory.parent_commits.push_back({inventory.run_index, record});
  }
  inventory.run_index = GetCurrentRunIndex(history);
  for (const RunCommit& commit : inventory.parent_commits) {
    if (IsInLine(history, commit.run_index, commit.record.step)) {
      inventory.commits.push_back(commit.record);
    }
  }
}

// A fork continues a log, and so cannot use the steps after its end.
void RebuildReportedCommits(std::vector<CheckpointInventory>& inventories,
                            bool includes_later_steps) {
  std::vector<StateInfo> states;
  for (const CheckpointInventory& inventory : inventories) {
    states.insert(states.end(), inventory.states.begin(), inventory.states.end());
  }
  for (CheckpointInventory& inventory : inventories) {
    const Step log_end = inventory.commits.empty() ? Step(0) : inventory.commits.back().step;
    for (const ReportedCommit& commit : std::exchange(inventory.reported_commits, {})) {
      if (commit.record.step > log_end && !includes_later_steps) continue;
      const std::optional<CommitRecord> record = RebuildCommitRecord(commit, states);
      if (!record) continue;
      inventory.commits.push_back(*record);
      std::ranges::sort(inventory.commits, {}, &CommitRecord::step);
    }
  }
}

}  // namespace

CheckpointInventory ReadInventory(const StoreReader& directory_reader) {
  const StoreReader reader = directory_reader.SelectRun();
  const RunHistory& history = reader.GetLayout()->history;
  CheckpointInventory inventory{.run_index = reader.GetRunIndex()};
  if (inventory.run_index > 0) inventory.history = history;
  std::set<Step> steps;
  std::set<Step> unlogged_steps;
  std::map<int, std::set<Step>> abandoned_steps;
  for (const CheckpointFile& file : reader.ListAllCheckpointFiles()) {
    const std::optional<CheckpointEntry> entry = reader.ReadCheckpointEntry(file.path);
    if (!entry) continue;
    inventory.states.push_back(entry->info);
    steps.insert(file.step);
    const bool is_in_line = IsInLine(history, file.run_index, file.step);
    (is_in_line ? unlogged_steps : abandoned_steps[file.run_index]).insert(file.step);
  }
  const PinSet pins = inventory.run_index > 0 ? RetentionFiles(reader).ReadPins() : PinSet();
  for (int index = 0; index < inventory.run_index; ++index) {
    const std::set<Step> pinned_steps = ListAbandonedPins(pins, history, index);
    abandoned_steps[index].insert(pinned_steps.begin(), pinned_steps.end());
    for (const CommitRecord& record :
         ReadCommitsOfSteps(reader.SelectRun(index), abandoned_steps[index])) {
      if (IsInLine(history, index, record.step)) continue;
      inventory.parent_commits.push_back({index, record, pinned_steps.contains(record.step)});
    }
  }
  inventory.commits = ReadCommitsOfSteps(reader, steps);
  const Step log_end = inventory.commits.empty() ? Step(0) : inventory.commits.back().step;
  unlogged_steps.insert(steps.begin(), steps.lower_bound(log_end));
  for (const CommitRecord& record : inventory.commits) unlogged_steps.erase(record.step);
  inventory.reported_commits = ReadReportedCommits(reader, inventory.run_index, unlogged_steps);
  return inventory;
}

void MergeRunHistory(RunHistory& newest, const RunHistory& other) {
  const auto [left, right] =
      std::ranges::mismatch(newest, other, {}, &RunRecord::run_id, &RunRecord::run_id);
  if (left != newest.end() && right != other.end()) {
    throw Error(
        "the workers belong to different runs, {} and {}, and neither is a fork of the other; name "
        "only the workers of one",
        newest.back().run_id.ToHex(), other.back().run_id.ToHex());
  }
  newest.insert(newest.end(), right, other.end());
}

void RebuildUnloggedCommits(std::vector<CheckpointInventory>& inventories) {
  RebuildReportedCommits(inventories, /*includes_later_steps=*/true);
}

RunHistory AlignInventories(std::vector<CheckpointInventory>& inventories) {
  RebuildReportedCommits(inventories, /*includes_later_steps=*/false);
  RunHistory history;
  for (const CheckpointInventory& inventory : inventories) {
    MergeRunHistory(history, inventory.history);
  }
  for (CheckpointInventory& inventory : inventories) AlignInventory(history, inventory);
  return history;
}

SharedBytes AnswerCheckpointQuery(const StoreReader& reader, const CheckpointQuery& query,
                                  const std::function<void()>& report_progress) {
  if (!query.state) return SharedBytes(Serialize(ReadInventory(reader)));
  const std::filesystem::path path = FindCheckpointPath(reader.SelectRun(), *query.state);
  if (!query.offset)
    return ReadCheckpointFile(reader.file_system(), path, report_progress).state_bytes;
  CheckpointReader file(ReadCheckpointHeader(reader.file_system(), path));
  const uint64_t size_bytes = file.header().state_size_bytes;
  if (*query.offset >= size_bytes) return {};
  const uint64_t block_bytes = std::max(kMinQueryBlockBytes, size_bytes / kMaxQueryBlockCount + 1);
  Buffer<uint8_t> block(std::min(block_bytes, size_bytes - *query.offset));
  file.ReadBlock(reader.file_system(), path, *query.offset, block.span(), report_progress);
  return ShareBuffer(std::move(block));
}

}  // namespace farpipe
