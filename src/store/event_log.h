#pragma once

#include <condition_variable>
#include <filesystem>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "store/event_json.h"
#include "store/file_system.h"

namespace farpipe {

// Appends to `directory`/events.jsonl, and rotates it to events.1.jsonl (newest) up to
// events.3.jsonl, so that together they stay within `max_size_bytes`.
//
// The log is an audit aid, so training never waits for it: a background thread writes, without
// fsync, and events are dropped while the disk is full, failed or hung. Thread-safe.
class EventLogWriter {
 public:
  // Writes no file before the first event. Does not create `directory`. Each line names
  // `run_index`, unless it is 0.
  EventLogWriter(FileSystem& file_system, std::filesystem::path directory, uint64_t max_size_bytes,
                 int run_index = 0);
  // Writes the queued events.
  ~EventLogWriter();

  // Never blocks on the disk.
  void RecordEvent(const Event& event);

 private:
  void RunWriterThread();
  void WriteEvents(std::vector<LoggedEvent> events);
  void OpenCurrentFile();
  void RotateFiles();

  FileSystem& file_system_;
  const std::filesystem::path directory_;
  const uint64_t max_file_size_bytes_;
  const int run_index_;

  // Used by the writer thread only.
  std::unique_ptr<File> file_;
  uint64_t file_size_bytes_ = 0;
  uint64_t written_end_sequence_ = 0;

  std::mutex mutex_;
  std::condition_variable queue_changed_;
  std::vector<LoggedEvent> queue_;
  uint64_t next_sequence_ = 0;
  bool is_stopping_ = false;

  std::thread thread_;
};

// Visits the events of all rotated files in `directory`, oldest first. Safe while the worker runs.
// Ignores a file's unterminated last line. Returns the number of other lines that are malformed.
size_t ReadEventLog(FileSystem& file_system, const std::filesystem::path& directory,
                    const std::function<void(const LoggedEvent&)>& visit_event);

bool HasEventLog(FileSystem& file_system, const std::filesystem::path& directory);

}  // namespace farpipe
