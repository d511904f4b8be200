#include "store/retention_files.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <charconv>
#include <optional>
#include <sstream>

#include "store/files.h"

namespace farpipe {
namespace {

constexpr const char* kPolicyName = "retention";
constexpr const char* kFinishedName = "finished";
constexpr size_t kMaxTextBytes = 256;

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

bool KeepsEverySnapshot(const RetentionPolicy& policy, const RetentionPolicy& previous) {
  return policy.snapshot_every == previous.snapshot_every &&
         policy.keep_snapshots >= previous.keep_snapshots &&
         policy.max_history_count >= previous.max_history_count;
}

// Without a `previous` policy, all but the last commits must be assumed to be snapshots.
std::set<Step> ListEndangeredSteps(const RetentionPolicy& policy,
                                   const std::optional<RetentionPolicy>& previous,
                                   const std::set<Step>& steps, Step commit_step) {
  std::set<Step> endangered;
  int64_t later_count = std::ssize(steps);
  for (const Step step : steps) {
    const bool is_among_last = --later_count < policy.keep_last;
    const bool was_snapshot = previous && previous->IsRetainedSnapshot(step, commit_step);
    const bool is_endangered =
        was_snapshot ? !KeepsEverySnapshot(policy, *previous)
                     : !is_among_last && (!previous || (previous->IsRetained(step, commit_step) &&
                                                        previous->keep_last > policy.keep_last));
    if (is_endangered) endangered.insert(step);
  }
  return endangered;
}

}  // namespace

std::set<Step> RetentionFiles::ListPins() const {
  std::set<Step> steps;
  for (const std::string& name : file_system_.ListDirectory(GetPinDirectory())) {
    int64_t step = 0;
    const char* end = name.data() + name.size();
    if (std::from_chars(name.data(), end, step).ptr == end) steps.insert(Step(step));
  }
  return steps;
}

void RetentionFiles::AddPin(Step step) {
  CreateDurableDirectory(file_system_, GetPinDirectory());
  file_system_.OpenFile(GetPinDirectory() / std::to_string(step.value()), OpenMode::kWrite)->Sync();
  file_system_.SyncDirectory(GetPinDirectory());
}

void RetentionFiles::RemovePin(Step step) {
  if (!file_system_.Exists(GetPinDirectory())) return;
  file_system_.RemoveFile(GetPinDirectory() / std::to_string(step.value()));
  file_system_.SyncDirectory(GetPinDirectory());
}

std::string RetentionFiles::AdoptPolicy(const RetentionPolicy& policy,
                                        const std::vector<CheckpointHeader>& checkpoints,
                                        Step commit_step) {
  const std::string previous_text = ReadText(kPolicyName);
  if (previous_text == FormatPolicy(policy)) return "";
  const std::optional<RetentionPolicy> previous = ParsePolicy(previous_text);
  std::set<Step> steps;
  for (const CheckpointHeader& header : checkpoints) {
    if (header.entry.info.step <= commit_step) steps.insert(header.entry.info.step);
  }
  const std::set<Step> endangered = ListEndangeredSteps(policy, previous, steps, commit_step);
  for (const Step step : endangered) AddPin(step);
  WriteText(kPolicyName, FormatPolicy(policy));
  if (endangered.empty()) return "";
  return fmt::format(
      "the checkpoints of {} steps from {} to {} were kept under other [checkpoint] settings, and "
      "are now pinned; `farpipe pin {}` lists them, and its option --remove releases them",
      endangered.size(), *endangered.begin(), *endangered.rbegin(), directory_.string());
}

bool RetentionFiles::HasPolicy() const { return file_system_.Exists(directory_ / kPolicyName); }

std::optional<RetentionPolicy> RetentionFiles::ReadPolicy() const {
  return ParsePolicy(ReadText(kPolicyName));
}

bool RetentionFiles::IsFinished(Digest run_id) const {
  return ReadText(kFinishedName) == run_id.ToHex();
}

void RetentionFiles::MarkFinished(Digest run_id) { WriteText(kFinishedName, run_id.ToHex()); }

std::vector<std::filesystem::path> RetentionFiles::ListRunPaths() const {
  return {GetPinDirectory(), directory_ / kPolicyName, directory_ / kFinishedName};
}

std::string RetentionFiles::ReadText(const char* name) const {
  if (!file_system_.Exists(directory_ / name)) return "";
  return std::string(AsText(
      ReadFilePrefix(*file_system_.OpenFile(directory_ / name, OpenMode::kRead), kMaxTextBytes)));
}

void RetentionFiles::WriteText(const char* name, const std::string& text) {
  ReplaceFile(file_system_, directory_ / name, [&](File& file) { file.Write(0, AsBytes(text)); });
}

}  // namespace farpipe
