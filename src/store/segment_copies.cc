#include "store/segment_copies.h"

#include <algorithm>
#include <charconv>

#include "store/commit_log.h"
#include "store/files.h"

namespace farpipe {

std::filesystem::path SegmentCopies::GetPath(Step last_step) const {
  return directory_ / fmt::format("{:012}.copy", last_step);
}

std::vector<Step> SegmentCopies::ListCopies(Step step) const {
  constexpr int64_t kStepsPerSegment = CommitLog::kStepsPerSegment;
  std::vector<Step> steps;
  for (const std::string& name : file_system_.ListDirectory(directory_)) {
    int64_t last_step = 0;
    std::from_chars(name.data(), name.data() + name.size(), last_step);
    if (last_step >= 1 &&
        (last_step - 1) / kStepsPerSegment == (step.value() - 1) / kStepsPerSegment &&
        GetPath(Step(last_step)).filename() == name) {
      steps.emplace_back(last_step);
    }
  }
  std::ranges::sort(steps);
  return steps;
}

void SegmentCopies::ReplaceCopy(const std::filesystem::path& path, Step previous_step,
                                Step last_step, ByteSpan appended_bytes) const try {
  const std::vector<Step> other_steps = ListCopies(last_step);
  // The previous copy comes first, so that damage to the segment does not spread.
  Bytes bytes;
  if (!other_steps.empty() && other_steps.back() == previous_step) bytes = ReadCopy(previous_step);
  bytes.insert(bytes.end(), appended_bytes.begin(), appended_bytes.end());
  if (const auto file = file_system_.OpenFile(path, OpenMode::kRead);
      file->GetSize() != bytes.size()) {
    bytes = ReadFilePrefix(*file, CommitLog::kMaxSegmentBytes);
  }
  if (other_steps.empty()) file_system_.CreateDirectory(directory_);
  // A backup may share the file through a hard link.
  file_system_.RemoveFile(GetPath(last_step));
  file_system_.OpenFile(GetPath(last_step), OpenMode::kWrite)->Write(0, bytes);
  for (const Step step : other_steps) {
    if (step != last_step) file_system_.RemoveFile(GetPath(step));
  }
} catch (const Error&) {
  // The previous copy remains, and the next append tries again.
}

Bytes SegmentCopies::ReadCopy(Step step) const try {
  const std::vector<Step> steps = ListCopies(step);
  if (steps.empty() || steps.back() < step) return {};
  return ReadFilePrefix(file_system_, GetPath(steps.back()), CommitLog::kMaxSegmentBytes);
} catch (const Error&) {
  return {};
}

}  // namespace farpipe
