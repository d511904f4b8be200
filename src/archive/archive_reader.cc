#include "archive/archive_reader.h"

#include <algorithm>
#include <regex>

#include "base/log_output.h"
#include "base/url_check.h"
#include "data/mixture_record.h"
#include "stage/shared_buffer.h"
#include "store/stored_record.h"

namespace farpipe {
namespace {

// Returns nothing for a key outside the roots of all format versions.
std::optional<int> ParseFormatVersion(const std::string& key) {
  static const std::regex kPattern(fmt::format(R"({}(\d{{1,9}})/.*)", kArchiveKeyPrefix));
  std::smatch match;
  if (!std::regex_match(key, match, kPattern)) return std::nullopt;
  return std::stoi(match[1]);
}

[[noreturn]] void ThrowConflict(const std::string& location, Digest first_id, Digest second_id) {
  throw IncompatibilityError(
      "the archive {} holds the conflicting runs {} and {}; delete the objects whose keys have the "
      "ID of the one that is not to be continued",
      location, first_id.ToHex(), second_id.ToHex());
}

}  // namespace

bool IsArchiveLocation(const std::string& location) {
  if (IsS3Url(location)) return true;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(location, error), end; entry != end;
       entry.increment(error)) {
    if (ParseFormatVersion(entry->path().filename().string() + "/")) return true;
  }
  return false;
}

void ArchiveReader::Refresh() {
  ListObjects();
  ReadHistory();
  ReadManifests(history_);
}

void ArchiveReader::ListObjects() {
  // A run's steps show that it exists even if its record is lost.
  static const std::regex kRunPattern(
      GetArchiveKey(R"((?:runs|steps)/(\d{1,9})-([0-9a-f]{32})-.*)"));
  std::map<std::string, ObjectInfo> objects;
  std::map<int, Digest> run_ids;
  for (const ObjectInfo& object : store_->ListObjects(kArchiveKeyPrefix)) {
    objects.emplace(object.key, object);
    if (std::smatch match; std::regex_match(object.key, match, kRunPattern)) {
      const Digest run_id = Digest::ParseHex(match.str(2));
      const Digest other_id = run_ids.try_emplace(std::stoi(match[1]), run_id).first->second;
      if (other_id != run_id) ThrowConflict(location_, other_id, run_id);
    }
    if (object.key.starts_with(GetArchiveKey(""))) continue;
    if (const int version = ParseFormatVersion(object.key).value_or(0);
        version > kArchiveFormatVersion) {
      throw IncompatibilityError(
          "the archive {} has format version {}, but this farpipe reads versions up to {}",
          location_, version, kArchiveFormatVersion);
    }
  }
  objects_ = std::move(objects);
  run_ids_ = std::move(run_ids);
}

// An earlier record must not stand in for the newest one: that would undo a rollback.
void ArchiveReader::ReadHistory() {
  history_.clear();
  if (run_ids_.empty()) return;
  const std::string run_name =
      fmt::format("{}-{}-", run_ids_.rbegin()->first, run_ids_.rbegin()->second.ToHex());
  std::vector<ObjectInfo> copies = SelectObjects(GetArchiveKey("runs/" + run_name));
  const size_t record_count = copies.size();
  for (const ObjectInfo& object : SelectObjects(GetArchiveKey("steps/" + run_name))) {
    if (object.key.find("/manifest-") != std::string::npos) copies.push_back(object);
  }
  std::string first_error =
      record_count > 0 ? "" : fmt::format("{}* is missing", GetArchiveKey("runs/" + run_name));
  for (size_t index = 0; index < copies.size() && history_.empty(); ++index) {
    const std::string& key = copies[index].key;
    try {
      history_ = index < record_count ? ReadNamedRecord<RunHistory>(*store_, key)
                                      : ReadNamedRecord<StepManifest>(*store_, key).history;
    } catch (const DamageError& error) {
      if (first_error.empty()) first_error = error.what();
    }
  }
  if (history_.empty()) throw DamageError("cannot read the run of {}: {}", location_, first_error);
  ValidateHistory(history_);
  for (const auto& [index, run_id] : run_ids_) {
    if (index < std::ssize(history_) && history_[index].run_id == run_id) continue;
    ThrowConflict(location_, run_id, history_.back().run_id);
  }
}

std::set<StepId> ArchiveReader::ListStartedSteps(const RunHistory& history) const {
  std::set<StepId> steps;
  for (int index = 0; index < std::ssize(history); ++index) {
    const std::string prefix =
        GetArchiveKey(fmt::format("steps/{}-{}-", index, history[index].run_id.ToHex()));
    for (const ObjectInfo& object : SelectObjects(prefix)) {
      const StepId id{index, Step(std::strtoll(&object.key[prefix.size()], nullptr, 10))};
      if (object.key.starts_with(StepKeys(history, id).prefix())) steps.insert(id);
    }
  }
  return steps;
}

void ArchiveReader::CheckObjects(ArchivedStep& step) const {
  const StepKeys keys = step.GetKeys();
  const auto check_object = [&](const std::string& key) -> const ObjectInfo& {
    const ObjectInfo* object = FindObject(key);
    if (object == nullptr) throw DamageError("the archive's object {} is missing", key);
    step.is_suspect |= FindObject(keys.GetDamageKey(*object)) != nullptr;
    return *object;
  };
  for (const Digest digest : step.manifest.commit_chunks) {
    check_object(keys.GetCommitsPrefix() + digest.ToHex());
  }
  for (const auto& [entry, size_bytes] : step.manifest.states) {
    const ObjectInfo& object = check_object(keys.GetStateKey(entry.info));
    if (static_cast<uint64_t>(object.size_bytes) == size_bytes) continue;
    throw DamageError("the archive's object {} is damaged: it has {} bytes, expected {}",
                      object.key, object.size_bytes, size_bytes);
  }
}

void ArchiveReader::ReadManifests(const RunHistory& history) {
  std::map<std::string, StepManifest> manifests;
  std::map<StepId, ArchivedStep> steps;
  std::map<StepId, std::string> damaged_steps;
  for (const StepId id : ListStartedSteps(history)) {
    for (const ObjectInfo& object : SelectObjects(StepKeys(history, id).GetManifestPrefix())) {
      try {
        const auto cached = manifests_.find(object.key + object.version);
        ArchivedStep step{id, cached != manifests_.end()
                                  ? cached->second
                                  : ReadNamedRecord<StepManifest>(*store_, object.key)};
        manifests[object.key + object.version] = step.manifest;
        CheckObjects(step);
        steps.emplace(id, std::move(step));
        damaged_steps.erase(id);
        break;
      } catch (const DamageError& error) {
        damaged_steps.emplace(id, error.what());
      } catch (const ObjectMismatchError&) {
        // Retention has deleted it since the listing.
      }
    }
  }
  manifests_ = std::move(manifests);
  steps_ = std::move(steps);
  damaged_steps_ = std::move(damaged_steps);
}

std::set<StepId> ArchiveReader::ListIntactSteps() const {
  std::set<StepId> steps;
  for (const auto& [id, step] : steps_) {
    if (!step.is_suspect) steps.insert(id);
  }
  return steps;
}

PinSet ArchiveReader::ListPins() const {
  const std::string prefix = GetArchiveKey("pins/");
  PinSet pins;
  for (const ObjectInfo& object : SelectObjects(prefix)) {
    if (const auto pin = ParsePinName(object.key.substr(prefix.size()))) pins.insert(*pin);
  }
  return pins;
}

CheckpointInventory ArchiveReader::CreateInventory() const {
  CheckpointInventory inventory{.run_index = GetCurrentRunIndex(history_)};
  if (inventory.run_index > 0) inventory.history = history_;
  const std::set<StepId> pinned_steps = ListKeptSteps(ListPins(), history_);
  for (const auto& [id, step] : steps_) {
    for (const CheckpointHeader& header : step.manifest.states) {
      inventory.states.push_back(header.entry.info);
    }
    if (IsInLine(history_, id.run_index, id.step)) {
      inventory.commits.push_back(step.manifest.commit);
    } else {
      inventory.parent_commits.push_back(
          {id.run_index, step.manifest.commit, pinned_steps.contains(id)});
    }
  }
  return inventory;
}

const ArchivedStep* ArchiveReader::FindStepOfState(const StateInfo& info) const {
  for (const auto& [id, step] : steps_) {
    if (std::ranges::count(step.manifest.commit.state_digests, info.digest) > 0) return &step;
  }
  return nullptr;
}

void ArchiveReader::ReadState(const ArchivedStep& step, Stage stage,
                              const StateBlockVisitor& visit_block) const {
  const CheckpointHeader& header = step.manifest.states.at(stage.value());
  ReadStateObject(*store_, step.GetKeys().GetStateKey(header.entry.info), header, visit_block);
}

SharedBytes ArchiveReader::LoadState(const ArchivedStep& step, Stage stage) const {
  Buffer<uint8_t> state(step.manifest.states.at(stage.value()).state_size_bytes);
  ReadState(step, stage, [&](uint64_t offset, const SharedBytes& block) {
    std::copy_n(block.span().data(), block.size(), &state[offset]);
  });
  return ShareBuffer(std::move(state));
}

void ArchiveReader::ReadCommits(
    const ArchivedStep& step,
    const std::function<void(const std::vector<CommitRecord>&)>& visit_chunk) const {
  Digest parent_digest = step.manifest.history.front().run_id;
  for (const Digest digest : step.manifest.commit_chunks) {
    const std::string key = step.GetKeys().GetCommitsPrefix() + digest.ToHex();
    const auto records = ReadNamedRecord<std::vector<CommitRecord>>(*store_, key);
    for (const CommitRecord& record : records) {
      if (record.parent_digest != std::exchange(parent_digest, ComputeCommitDigest(record))) {
        throw DamageError("the archive's object {} breaks the chain of commits at step {}", key,
                          record.step);
      }
    }
    visit_chunk(records);
  }
  if (parent_digest != ComputeCommitDigest(step.manifest.commit)) {
    throw DamageError("the commits in {} do not lead to its step", step.GetKeys().prefix());
  }
}

ArchivedInputs ArchiveReader::ReadInputs() const {
  ArchivedInputs inputs;
  for (const ObjectInfo& object : SelectObjects(GetArchiveKey("inputs/"))) {
    try {
      auto part = ReadNamedRecord<ArchivedInputs>(*store_, object.key);
      inputs.record.MergeRecord(std::move(part.record));
      inputs.mixtures.merge(part.mixtures);
      inputs.data_settings.merge(part.data_settings);
    } catch (const DamageError& error) {
      LogToStderr("farpipe: warning: {}", error.what());
    }
  }
  return inputs;
}

std::vector<ObjectInfo> ArchiveReader::SelectObjects(const std::string& prefix) const {
  std::vector<ObjectInfo> objects;
  for (auto entry = objects_.lower_bound(prefix);
       entry != objects_.end() && entry->first.starts_with(prefix); ++entry) {
    objects.push_back(entry->second);
  }
  return objects;
}

const ObjectInfo* ArchiveReader::FindObject(const std::string& key) const {
  const auto entry = objects_.find(key);
  return entry != objects_.end() ? &entry->second : nullptr;
}

std::set<Step> SelectLineageSteps(const std::set<StepId>& steps, const RunHistory& history) {
  std::set<Step> lineage_steps;
  for (const StepId id : steps) {
    if (id == IdentifyStep(history, GetCurrentRunIndex(history), id.step)) {
      lineage_steps.insert(id.step);
    }
  }
  return lineage_steps;
}

void WriteArchivedInputs(const std::filesystem::path& directory, const ArchivedInputs& inputs) {
  WriteInputRecord(directory, inputs.record);
  for (const auto& [digest, mixture] : inputs.mixtures) {
    WriteMixtureRecord(directory, digest, mixture);
  }
}

}  // namespace farpipe
