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

std::string PinnedFiles::EncodeLog(int run_index, const std::set<Step>& steps) {
  const std::vector<CommitRecord> commits = reader_.SelectRun(run_index).ReadIntactCommits(
      GetLastSharedStep(history_, run_index) + 1, *steps.rbegin());
  std::string content;
  DigestBuilder digest;
  auto commit = commits.begin();
  for (const Step step : steps) {
    for (; commit != commits.end() && commit->step <= step; ++commit) {
      const Bytes encoding = Serialize(*commit);
      digest.Append(encoding);
      content += AsText(encoding);
    }
    log_keys_[{run_index, step.value()}] = {
        SharedFileKind::kPinnedLog, run_index, step.value(), 0, digest.GetDigest(), content.size()};
  }
  return content;
}

void PinnedFiles::AddStates(const StoreReader& reader, int run_index, const CommitRecord& commit) {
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

std::set<Step> PinnedFiles::AddRunFiles(int run_index, const std::set<Step>& steps,
                                        std::set<SharedFileKey>& keys) {
  const StoreReader reader = reader_.SelectRun(run_index);
  std::set<Step> unlogged_steps;
  std::set<Step> new_steps;
  std::vector<CommitRecord> commits;  // Consecutive, and of one segment.
  for (const Step step : steps) {
    if (commits.empty() || commits.back().step < step) {
      const Step segment_end = CommitLog::GetSegmentStart(step) + CommitLog::kStepsPerSegment;
      commits = reader.ReadCommits(step, *std::prev(steps.lower_bound(segment_end)) - step + 1);
    }
    if (commits.empty()) {
      unlogged_steps.insert(step);
      continue;
    }
    AddStates(reader, run_index, commits.at(step - commits.front().step));
    if (!log_keys_.contains({run_index, step.value()})) new_steps.insert(step);
  }
  if (!new_steps.empty()) EncodeLog(run_index, new_steps);
  for (const Step step : steps) {
    if (!unlogged_steps.contains(step)) keys.insert(log_keys_.at({run_index, step.value()}));
  }
  return unlogged_steps;
}

void PinnedFiles::AddFiles(const PinSet& pins, SharedFileList& list) {
  std::map<int, std::set<Step>> steps_by_run;
  for (const Pin& pin : ListActivePins(pins)) {
    const Step step(pin.step);
    if (pin.run_index >= 0 && pin.run_index < GetCurrentRunIndex(history_) &&
        !IsInLine(history_, pin.run_index, step)) {
      steps_by_run[FindComputingRun(history_, pin.run_index, step)].insert(step);
    }
  }
  std::set<SharedFileKey>& keys = list.keys;
  std::set<StepId> unlogged_steps;
  states_.clear();
  for (const auto& [run_index, steps] : steps_by_run) {
    for (const Step step : AddRunFiles(run_index, steps, keys))
      unlogged_steps.insert({run_index, step});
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
  return EncodeLog(key.run_index, {Step(key.step)});
}

void PinnedFiles::WriteLog(Store& store, const SharedFileKey& key, ByteSpan content) const {
  std::vector<CommitRecord> commits;
  try {
    Decoder decoder(content, "commits of a pinned step");
    while (commits.empty() || commits.back().step < Step(key.step)) {
      serialization::ReadValue(decoder, commits.emplace_back());
    }
  } catch (const Error& error) {
    throw DamageError("the received commit log lacks pinned step {}: {}", key.step, error.what());
  }
  store.AddRunCommits(key.run_index, commits);
  if (!reader_.SelectRun(key.run_index).ReadCommits(Step(key.step), 1).empty()) return;
  throw DamageError("the received commit log lacks pinned step {}", key.step);
}

}  // namespace farpipe
