#pragma once

#include <chrono>
#include <filesystem>
#include <fstream>
#include <string>
#include <vector>

#include "base/job_thread.h"
#include "protocol/host.h"

namespace farpipe {

// Writes jobs and transfers as a Chrome trace, which Perfetto loads: a JSON array without its end,
// one event per line, in microseconds of the monotonic clock. Never blocks, and belongs to the
// event loop's thread.
class TraceWriter {
 public:
  using Clock = std::chrono::steady_clock;
  enum class Track : uint8_t { kCompute = 1, kDisk, kSend, kReceive };

  // With `appends`, continues the trace that `path` has. Throws Error if it cannot be created.
  TraceWriter(const std::filesystem::path& path, const WorkerName& name, Stage stage,
              bool appends = false);

  // Compute jobs that overlap in time get separate tracks.
  void AddJob(Track track, const JobLabel& label, Clock::time_point start, Clock::time_point end);
  // In a merged trace an arrow joins a frame's send and receive events. Ignores frames without a
  // payload.
  void AddFrame(Track track, const WorkerName& peer, const Frame& frame);
  void Flush(Clock::time_point deadline);

 private:
  int AssignComputeTrack(Clock::time_point start, Clock::time_point end);
  void AddName(int track_id, std::string_view kind, std::string_view name);
  void AddEvent(int track_id, std::string_view fields);
  void SubmitPendingEvents();

  const WorkerName name_;
  const uint32_t process_id_;
  std::vector<Clock::time_point> compute_end_times_;  // Of the last job of each compute track.
  std::string pending_events_;
  Clock::time_point next_write_time_;
  std::ofstream file_;  // Used by `thread_` only.
  JobThread thread_{"trace"};
};

}  // namespace farpipe
