#include "store/event_log.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "store/files.h"
#include "store/stored_record.h"

namespace farpipe {
namespace {

constexpr int kFileCount = 4;
constexpr size_t kMaxQueuedEvents = size_t{1} << 16;
constexpr size_t kMaxLineBytes = size_t{1} << 20;

std::filesystem::path GetEventLogPath(const std::filesystem::path& directory, int index) {
  return directory / (index == 0 ? "events.jsonl" : fmt::format("events.{}.jsonl", index));
}

// Returns the size of `file` without an unterminated last line.
uint64_t FindEndOfLastLine(File& file) {
  const uint64_t size_bytes = file.GetSize();
  Bytes tail(std::min<uint64_t>(size_bytes, kMaxLineBytes));
  file.Read(size_bytes - tail.size(), tail);
  return size_bytes - (std::find(tail.rbegin(), tail.rend(), '\n') - tail.rbegin());
}

// A line that exceeds kMaxLineBytes is visited in pieces.
void VisitLines(File& file, const std::function<void(std::string_view)>& visit_line) {
  Bytes buffer(kMaxLineBytes);
  for (uint64_t offset = 0;;) {
    std::string_view text = AsText(buffer).substr(0, file.Read(offset, buffer));
    if (text.find('\n') == std::string_view::npos) {
      if (text.size() < buffer.size()) return;
      visit_line(text);
      offset += text.size();
    }
    for (size_t end = text.find('\n'); end != std::string_view::npos; end = text.find('\n')) {
      visit_line(text.substr(0, end));
      text.remove_prefix(end + 1);
      offset += end + 1;
    }
  }
}

}  // namespace

EventLogWriter::EventLogWriter(FileSystem& file_system, std::filesystem::path directory,
                               uint64_t max_size_bytes, int run_index)
    : file_system_(file_system),
      directory_(std::move(directory)),
      max_file_size_bytes_(max_size_bytes / kFileCount),
      run_index_(run_index),
      thread_([this] { RunWriterThread(); }) {}

EventLogWriter::~EventLogWriter() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  queue_changed_.notify_one();
  thread_.join();
}

void EventLogWriter::RecordEvent(const Event& event) {
  const std::chrono::duration<double> now = std::chrono::floor<std::chrono::milliseconds>(
      std::chrono::system_clock::now().time_since_epoch());
  {
    const std::lock_guard lock(mutex_);
    const uint64_t sequence = next_sequence_++;
    if (queue_.size() < kMaxQueuedEvents) queue_.push_back({sequence, now.count(), event});
  }
  queue_changed_.notify_one();
}

void EventLogWriter::RunWriterThread() {
  while (true) {
    std::unique_lock lock(mutex_);
    queue_changed_.wait(lock, [this] { return is_stopping_ || !queue_.empty(); });
    if (queue_.empty()) return;
    std::vector<LoggedEvent> events = std::exchange(queue_, {});
    lock.unlock();
    try {
      WriteEvents(std::move(events));
    } catch (const Error&) {
      // The next line records the loss. Reopening removes a partial line.
      file_.reset();
    }
  }
}

void EventLogWriter::WriteEvents(std::vector<LoggedEvent> events) {
  // The queue drops events only when it is full, so those of one batch are consecutive.
  events.front().follows_loss = events.front().sequence != written_end_sequence_;
  if (!file_) OpenCurrentFile();
  std::string text;
  const auto write_text = [&] {
    file_->Write(file_size_bytes_, AsBytes(text));
    file_size_bytes_ += std::exchange(text, {}).size();
  };
  for (LoggedEvent& event : events) {
    if (run_index_ > 0) event.run_index = run_index_;
    const std::string line = FormatEventLine(event) + '\n';
    if (file_size_bytes_ + text.size() + line.size() > max_file_size_bytes_) {
      write_text();
      RotateFiles();
    }
    text += line;
  }
  write_text();
  written_end_sequence_ = events.back().sequence + 1;
}

void EventLogWriter::OpenCurrentFile() {
  file_ = file_system_.OpenFile(GetEventLogPath(directory_, 0), OpenMode::kWrite);
  file_size_bytes_ = FindEndOfLastLine(*file_);
  file_->Truncate(file_size_bytes_);
}

void EventLogWriter::RotateFiles() {
  for (int index = kFileCount - 1; index > 0; --index) {
    const std::filesystem::path source = GetEventLogPath(directory_, index - 1);
    if (file_system_.Exists(source)) {
      file_system_.RenameFile(source, GetEventLogPath(directory_, index));
    }
  }
  OpenCurrentFile();
}

bool HasEventLog(FileSystem& file_system, const std::filesystem::path& directory) {
  for (int index = 0; index < kFileCount; ++index) {
    if (file_system.Exists(GetEventLogPath(directory, index))) return true;
  }
  return false;
}

size_t ReadEventLog(FileSystem& file_system, const std::filesystem::path& directory,
                    const std::function<void(const LoggedEvent&)>& visit_event) {
  // Oldest first, the opposite of the direction in which files move: a concurrent rotation can hide
  // a file, which is a gap, but cannot show one twice.
  size_t malformed_line_count = 0;
  for (int index = kFileCount - 1; index >= 0; --index) {
    const std::filesystem::path path = GetEventLogPath(directory, index);
    if (!file_system.Exists(path)) continue;
    bool follows_loss = true;
    VisitLines(*file_system.OpenFile(path, OpenMode::kRead), [&](std::string_view line) {
      try {
        LoggedEvent logged = ParseEventLine(line);
        logged.follows_loss |= std::exchange(follows_loss, false);
        visit_event(logged);
      } catch (const DamageError&) {
        follows_loss = true;
        ++malformed_line_count;
      }
    });
  }
  return malformed_line_count;
}

}  // namespace farpipe
