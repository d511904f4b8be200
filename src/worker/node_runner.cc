#include "worker/node_runner.h"

#include "base/cpu_time.h"
#include "base/text_file.h"
#include "client/run_locator.h"
#include "data/dataset.h"
#include "worker/directory_files.h"
#include "worker/injected_faults.h"
#include "worker/state_directory.h"
#include "worker/thread_affinity.h"

namespace farpipe {
namespace {

constexpr Duration kMaxProcessingInterval = std::chrono::minutes(1);

// So that `farpipe pin` needs only the state directory. A pipe has no path that it could read.
void RecordSecretPath(const WorkerOptions& options) {
  std::error_code error;
  const std::filesystem::path path = std::filesystem::canonical(options.secret_file, error);
  if (error || !std::filesystem::is_regular_file(path, error)) return;
  WriteTextFile(options.state_directory / kSecretPathFileName, path.string() + "\n");
}

}  // namespace

NodeRunner::NodeRunner(Dependencies dependencies, NodeOptions node_options)
    : dependencies_(std::move(dependencies)),
      scheduler_(dependencies_.options.thread_count),
      store_(GetPosixFileSystem(), dependencies_.options.state_directory, node_options.run_id,
             node_options.history),
      is_replaying_run_(node_options.replayed_run_index.has_value()),
      event_log_(std::make_unique<EventLogWriter>(
          GetPosixFileSystem(), dependencies_.options.state_directory,
          static_cast<uint64_t>(node_options.settings.event_log_mib) << 20,
          GetCurrentRunIndex(node_options.history))),
      reporter_(dependencies_.options, node_options),
      memory_meter_(node_options.memory_bytes),
      advance_timer_(dependencies_.io_context) {
  const Transport& transport = dependencies_.transport;
  SubmitDisk([this, run = transport.GetRunIdentity(),
              address = GetLocalAddress(dependencies_.options, transport.GetListenPort())](
                 Store& /*store*/) -> Completion {
    try {
      PrepareStateDirectory(dependencies_.options.state_directory, run, address);
      RecordSecretPath(dependencies_.options);
      return [] {};
    } catch (const std::runtime_error& error) {
      return [this, error] { dependencies_.console.PrintWarning(error.what()); };
    }
  });
  node_options.shared_files = OpenSharedFiles(dependencies_.options.state_directory, node_options);
  node_options.max_concurrent_jobs = scheduler_.thread_count();
  node_.emplace(std::move(node_options), static_cast<Host&>(*this));
  // This job never ends, so an exception after it would block in the destructor of its thread.
  compute_thread_.Submit([this] {
    PinThreads(scheduler_);
    scheduler_.ServeUntil([] { return false; });
  });
  ScheduleProcessing();
}

Node& NodeRunner::GetNodeForInput() {
  ScheduleProcessing();
  return *node_;
}

void NodeRunner::SetDataset(const std::shared_ptr<const Dataset>& dataset) {
  GetNodeForInput().SetDataset(dataset, "");
}

void NodeRunner::FlushOutput(Clock::time_point deadline) {
  disk_thread_.Submit([event_log = std::shared_ptr(std::move(event_log_))] {});
  disk_thread_.WaitUntilIdle(deadline - (deadline - Clock::now()) / 2);
  reporter_.ReportExit(*node_, deadline);
}

void NodeRunner::Connect(const std::string& address) { dependencies_.transport.Connect(address); }

void NodeRunner::Disconnect(const WorkerName& peer) { dependencies_.transport.Disconnect(peer); }

void NodeRunner::Send(const WorkerName& peer, Priority priority, Frame frame) {
  if (dependencies_.trace != nullptr) {
    dependencies_.trace->AddFrame(TraceWriter::Track::kSend, peer, frame);
  }
  dependencies_.transport.Send(peer, priority, std::move(frame));
}

bool NodeRunner::IsWritable(const WorkerName& peer) const {
  return dependencies_.transport.IsWritable(peer);
}

void NodeRunner::InterceptActivation(SharedBytes& message) {
  InjectWrongCodec(dependencies_.options.fault_descriptor, message);
}

void NodeRunner::SubmitCompute(JobLabel label, std::function<Completion(ThreadPool&)> job) {
  // Urgent jobs finish one after the other. The rest get one thread each, which costs the least.
  const int64_t priority = label.is_urgent ? ++urgent_job_count_ : INT64_MAX;
  scheduler_.Submit(priority, [this, label, job = std::move(job)](ThreadPool& pool) {
    RunJob(
        label, [&] { return job(pool); }, &pool);
  });
}

void NodeRunner::SubmitDisk(std::function<Completion(Store&)> job) {
  disk_thread_.Submit([this, job = std::move(job)] {
    WaitForDiskDelay(dependencies_.options.fault_descriptor);
    RunJob(
        {.name = "disk"}, [&] { return job(store_); }, nullptr);
  });
}

void NodeRunner::RecordEvent(const Event& event) {
  if (event.kind == EventKind::kWarning) dependencies_.console.PrintWarning(event.detail);
  // The log describes the current run, whose steps may have other microbatches.
  if (!is_replaying_run_ || event.kind != EventKind::kUpdate) event_log_->RecordEvent(event);
}

void NodeRunner::RunJob(const JobLabel& label, FunctionRef<Completion()> job,
                        const ThreadPool* pool) {
  const Clock::time_point start = Clock::now();
  const double start_cpu_seconds = GetThreadCpuSeconds();
  Completion completion;
  try {
    completion = job();
  } catch (...) {
    completion = [exception = std::current_exception()] { std::rethrow_exception(exception); };
  }
  const double borrowed_seconds = pool != nullptr ? pool->GetBorrowedCpuSeconds() : 0;
  const double cpu_seconds = GetThreadCpuSeconds() - start_cpu_seconds + borrowed_seconds;
  const auto track = pool != nullptr ? TraceWriter::Track::kCompute : TraceWriter::Track::kDisk;
  asio::post(dependencies_.io_context, [this, track, label, start, end = Clock::now(), cpu_seconds,
                                        borrowed_seconds, completion = std::move(completion)] {
    reporter_.AddJob(label, cpu_seconds);
    if (track == TraceWriter::Track::kCompute && label.update_part == UpdatePart::kNone) {
      // With the helpers' time, the duration does not depend on how many threads were free.
      using Seconds = std::chrono::duration<double>;
      speed_tracker_.AddJob(fmt::format("{} {}", label.name, label.stage),
                            Seconds(end - start).count() + borrowed_seconds,
                            Seconds(end - start_time_).count());
    }
    if (dependencies_.trace != nullptr) dependencies_.trace->AddJob(track, label, start, end);
    if (completion && !has_ended_) completion();
    // Not scheduled: a compute thread may be idle until the node submits its next job.
    AdvanceNode();
  });
}

void NodeRunner::ScheduleProcessing() {
  if (std::exchange(is_advance_scheduled_, true)) return;
  asio::post(dependencies_.io_context, [this] {
    is_advance_scheduled_ = false;
    AdvanceNode();
  });
}

void NodeRunner::AdvanceNode() {
  if (has_ended_) return;
  const Time now = std::chrono::duration_cast<Time>(Clock::now() - start_time_);
  const Clock::time_point next_time =
      start_time_ + std::clamp(node_->ProcessInputs(now), now, now + kMaxProcessingInterval);
  reporter_.ReportNewCommits(*node_);
  if (const std::optional<NodeOutcome> outcome = node_->GetOutcome()) {
    has_ended_ = true;
    dependencies_.on_outcome(*outcome);
    return;
  }
  // An early ProcessInputs is harmless, so the timer is set again only for an earlier time.
  const Clock::time_point pending_time = advance_timer_.expiry();
  if (pending_time > start_time_ + now && pending_time <= next_time) return;
  advance_timer_.expires_at(next_time);
  advance_timer_.async_wait([this](asio::error_code cancelled) {
    if (!cancelled) AdvanceNode();
  });
}

}  // namespace farpipe
