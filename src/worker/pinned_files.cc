#include "worker/pinned_files.h"

#include "base/serialize.h"
#include "stage/state_format.h"

namespace farpipe {
namespace {

// `parts` begin the state of `key`, and are not verified yet.
StateInfo ParseReceivedInfo(const SharedFileKey& key, Digest run_id,
                            std::span<const SharedBytes> parts) try {
  std::string block;
  for (const SharedBytes& part : parts) block += AsText(part.span());
  StateInfo info = ParseStateHeader(AsBytes(block), key.size_bytes);
  if (info.run_id != run_id || info.step != Step(key.step) ||
      info.stage != Stage(key.stage_index)) {
    throw Error("it is of another run, step or stage");
  }
  info.digest = key.digest;
  return info;
} catch (const Error& error) {
  throw DamageError("the received state of pinned step {} is damaged: {}", key.step, error.what());
}

}  // namespace

SharedFileKey PinnedFiles::GetLogKey(int run_index, Step step) {
  if (!log_keys_.contains({run_index, step.value()})) {
    ReadLog({SharedFileKind::kPinnedLog, run_index, step.value()});
  }
  return log_keys_.at({run_index, step.value()});
}

void PinnedFiles::AddStates(int run_index, const CommitRecord& commit) {
  const StoreReader reader = reader_.SelectRun(run_index);
  StateInfo info;
  info.step = commit.step;
  for (; info.stage.value() < std::ssize(commit.state_digests); ++info.stage) {
    info.digest = commit.state_digests[info.stage.value()];
    const std::filesystem::path path = reader.GetCheckpointPath(info);
    try {
      const CheckpointHeader header = ReadCheckpointHeader(reader.file_system(), path);
      states_[{SharedFileKind::kPinnedState, run_index, commit.step.value(),
               static_cast<int>(info.stage.value()), info.digest, header.state_size_bytes}] = {
          header, path};
    } catch (const Error&) {
      continue;  // This disk has no usable copy of the stage.
    }
  }
}

void PinnedFiles::AddFiles(const PinSet& pins, SharedFileList& list) {
  std::set<SharedFileKey>& keys = list.keys;
  std::set<StepId> unlogged_steps;
  states_.clear();
  for (int pin_run_index = 0; pin_run_index < GetCurrentRunIndex(history_); ++pin_run_index) {
    for (const Step step : ListAbandonedPins(pins, history_, pin_run_index)) {
      const int run_index = FindComputingRun(history_, pin_run_index, step);
      const std::vector<CommitRecord> commits = reader_.SelectRun(run_index).ReadCommits(step, 1);
      if (commits.empty()) unlogged_steps.insert({run_index, step});
      for (const CommitRecord& commit : commits) {
        if (keys.insert(GetLogKey(run_index, step)).second) AddStates(run_index, commit);
      }
    }
  }
  for (const auto& [key, state] : states_) {
    if (!damaged_keys_.contains(key)) keys.insert(key);
  }
  if (unlogged_steps.empty()) return;
  for (const CheckpointFile& file : reader_.ListAllCheckpointFiles()) {
    const StepId id = IdentifyStep(history_, file.run_index, file.step);
    if (unlogged_steps.contains(id)) {
      list.AddPendingPin(PendingPin::Cause::kUnlogged, {id.run_index, id.step.value()});
    }
  }
}

void PinnedFiles::ReadStateBlock(const SharedFileKey& key, uint64_t offset,
                                 std::span<uint8_t> output) try {
  const auto state = states_.find(key);
  if (state == states_.end()) {
    throw Error("{} no longer has pinned step {}", reader_.GetDirectory().string(), key.step);
  }
  if (offset == 0) state_readers_.erase(key);
  CheckpointReader& reader = state_readers_.try_emplace(key, state->second.header).first->second;
  reader.ReadBlock(reader_.file_system(), state->second.path, offset, output);
} catch (const DamageError&) {
  damaged_keys_.insert(key);
  throw;
}

void PinnedFiles::WriteStateBlock(Store& store, const SharedFileKey& key, uint64_t offset,
                                  std::span<const SharedBytes> parts) {
  if (offset == 0) {
    DiscardPartialState(store);
    const StateInfo info = ParseReceivedInfo(key, history_.front().run_id, parts);
    writer_.emplace(CheckpointHeader{{info}, key.size_bytes}, StateOrigin::kReceived);
    written_run_index_ = key.run_index;
  }
  if (!writer_) throw DamageError("the copy of pinned step {} was interrupted", key.step);
  if (!store.AppendCheckpointBlock(*writer_, parts, key.run_index)) return;
  const std::filesystem::path path =
      reader_.SelectRun(key.run_index).GetCheckpointPath(writer_->header().entry.info);
  writer_.reset();
  // AddStates would omit a file whose header is unreadable, and report no error.
  ReadCheckpointHeader(reader_.file_system(), path);
  damaged_keys_.erase(key);
}

void PinnedFiles::DiscardPartialState(Store& store) {
  if (writer_) store.DiscardPartialCheckpoint(*writer_, written_run_index_);
  writer_.reset();
}

std::string PinnedFiles::ReadLog(const SharedFileKey& key) {
  const Bytes content = Serialize(
      reader_.SelectRun(key.run_index)
          .ReadIntactCommits(GetLastSharedStep(history_, key.run_index) + 1, Step(key.step)));
  log_keys_[{key.run_index, key.step}] = {key.kind, key.run_index,          key.step,
                                          0,        ComputeDigest(content), content.size()};
  return std::string(AsText(content));
}

void PinnedFiles::WriteLog(Store& store, const SharedFileKey& key, ByteSpan content) const {
  store.AddRunCommits(key.run_index,
                      Deserialize<std::vector<CommitRecord>>(content, "commits of a pinned step"));
  if (!reader_.SelectRun(key.run_index).ReadCommits(Step(key.step), 1).empty()) return;
  throw DamageError("the received commit log lacks pinned step {}", key.step);
}

}  // namespace farpipe
