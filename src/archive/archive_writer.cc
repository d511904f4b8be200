#include "archive/archive_writer.h"

#include <algorithm>
#include <bit>

#include "archive/run_record_writer.h"
#include "archive/step_writer.h"
#include "store/stored_record.h"

namespace farpipe {
namespace {

using Clock = std::chrono::steady_clock;

// Retention keeps this many steps for their upload, so a slow archive costs bounded disk space.
constexpr size_t kMaxNeededStepCount = 2;
constexpr std::chrono::seconds kLocalRetryDelay{10};
// Other workers take every attempt for progress. After this many failures the attempts pause for
// longer than an exit waits, and then twice as long each time.
constexpr int kMaxTaskFailureCount = 3;
constexpr std::chrono::seconds kTaskRetryDelay{40};
constexpr int kMaxTaskRetryDoublingCount = 3;

std::string GetInputsPrefix() { return GetArchiveKey("inputs/"); }

std::string GetUploadTaskPrefix(const RunHistory& history, StepId id) {
  return FormatStepName(history, id) + "-upload-";
}

CheckpointHeader ReadLocalHeader(const std::filesystem::path& path) try {
  return ReadCheckpointHeader(GetPosixFileSystem(), path);
} catch (const Error& error) {
  throw LocalFileError("{}", error.what());
}

}  // namespace

std::string GetCommandTaskName(const RunHistory& history, StepId id) {
  return FormatStepName(history, id) + "-command";
}

void ArchiveWriter::UpdateRecord() {
  const auto list_versions = [this] {
    std::vector<std::string> versions;
    for (const ObjectInfo& object : archive_.SelectObjects(GetArchiveKey("runs/"))) {
      versions.push_back(object.key + object.version);
    }
    return versions;
  };
  if (has_record_ && list_versions() == record_versions_) return;
  has_record_ = false;
  UploadRunRecord(archive_, history(), {options_.source.state_directory});
  record_versions_ = list_versions();
  has_record_ = true;
}

void ArchiveWriter::UploadPins(PinSet pins) {
  if (is_copy_) std::erase_if(pins, [](const Pin& pin) { return pin.is_removal; });
  UploadMissingPins(archive_, pins);
}

ArchiveRetention ArchiveWriter::CreateRetention(const LocalContents& local) const {
  PinSet pins = archive_.ListPins();
  pins.insert(local.pins.begin(), local.pins.end());
  return {history(), options_.source.policy, options_.keep_count, pins, archive_.ListIntactSteps()};
}

bool ArchiveWriter::IsSpared(StepId id) const {
  const auto step = archive_.steps().find(id);
  if (step == archive_.steps().end() || !IsInLine(history(), id.run_index, id.step)) return false;
  return id <= last_spared_step_ ||
         (options_.has_command && !step->second.is_suspect &&
          archive_.FindObject(step->second.GetKeys().GetCommandKey()) == nullptr);
}

void ArchiveWriter::DeleteExpiredSteps(const ArchiveRetention& retention) {
  if (is_copy_) {
    throw Error(
        "{} is a copy, or was added to one, so it deletes nothing; empty its `{}` if the "
        "original is gone",
        options_.source.state_directory.string(), kArchiveOwnerName);
  }
  // A restart may have omitted the setting, and the archive has the only copies.
  last_spared_step_.reset();
  for (const auto& [id, step] : archive_.steps()) {
    if (step.manifest.keep_count > options_.keep_count) last_spared_step_ = id;
  }
  for (const StepId id : archive_.ListStartedSteps(history())) {
    const std::string task_prefix = FormatStepName(history(), id);
    if (!retention.HasExpired(id) || IsSpared(id) || claims_.IsClaimedByOther(task_prefix) ||
        claims_.HoldsClaim(GetCommandTaskName(history(), id))) {
      continue;
    }
    const StepKeys keys(history(), id);
    DeleteStep(archive_, keys);
    archive_.store().AbortUploads(keys.prefix(), std::chrono::seconds(0));
  }
}

// If each stage took the newest snapshot when it is free, a slow archive might never complete one.
// So all stages join the upload that one has begun, and begin no other while that goes on.
std::vector<StepId> ArchiveWriter::ListMissingSteps(const LocalContents& local,
                                                    const ArchiveRetention& retention) const {
  const std::set<StepId> intact_steps = archive_.ListIntactSteps();
  const std::set<Step> lineage_steps = SelectLineageSteps(intact_steps, history());
  const Step newest_step = lineage_steps.empty() ? Step(0) : *lineage_steps.rbegin();
  const std::set<StepId> started_steps = archive_.ListStartedSteps(history());
  std::set<StepId> candidates = started_steps;
  for (const auto& [id, paths] : local.files) candidates.insert(id);
  std::vector<StepId> joined_steps;
  std::vector<StepId> permanent_steps;
  std::vector<StepId> other_steps;
  bool is_uploading = false;
  for (const StepId id : candidates) {
    if (intact_steps.contains(id) || retention.HasExpired(id)) continue;
    const bool is_in_lineage = IsInLine(history(), id.run_index, id.step);
    const bool is_claimed = claims_.IsClaimedByOther(GetUploadTaskPrefix(history(), id));
    if (is_in_lineage && id.step > newest_step && (is_claimed || started_steps.contains(id))) {
      joined_steps.push_back(id);
      is_uploading |= is_claimed;
    } else if (retention.permanent_steps().contains(id)) {
      permanent_steps.push_back(id);
    } else if (is_in_lineage) {
      other_steps.push_back(id);
    }
  }
  std::vector<StepId> steps = std::move(joined_steps);
  steps.insert(steps.end(), permanent_steps.rbegin(), permanent_steps.rend());
  if (!is_uploading) steps.insert(steps.end(), other_steps.rbegin(), other_steps.rend());
  return steps;
}

void ArchiveWriter::AddInputTask(const LocalContents& local, std::vector<Task>& tasks) {
  // An object may arrive after its reference, so the inputs are read again as the step doubles.
  if (const std::pair version(local.input_references,
                              std::bit_floor<uint64_t>(local.snapshot_step.value()));
      version != inputs_version_) {
    input_keys_.clear();
    for (const ArchivedInputs& inputs : ReadLocalInputs(options_.source)) {
      input_keys_.insert(GetInputsPrefix() + ComputeDigest(Serialize(inputs)).ToHex());
    }
    inputs_version_ = version;
  }
  const auto is_needed = [this] {
    return !std::ranges::all_of(input_keys_, std::bind_front(&ArchiveWriter::HasIntactInput, this));
  };
  if (is_needed()) tasks.push_back({"inputs", is_needed, [this] { UploadInputs(); }});
}

bool ArchiveWriter::HasIntactInput(const std::string& key) {
  const ObjectInfo* object = archive_.FindObject(key);
  if (object == nullptr) return false;
  if (verified_versions_[key] == object->version) return true;
  const bool is_intact = IsObjectIntact(archive_.store(), key);
  if (is_intact) verified_versions_[key] = object->version;
  options_.on_block(object->size_bytes);
  return is_intact;
}

void ArchiveWriter::UploadInputs() {
  inputs_version_.reset();
  for (const ArchivedInputs& inputs : ReadLocalInputs(options_.source)) {
    const Bytes content = Serialize(inputs);
    if (HasIntactInput(GetInputsPrefix() + ComputeDigest(content).ToHex())) continue;
    PutNamedObject(archive_.store(), GetInputsPrefix(), content);
    options_.on_block(2 * content.size());
  }
}

void ArchiveWriter::AddStepTasks(const LocalContents& local, StepId id, std::vector<Task>& tasks) {
  const StoreReader reader = options_.source.CreateReader(id.run_index);
  const std::vector<CommitRecord> records = reader.ReadCommits(id.step, 1);
  if (records.empty()) return;
  const CommitRecord& commit = records.front();
  const StepKeys keys(history(), id);
  const std::string task_prefix = GetUploadTaskPrefix(history(), id);
  const auto paths = local.files.find(id);
  std::vector<StateInfo> states;
  for (Stage stage; stage.value() < std::ssize(commit.state_digests); ++stage) {
    const StateInfo& info = states.emplace_back(
        StateInfo{.stage = stage, .step = id.step, .digest = commit.state_digests[stage.value()]});
    // RunTask asks again after a new listing, which may have a step that expires this one.
    const auto is_needed = [this, &local, id, keys, info] {
      return !HasVerifiedState(archive_, keys, info) && !CreateRetention(local).HasExpired(id);
    };
    const std::filesystem::path path = reader.GetCheckpointPath(info);
    if (paths == local.files.end() || !paths->second.contains(path) || !is_needed()) continue;
    tasks.push_back({fmt::format("{}{}", task_prefix, stage), is_needed, [this, keys, path] {
                       UploadState(archive_, keys, path, ReadLocalHeader(path), options_.on_block);
                     }});
  }
  const auto needs_manifest = [this, id, keys, states] {
    return !archive_.ListIntactSteps().contains(id) &&
           std::ranges::all_of(states, [&](const StateInfo& info) {
             return HasVerifiedState(archive_, keys, info);
           });
  };
  if (!needs_manifest()) return;
  tasks.push_back({task_prefix + "manifest", needs_manifest, [this, id, commit, reader] {
                     UploadManifest(archive_,
                                    CreateArchivedHistory(
                                        {history().begin(), history().begin() + id.run_index + 1}),
                                    commit, reader, options_.keep_count, options_.on_block);
                   }});
}

bool ArchiveWriter::MarkDamagedStates(const LocalContents& local, const std::set<StepId>& steps) {
  bool has_damage = false;
  for (const auto& [id, step] : archive_.steps()) {
    const auto paths = local.files.find(id);
    if (!steps.contains(id) || paths == local.files.end()) continue;
    const StoreReader reader = options_.source.CreateReader(id.run_index);
    const StepKeys keys = step.GetKeys();
    for (const CheckpointHeader& header : step.manifest.states) {
      const StateInfo& info = header.entry.info;
      const std::string key = keys.GetStateKey(info);
      if (!unread_keys_->contains(key) || !paths->second.contains(reader.GetCheckpointPath(info))) {
        continue;
      }
      try {
        archive_.ReadState(step, info.stage, [this](uint64_t /*offset*/, const SharedBytes& block) {
          options_.on_block(block.size());
        });
      } catch (const DamageError&) {
        archive_.store().PutBytes(keys.GetDamageKey(*archive_.FindObject(key)), {});
        has_damage = true;
      }
      unread_keys_->erase(key);
    }
  }
  return has_damage;
}

void ArchiveWriter::RecordTaskFailure(const Error& error) {
  if (++task_failure_count_ < kMaxTaskFailureCount) return;
  const int doubling_count =
      std::min(task_failure_count_ - kMaxTaskFailureCount, kMaxTaskRetryDoublingCount);
  task_resume_time_ = Clock::now() + kTaskRetryDelay * (1 << doubling_count);
  task_error_ = error.what();
}

bool ArchiveWriter::RunTask(const Task& task) {
  if (retry_times_.contains(task.name) || claims_.IsClaimedByOther(task.name + "/") ||
      !claims_.AcquireClaim(task.name)) {
    return false;
  }
  bool is_needed = false;
  try {
    CheckArchiveAcceptsRun(archive_, history());
    archive_.ReadManifests(history());
    is_needed = task.is_needed();
    if (is_needed) task.run();
  } catch (const LocalFileError&) {
    retry_times_[task.name] = Clock::now() + kLocalRetryDelay;
    claims_.ReleaseClaim(task.name);
    throw;
  } catch (const Error& error) {
    claims_.DropClaim(task.name);
    RecordTaskFailure(error);
    throw;
  }
  if (is_needed) task_failure_count_ = 0;
  claims_.ReleaseClaim(task.name);
  return is_needed;
}

bool ArchiveWriter::RunRound(const LocalContents& local) {
  is_current_ = awaits_other_holders_ = false;
  archive_.ListObjects();
  if (!unread_keys_) {
    unread_keys_.emplace();
    for (const ObjectInfo& object : archive_.SelectObjects(GetArchiveKey("steps/"))) {
      unread_keys_->insert(object.key);
    }
  }
  // The workers of a new run may still be agreeing on its definition.
  if (!local.has_commit && history().size() == 1) {
    CheckArchiveAcceptsRun(archive_, history());
    is_current_ = true;
    return false;
  }
  UpdateRecord();
  is_copy_ = IsCopy(MergePeerRoles(
      ReadArchiveRole(options_.source.state_directory, archive_.location()), peer_roles_));
  UploadPins(local.pins);
  archive_.ReadManifests(history());
  claims_.ObserveClaims();
  const ArchiveRetention retention = CreateRetention(local);
  try {
    deletion_error_.clear();
    claims_.DeleteVoidClaims();
    if (options_.deletes_steps) DeleteExpiredSteps(retention);
  } catch (const Error& error) {
    deletion_error_ = fmt::format("the archive's retention has failed: {}", error.what());
  }

  std::vector<Task> tasks;
  AddInputTask(local, tasks);
  const bool awaits_inputs = !tasks.empty();
  std::set<Step> needed_steps;
  for (const StepId id : ListMissingSteps(local, retention)) {
    const size_t task_count = tasks.size();
    AddStepTasks(local, id, tasks);
    if (tasks.size() > task_count) needed_steps.insert(id.step);
    if (needed_steps.size() == kMaxNeededStepCount) break;
  }
  options_.on_needed_steps(std::move(needed_steps));
  const std::set<StepId> intact_steps = archive_.ListIntactSteps();
  const StepId snapshot_id =
      IdentifyStep(history(), GetCurrentRunIndex(history()), local.snapshot_step);
  // At the end of the run the archive may count as a site, for which an earlier verdict is too old.
  if (tasks.empty() && local.snapshot_step == options_.source.policy.final_step) {
    std::set<StepId> steps = retention.permanent_steps();
    steps.insert(snapshot_id);
    if (MarkDamagedStates(local, steps)) return RunRound(local);
  }
  const bool has_snapshot = local.snapshot_step == Step(0) || intact_steps.contains(snapshot_id) ||
                            retention.HasExpired(snapshot_id);
  is_current_ = tasks.empty() && has_snapshot &&
                std::ranges::includes(intact_steps, retention.permanent_steps());
  awaits_other_holders_ =
      tasks.empty() && has_snapshot && !is_current_ && !claims_.IsClaimedByOther("");
  if (!tasks.empty() && Clock::now() < task_resume_time_) return false;
  task_error_.clear();
  // A step that is visible has its tokenizer.
  if (awaits_inputs) tasks.resize(1);
  std::erase_if(retry_times_, [](const auto& entry) { return Clock::now() >= entry.second; });
  return std::ranges::any_of(tasks, std::bind_front(&ArchiveWriter::RunTask, this));
}

}  // namespace farpipe
