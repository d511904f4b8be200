#include "worker/trace_writer.h"

#include <algorithm>
#include <cstring>
#include <utility>

namespace farpipe {
namespace {

constexpr std::chrono::milliseconds kWriteInterval{100};

int64_t GetMicroseconds(TraceWriter::Clock::time_point time) {
  return std::chrono::duration_cast<Duration>(time.time_since_epoch()).count();
}

int GetTrackId(TraceWriter::Track track) { return static_cast<int>(track); }

// Perfetto orders processes by ID, so the stage comes first. A restart keeps the ID.
uint32_t ComputeProcessId(const WorkerName& name, Stage stage) {
  constexpr uint32_t kIdsPerStage = 1000000;
  return (stage.value() + 1) * kIdsPerStage + ComputeDigest(AsBytes(name)).low % kIdsPerStage;
}

// Only the first job of an update is named "update".
const char* GetJobName(const JobLabel& label) {
  if (label.update_part > UpdatePart::kFirstSegment) return "update_segment";
  if (label.update_part == UpdatePart::kDirection) return "update_direction";
  return label.update_part == UpdatePart::kApplication ? "update_application" : label.name;
}

}  // namespace

TraceWriter::TraceWriter(const std::filesystem::path& path, const WorkerName& name, Stage stage,
                         bool appends)
    : name_(name),
      process_id_(ComputeProcessId(name, stage)),
      file_(path, appends ? std::ios::app | std::ios::ate : std::ios::out) {
  if (!file_) throw Error("cannot create {}: {}", path.string(), std::strerror(errno));
  if (file_.tellp() <= 0) pending_events_ = "[\n";
  AddName(GetTrackId(Track::kCompute), "process_name", fmt::format("stage {}: {}", stage, name));
  AddName(GetTrackId(Track::kDisk), "thread_name", "disk");
  AddName(GetTrackId(Track::kSend), "thread_name", "send");
  AddName(GetTrackId(Track::kReceive), "thread_name", "receive");
}

// Returns the ID of the compute track that became free last before `start`. Jobs arrive in the
// order of their ends, so this uses as few tracks as there are concurrent jobs.
int TraceWriter::AssignComputeTrack(Clock::time_point start, Clock::time_point end) {
  const size_t track_count = compute_end_times_.size();
  size_t index = track_count;
  for (size_t other = 0; other < track_count; ++other) {
    if (compute_end_times_[other] > start) continue;
    if (index == track_count || compute_end_times_[other] > compute_end_times_[index])
      index = other;
  }
  const int track_id = index == 0 ? GetTrackId(Track::kCompute)
                                  : GetTrackId(Track::kReceive) + static_cast<int>(index);
  if (index == track_count) {
    compute_end_times_.emplace_back();
    AddName(track_id, "thread_name", index == 0 ? "compute" : fmt::format("compute {}", index + 1));
  }
  compute_end_times_[index] = end;
  return track_id;
}

void TraceWriter::AddJob(Track track, const JobLabel& label, Clock::time_point start,
                         Clock::time_point end) {
  AddEvent(track == Track::kCompute ? AssignComputeTrack(start, end) : GetTrackId(track),
           fmt::format(R"("ph":"X","name":"{}","ts":{},"dur":{},)"
                       R"("args":{{"stage":{},"step":{},"microbatch":{}}})",
                       GetJobName(label), GetMicroseconds(start),
                       GetMicroseconds(end) - GetMicroseconds(start), label.stage, label.step,
                       label.microbatch));
}

void TraceWriter::AddFrame(Track track, const WorkerName& peer, const Frame& frame) {
  if (frame.payload.empty()) return;
  const bool is_send = track == Track::kSend;
  const std::string route = fmt::format("{} {}", is_send ? name_ : peer, is_send ? peer : name_);
  const Digest flow_id = ComputeDigest(frame.header.span()) + ComputeDigest(AsBytes(route));
  AddEvent(GetTrackId(track),
           fmt::format(R"("ph":"X","name":"{} {}","ts":{},"dur":1,"bind_id":"{:#x}",)"
                       R"("{}":true,"args":{{"bytes":{}}})",
                       is_send ? "to" : "from", peer, GetMicroseconds(Clock::now()), flow_id.low,
                       is_send ? "flow_out" : "flow_in", frame.payload.size()));
}

void TraceWriter::Flush(Clock::time_point deadline) {
  SubmitPendingEvents();
  thread_.WaitUntilIdle(deadline);
}

void TraceWriter::AddName(int track_id, std::string_view kind, std::string_view name) {
  AddEvent(track_id, fmt::format(R"("ph":"M","name":"{}","args":{{"name":"{}"}})", kind, name));
}

void TraceWriter::AddEvent(int track_id, std::string_view fields) {
  pending_events_ += fmt::format("{{\"pid\":{},\"tid\":{},{}}},\n", process_id_, track_id, fields);
  if (Clock::now() >= next_write_time_) SubmitPendingEvents();
}

void TraceWriter::SubmitPendingEvents() {
  next_write_time_ = Clock::now() + kWriteInterval;
  thread_.SubmitUnlessBacklogged(
      [this, events = std::exchange(pending_events_, {})] { file_ << events << std::flush; });
}

}  // namespace farpipe
