#include "store/segment_copies.h"

#include <algorithm>
#include <charconv>

#include "store/commit_log.h"
#include "store/files.h"

namespace farpipe {
namespace {

std::string FormatCopyName(int64_t last_step) { return fmt::format("{:012}.copy", last_step); }

}  // namespace

std::filesystem::path SegmentCopies::GetPath(Step last_step) const {
  return directory_ / FormatCopyName(last_step.value());
}

std::vector<Step> SegmentCopies::ReadDirectory() const {
  std::vector<Step> steps;
  for (const std::string& name : file_system_.ListDirectory(directory_)) {
    int64_t last_step = 0;
    std::from_chars(name.data(), name.data() + name.size(), last_step);
    if (last_step >= 1 && FormatCopyName(last_step) == name) steps.emplace_back(last_step);
  }
  std::ranges::sort(steps);
  return steps;
}

std::vector<Step> SegmentCopies::ListCopies() const try {
  return ReadDirectory();
} catch (const Error&) {
  return {};
}

std::vector<Step> SegmentCopies::ListCopies(Step step) const {
  std::vector<Step> steps = ListCopies();
  std::erase_if(steps, [&](Step last_step) {
    return CommitLog::GetSegmentStart(last_step) != CommitLog::GetSegmentStart(step);
  });
  return steps;
}

Bytes SegmentCopies::ReadCopy(Step last_step) const try {
  return ReadFilePrefix(file_system_, GetPath(last_step), CommitLog::kMaxSegmentBytes);
} catch (const Error&) {
  return {};
}

void SegmentCopies::ReplaceCopies(const std::vector<Step>& other_steps, Step last_step,
                                  ByteSpan bytes) const try {
  if (other_steps.empty()) file_system_.CreateDirectory(directory_);
  // A backup may share the file through a hard link.
  file_system_.RemoveFile(GetPath(last_step));
  file_system_.OpenFile(GetPath(last_step), OpenMode::kWrite)->Write(0, bytes);
  for (const Step step : other_steps) {
    if (step != last_step) file_system_.RemoveFile(GetPath(step));
  }
} catch (const Error&) {
  // The previous copy remains, and the next append or start tries again.
}

void SegmentCopies::RemoveCopiesAfter(Step step) const {
  for (const Step last_step : ReadDirectory()) {
    if (last_step > step) file_system_.RemoveFile(GetPath(last_step));
  }
  if (file_system_.Exists(directory_)) file_system_.SyncDirectory(directory_);
}

}  // namespace farpipe
