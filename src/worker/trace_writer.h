#pragma once

#include <chrono>
#include <filesystem>
#include <fstream>
#include <string>

#include "protocol/host.h"
#include "worker/job_thread.h"

namespace farpipe {

// Writes jobs and transfers as a Chrome trace, which Perfetto loads: a JSON array without its end,
// one event per line, in microseconds of the monotonic clock. Never blocks, and belongs to the
// event loop's thread.
class TraceWriter {
 public:
  using Clock = std::chrono::steady_clock;
  enum class Track : uint8_t { kCompute = 1, kDisk, kSend, kReceive };

  // Throws Error if `path` cannot be created.
  TraceWriter(const std::filesystem::path& path, const WorkerName& name, Stage stage);

  void AddJob(Track track, const JobLabel& label, Clock::time_point start, Clock::time_point end);
  // In a merged trace an arrow joins a frame's send and receive events. Ignores frames without a
  // payload.
  void AddFrame(Track track, const WorkerName& peer, const Frame& frame);
  void Flush(Clock::time_point deadline);

 private:
  void AddEvent(Track track, std::string_view fields);
  void SubmitPendingEvents();

  const WorkerName name_;
  const uint32_t process_id_;
  std::string pending_events_;
  Clock::time_point next_write_time_;
  std::ofstream file_;  // Used by `thread_` only.
  JobThread thread_{"trace"};
};

}  // namespace farpipe
