#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "base/job_thread.h"
#include "kernels/job_scheduler.h"
#include "protocol/node.h"
#include "store/event_log.h"
#include "store/store.h"
#include "transport/transport.h"
#include "worker/commit_reporter.h"
#include "worker/console.h"
#include "worker/memory_meter.h"
#include "worker/speed_tracker.h"
#include "worker/trace_writer.h"

namespace farpipe {

// Runs a Node on the event loop, and is its Host: real sessions, threads and disk. A job may hang,
// so a runner is never destroyed; the process exits instead.
class NodeRunner final : private Host {
 public:
  using Clock = std::chrono::steady_clock;

  struct Dependencies {
    const WorkerOptions& options;
    asio::io_context& io_context;
    Transport& transport;
    Console& console;
    TraceWriter* trace;  // May be null.
    // Called once, when the node has ended.
    std::function<void(const NodeOutcome&)> on_outcome;
  };

  NodeRunner(Dependencies dependencies, NodeOptions node_options);

  // For delivering an input. Node::ProcessInputs follows, once for all inputs that are ready.
  Node& GetNodeForInput();
  const Node& node() const { return *node_; }
  const CommitReporter& reporter() const { return reporter_; }

  // Gives the data to a node that started without it.
  void SetDataset(const std::shared_ptr<const Dataset>& dataset);
  // Runs `job` after the node's pending disk jobs.
  void SubmitDiskJob(std::function<void()> job) { disk_thread_.Submit(std::move(job)); }

  // Writes the last report and the queued events, unless the disk hangs until `deadline`.
  void FlushOutput(Clock::time_point deadline);

 private:
  void Connect(const std::string& address) override;
  void Disconnect(const WorkerName& peer) override;
  void Send(const WorkerName& peer, Priority priority, Frame frame) override;
  bool IsWritable(const WorkerName& peer) const override;
  void InterceptActivation(SharedBytes& message) override;
  void SubmitCompute(JobLabel label, std::function<Completion(ThreadPool&)> job) override;
  void SubmitDisk(std::function<Completion(Store&)> job) override;
  size_t MeasureMemoryBytes() override { return memory_meter_.MeasureUsedBytes(); }
  void RecordEvent(const Event& event) override;
  std::map<Stage, std::string> DescribeBoundaryCreep() const override {
    return reporter_.boundary_creep();
  }
  double GetRelativeSpeed() const override { return speed_tracker_.GetRelativeSpeed(); }

  // Runs `job` on the calling thread, and its completion on the event loop. `pool` is null for a
  // disk job.
  void RunJob(const JobLabel& label, FunctionRef<Completion()> job, const ThreadPool* pool);
  void ScheduleProcessing();
  void AdvanceNode();

  const Dependencies dependencies_;
  const Clock::time_point start_time_ = Clock::now();
  JobScheduler scheduler_;
  int64_t urgent_job_count_ = 0;
  Store store_;                  // Used by `disk_thread_` only.
  const bool is_replaying_run_;  // See NodeOptions::replayed_run_index.
  JobThread compute_thread_{"compute"};
  JobThread disk_thread_{"disk"};
  std::unique_ptr<EventLogWriter> event_log_;
  CommitReporter reporter_;
  SpeedTracker speed_tracker_;
  MemoryMeter memory_meter_;
  asio::steady_timer advance_timer_;
  bool is_advance_scheduled_ = false;
  bool has_ended_ = false;
  std::optional<Node> node_;
};

}  // namespace farpipe
