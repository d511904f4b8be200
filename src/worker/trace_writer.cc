#include "worker/trace_writer.h"

#include <cstring>
#include <utility>

namespace farpipe {
namespace {

constexpr std::chrono::milliseconds kWriteInterval{100};

int64_t GetMicroseconds(TraceWriter::Clock::time_point time) {
  return std::chrono::duration_cast<Duration>(time.time_since_epoch()).count();
}

// Perfetto orders processes by ID, so the stage comes first. A restart keeps the ID.
uint32_t ComputeProcessId(const WorkerName& name, Stage stage) {
  constexpr uint32_t kIdsPerStage = 1000000;
  return (stage.value() + 1) * kIdsPerStage + ComputeDigest(AsBytes(name)).low % kIdsPerStage;
}

}  // namespace

TraceWriter::TraceWriter(const std::filesystem::path& path, const WorkerName& name, Stage stage)
    : name_(name), process_id_(ComputeProcessId(name, stage)), pending_events_("[\n"), file_(path) {
  if (!file_) throw Error("cannot create {}: {}", path.string(), std::strerror(errno));
  const auto add_name = [this](Track track, std::string_view kind, std::string_view text) {
    AddEvent(track, fmt::format(R"("ph":"M","name":"{}","args":{{"name":"{}"}})", kind, text));
  };
  add_name(Track::kCompute, "process_name", fmt::format("stage {}: {}", stage, name));
  add_name(Track::kCompute, "thread_name", "compute");
  add_name(Track::kDisk, "thread_name", "disk");
  add_name(Track::kSend, "thread_name", "send");
  add_name(Track::kReceive, "thread_name", "receive");
}

void TraceWriter::AddJob(Track track, const JobLabel& label, Clock::time_point start,
                         Clock::time_point end) {
  AddEvent(track, fmt::format(R"("ph":"X","name":"{}","ts":{},"dur":{},)"
                              R"("args":{{"step":{},"microbatch":{}}})",
                              label.name, GetMicroseconds(start),
                              GetMicroseconds(end) - GetMicroseconds(start), label.step,
                              label.microbatch));
}

void TraceWriter::AddFrame(Track track, const WorkerName& peer, const Frame& frame) {
  if (frame.payload.empty()) return;
  const bool is_send = track == Track::kSend;
  const std::string route = fmt::format("{} {}", is_send ? name_ : peer, is_send ? peer : name_);
  const Digest flow_id = ComputeDigest(frame.header.span()) + ComputeDigest(AsBytes(route));
  AddEvent(track, fmt::format(R"("ph":"X","name":"{} {}","ts":{},"dur":1,"bind_id":"{:#x}",)"
                              R"("{}":true,"args":{{"bytes":{}}})",
                              is_send ? "to" : "from", peer, GetMicroseconds(Clock::now()),
                              flow_id.low, is_send ? "flow_out" : "flow_in", frame.payload.size()));
}

void TraceWriter::Flush(Clock::time_point deadline) {
  SubmitPendingEvents();
  thread_.WaitUntilIdle(deadline);
}

void TraceWriter::AddEvent(Track track, std::string_view fields) {
  pending_events_ +=
      fmt::format("{{\"pid\":{},\"tid\":{},{}}},\n", process_id_, static_cast<int>(track), fields);
  if (Clock::now() >= next_write_time_) SubmitPendingEvents();
}

void TraceWriter::SubmitPendingEvents() {
  next_write_time_ = Clock::now() + kWriteInterval;
  thread_.SubmitUnlessBacklogged(
      [this, events = std::exchange(pending_events_, {})] { file_ << events << std::flush; });
}

}  // namespace farpipe
