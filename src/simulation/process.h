#pragma once

#include <deque>

#include "simulation/machine.h"
#include "simulation/network.h"
#include "simulation/processor.h"
#include "store/store.h"

namespace farpipe::simulation {

class ProcessObserver {
 public:
  virtual ~ProcessObserver() = default;
  virtual void OnEvent(Machine& machine, const Event& event) = 0;
  virtual void OnJobStarted(Machine& /*machine*/, const JobLabel& /*label*/,
                            Duration /*duration*/) {}
  virtual void OnDiskJobEnded(Machine& machine) = 0;
  // See Node::FindRequiredRun.
  virtual void OnRunRequired(Machine& machine, int run_index) = 0;
  // Called from within the process, which must not be destroyed before the call returns.
  virtual void OnOutcome(Machine& machine, const NodeOutcome& outcome) = 0;
};

// One run of a worker: the real Node and Store, on a simulated host. Destroying it is a kill.
class Process : public Host, public Endpoint, public std::enable_shared_from_this<Process> {
 public:
  Process(World& world, Network& network, Machine& machine, ProcessObserver& observer,
          Digest run_id, const RunHistory& history);

  void Start(NodeOptions options);
  void SetPaused(bool is_paused);
  // Executes a random number of the current disk job's operations. The process must be destroyed
  // next.
  void InterruptDiskJob();

  bool IsPaused() const { return is_paused_; }
  // Of the home stage; null if there is none in memory.
  const StateInfo* FindHomeStateInfo() const {
    return node_->FindNewestStateInfo(Stage(machine_.worker.stage));
  }
  // When the node last began to host `stage`, which it does.
  Time GetHostingTime(Stage stage) const { return hosting_times_.at(stage); }
  Node& GetNode() { return *node_; }

  void DeliverInput(std::function<void(Node&)> input) override;
  void DeliverFrame(const WorkerName& peer, const Frame& frame) override;
  Time ProcessPayload(const WorkerName& peer, double size_bytes) override {
    return processor_.AddPayload(peer, size_bytes);
  }

  void Connect(const std::string& address) override;
  void Disconnect(const WorkerName& peer) override;
  void Send(const WorkerName& peer, Priority priority, Frame frame) override;
  bool IsWritable(const WorkerName& peer) const override;
  void InterceptJob(const JobLabel& label) override {
    if (machine_.before_task) machine_.before_task(label);
  }
  void SubmitCompute(JobLabel label, std::function<Completion(ThreadPool&)> job) override;
  void SubmitDisk(std::function<Completion(Store&)> job) override;
  size_t MeasureMemoryBytes() override {
    return machine_.measure_memory ? machine_.measure_memory() : 0;
  }
  void RecordEvent(const Event& event) override;

 private:
  struct ComputeJob {
    JobLabel label;
    std::function<Completion(ThreadPool&)> run;
    int slice_count = 0;  // The time slices that have yet to begin; 0 before the first.
    Duration slice_duration{};
  };

  // Runs `action` after `delay`, unless the process has ended; a pause defers it.
  void ScheduleAction(Duration delay, std::function<void()> action);
  void RunOrDefer(std::function<void()> action);
  void ScheduleProcessing(Duration delay);
  // Moves the job that gets the threads next to the front.
  void SelectComputeJob();
  Duration DrawJobDuration(const JobLabel& label);
  void StartComputeJob();
  // Runs `action` once the compute job has had the CPU for `duration`.
  void ScheduleJobEnd(Duration duration, std::function<void()> action);
  void StartDiskJob();
  // Fails operations as the machine's disk fault demands, and throws SimulatedCrash at operation
  // `crash_index`.
  Completion ExecuteDiskJob(int crash_index);

  World& world_;
  Network& network_;
  Machine& machine_;
  ProcessObserver& observer_;
  Store store_;
  Processor processor_{world_, machine_.worker};

  bool is_paused_ = false;
  bool has_ended_ = false;
  std::vector<std::function<void()>> deferred_actions_;
  std::optional<Time> advance_time_;
  Time round_end_time_{0};
  std::deque<ComputeJob> compute_jobs_;
  // The first is the current job; it is null between its execution and its completion.
  std::deque<std::function<Completion(Store&)>> disk_jobs_;
  uint64_t disk_job_bytes_ = 0;  // Read and written by the last executed job.
  std::map<Stage, Time> hosting_times_;
  std::optional<Node> node_;
};

}  // namespace farpipe::simulation
