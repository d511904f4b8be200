#include "store/retention_files.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <optional>
#include <sstream>

#include "base/command_line.h"
#include "store/expiring_steps.h"
#include "store/files.h"
#include "store/legacy_layout.h"
#include "store/stored_record.h"

namespace farpipe {
namespace {

constexpr size_t kMaxTextBytes = size_t{16} << 20;

std::string FormatPolicy(const RetentionPolicy& policy) {
  return fmt::format("{} {} {} {} {} {}\n", policy.commit_every, policy.keep_last,
                     policy.snapshot_every, policy.keep_snapshots, policy.max_history_count,
                     policy.final_step);
}

std::optional<RetentionPolicy> ParsePolicy(const std::string& text) {
  RetentionPolicy policy;
  int64_t final_step = 0;
  std::istringstream(text) >> policy.commit_every >> policy.keep_last >> policy.snapshot_every >>
      policy.keep_snapshots >> policy.max_history_count >> final_step;
  policy.final_step = Step(final_step);
  const auto is_interval = [](int64_t value) { return value > 0 && value <= INT32_MAX; };
  if (FormatPolicy(policy) != text || !is_interval(policy.commit_every) ||
      !is_interval(policy.snapshot_every)) {
    return std::nullopt;
  }
  return policy;
}

}  // namespace

std::set<Step> RetentionFiles::ListPins() const {
  const PinSet pins = ReadPins();
  if (pins.empty()) return {};
  const RunHistory history = reader_.GetLayout()->history;
  std::set<Step> steps;
  for (const auto& [run_index, step] : ListKeptSteps(pins, history)) {
    if (IsInLine(history, run_index, step)) steps.insert(step);
  }
  return steps;
}

PinSet RetentionFiles::ReadPins() const {
  const std::shared_ptr<const StoreLayout> layout = reader_.GetLayout();
  PinSet pins;
  if (layout->legacy_store_count > 0)
    pins = ReadLegacyPins(file_system_, directory_, layout->history);
  for (const std::string& name : file_system_.ListDirectory(GetPinDirectory())) {
    if (const std::optional<Pin> pin = ParsePinName(name)) pins.insert(*pin);
  }
  return pins;
}

// The files are empty, so syncing the directory makes them durable.
void RetentionFiles::AddPins(const PinSet& pins) {
  if (pins.empty()) return;
  CreateDurableDirectory(file_system_, GetPinDirectory());
  for (const Pin& pin : pins) {
    const std::filesystem::path path = GetPinDirectory() / FormatPinName(pin);
    if (!file_system_.Exists(path)) file_system_.OpenFile(path, OpenMode::kWrite);
  }
  file_system_.SyncDirectory(GetPinDirectory());
}

std::unique_ptr<DirectoryLock> RetentionFiles::TryLockRetention() const try {
  return file_system_.LockSubdirectory(directory_ / kCheckpointDirectoryName);
} catch (const DirectoryInUseError&) {
  return nullptr;
}

void PolicyChange::DropObsoletePins(Step commit_step, const PinSet& known_pins) {
  std::erase_if(pins, [&](const Pin& pin) {
    return known_pins.contains(CreateRemoval(pin)) ||
           (previous && !previous->IsRetained(Step(pin.step), commit_step));
  });
}

std::string PolicyChange::DescribePins() const {
  if (pins.empty()) return "";
  return fmt::format(
      "the checkpoints of {} steps from {} to {} were kept under other [checkpoint] settings, and "
      "are now pinned; `{}` lists them, and its option --remove releases them",
      pins.size(), pins.begin()->step, pins.rbegin()->step,
      FormatShellCommand({"farpipe", "pin", directory}));
}

std::optional<PolicyChange> RetentionFiles::PlanPolicyChange(const RetentionPolicy& policy,
                                                             std::set<Step> stored_steps,
                                                             Step commit_step) const {
  const std::string previous_text = ReadText(kPolicyName);
  if (previous_text == FormatPolicy(policy)) return std::nullopt;
  PolicyChange change{directory_, policy, ParsePolicy(previous_text)};
  // The previous final step is now an origin, or is not in the line.
  if (change.previous) change.previous->final_step = policy.final_step;
  std::erase_if(stored_steps, [&](Step step) {
    return step > commit_step || policy.origin_steps.contains(step);
  });
  // All workers that see the same change make the same pins.
  const uint64_t tag = ComputeDigest(AsBytes(previous_text + FormatPolicy(policy))).low;
  const int run_index = reader_.GetRunIndex();
  const PinSet existing_pins = ReadPins();
  // Under a policy that is damaged or unreadable, any step may have been a snapshot.
  if (change.previous || !HasPolicy()) {
    stored_steps = ListExpiringSteps(policy, change.previous, stored_steps, commit_step);
  }
  for (const Step step : stored_steps) {
    // Another worker may hold the removal of the pin of an earlier, equal change.
    Pin pin{step.value(), run_index, tag};
    while (existing_pins.contains(pin) || existing_pins.contains(CreateRemoval(pin))) ++pin.tag;
    change.pins.insert(pin);
  }
  return change;
}

void RetentionFiles::ApplyPolicyChange(const PolicyChange& change) {
  AddPins(change.pins);
  WriteText(kPolicyName, FormatPolicy(change.policy));
}

std::string RetentionFiles::AdoptPolicy(const RetentionPolicy& policy,
                                        const std::set<Step>& stored_steps, Step commit_step) {
  const std::optional<PolicyChange> change = PlanPolicyChange(policy, stored_steps, commit_step);
  if (!change) return "";
  ApplyPolicyChange(*change);
  return change->DescribePins();
}

bool RetentionFiles::HasPolicy() const { return file_system_.Exists(directory_ / kPolicyName); }

std::optional<RetentionPolicy> RetentionFiles::ReadPolicy() const {
  return ParsePolicy(ReadText(kPolicyName));
}

// Earlier releases wrote further lines.
bool RetentionFiles::IsFinished(Digest run_id) const {
  return ReadText(reader_.FindRunFile(kFinishedName)).starts_with(run_id.ToHex());
}

void RetentionFiles::MarkFinished(Digest run_id) {
  WriteText(reader_.FindRunFile(kFinishedName), run_id.ToHex() + "\n");
}

void RetentionFiles::RemoveFinishedMarker() {
  const std::filesystem::path path = reader_.FindRunFile(kFinishedName);
  if (!file_system_.Exists(path.parent_path())) return;
  file_system_.RemoveFile(path);
  file_system_.SyncDirectory(path.parent_path());
}

std::string RetentionFiles::ReadText(const std::filesystem::path& name) const try {
  if (!file_system_.Exists(directory_ / name)) return "";
  return std::string(AsText(ReadFilePrefix(file_system_, directory_ / name, kMaxTextBytes)));
} catch (const UnreadableError&) {
  return "";
}

void RetentionFiles::WriteText(const std::filesystem::path& name, const std::string& text) {
  ReplaceFile(file_system_, directory_ / name, [&](File& file) { file.Write(0, AsBytes(text)); });
}

// Release 0.1.0 wrote no marker, and its runs ended with the final commit.
bool HasRunFinished(const std::vector<std::filesystem::path>& state_directories, Digest run_id,
                    int run_index) {
  bool expects_marker = run_index > 0;
  for (const std::filesystem::path& directory : state_directories) {
    const StoreReader reader = StoreReader(GetPosixFileSystem(), directory).SelectRun();
    if (reader.GetRunIndex() != run_index) continue;
    const RetentionFiles files(reader);
    if (files.IsFinished(run_id)) return true;
    expects_marker |= files.HasPolicy();
  }
  return !expects_marker;
}

}  // namespace farpipe
