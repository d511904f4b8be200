#include "simulation/process.h"

#include "kernels/thread_pool.h"
#include "protocol/context.h"

namespace farpipe::simulation {

Process::Process(World& world, Network& network, Machine& machine, ProcessObserver& observer,
                 Digest run_id, const RunHistory& history)
    : world_(world),
      network_(network),
      machine_(machine),
      observer_(observer),
      store_(machine.disk, kStateDirectory, run_id, history) {}

void Process::Start(NodeOptions options) {
  network_.AttachProcess(machine_.worker.name, *this);
  options.max_concurrent_jobs = machine_.worker.threads;
  if (world_.scenario.adjust_options) world_.scenario.adjust_options(options);
  node_.emplace(std::move(options), *this);
  ScheduleProcessing(0us);
}

void Process::SetPaused(bool is_paused) {
  is_paused_ = is_paused;
  for (auto& action : std::exchange(deferred_actions_, {})) RunOrDefer(std::move(action));
  network_.SetPaused(machine_.worker.name, is_paused);
}

void Process::ScheduleAction(Duration delay, std::function<void()> action) {
  world_.queue.Schedule(delay, [self = weak_from_this(), action = std::move(action)]() mutable {
    if (const auto process = self.lock()) process->RunOrDefer(std::move(action));
  });
}

void Process::RunOrDefer(std::function<void()> action) {
  if (has_ended_) return;
  if (is_paused_) {
    deferred_actions_.push_back(std::move(action));
  } else {
    action();
  }
}

void Process::DeliverInput(std::function<void(Node&)> input) {
  RunOrDefer([this, input = std::move(input)] {
    input(*node_);
    // The delay lets several inputs precede one ProcessInputs, as on a busy event loop.
    ScheduleProcessing(world_.AddJitter(50us));
  });
}

void Process::DeliverFrame(const WorkerName& peer, const Frame& frame) {
  processor_.AddFrame();
  DeliverInput([&peer, frame](Node& node) { node.OnFrame(peer, frame); });
}

void Process::ScheduleProcessing(Duration delay) {
  delay = std::max(delay, round_end_time_ - world_.queue.GetTime());
  const Time time = world_.queue.GetTime() + delay;
  if (advance_time_ && *advance_time_ <= time) return;
  advance_time_ = time;
  ScheduleAction(delay, [this, time] {
    if (advance_time_ != time) return;
    advance_time_.reset();
    const Time now = world_.queue.GetTime() + machine_.clock_offset;
    const auto round = [&] { return node_->ProcessInputs(now); };
    const Time next_time = machine_.run_round ? machine_.run_round(round) : round();
    round_end_time_ = processor_.AddRound();
    const std::set<Stage>& stages = node_->GetHostedStages();
    std::erase_if(hosting_times_, [&](const auto& entry) { return !stages.contains(entry.first); });
    for (const Stage stage : stages) hosting_times_.emplace(stage, world_.queue.GetTime());
    if (const auto run_index = node_->FindRequiredRun())
      observer_.OnRunRequired(machine_, *run_index);
    if (const std::optional<NodeOutcome> outcome = node_->GetOutcome()) {
      has_ended_ = true;
      observer_.OnOutcome(machine_, *outcome);
    } else {
      ScheduleProcessing(std::clamp<Time>(next_time, now + 50us, now + 3600s) - now);
    }
  });
}

void Process::Connect(const std::string& address) {
  network_.Connect(machine_.worker.name, address);
}

void Process::Disconnect(const WorkerName& peer) {
  network_.Disconnect(machine_.worker.name, peer);
}

void Process::Send(const WorkerName& peer, Priority priority, Frame frame) {
  processor_.AddFrame();
  network_.Send(machine_.worker.name, peer, priority, std::move(frame));
}

bool Process::IsWritable(const WorkerName& peer) const {
  return network_.PollWritable(machine_.worker.name, peer);
}

void Process::RecordEvent(const Event& event) { observer_.OnEvent(machine_, event); }

void Process::SubmitCompute(JobLabel label, std::function<Completion(ThreadPool&)> job) {
  compute_jobs_.push_back({label, std::move(job)});
  if (compute_jobs_.size() == 1) StartComputeJob();
}

// An urgent job takes all threads, in the order of submission. The others take turns.
void Process::SelectComputeJob() {
  if (world_.scenario.costs.has_job_priorities) {
    const auto urgent = std::ranges::find_if(
        compute_jobs_, [](const ComputeJob& job) { return job.label.is_urgent; });
    if (urgent != compute_jobs_.end()) std::rotate(compute_jobs_.begin(), urgent, urgent + 1);
  } else if (compute_jobs_.size() > 1) {
    std::swap(compute_jobs_.front(),
              compute_jobs_[world_.random.DrawInteger<size_t>(0, compute_jobs_.size() - 1)]);
  }
}

// The worker's threads are included in its speed.
Duration Process::DrawJobDuration(const JobLabel& label) {
  const CostModel& costs = world_.scenario.costs;
  const bool is_last_stage =
      label.stage + 1 == Stage(world_.scenario.config.definition.GetStageCount());
  const double factor = (is_last_stage ? costs.last_stage_factor : 1) / machine_.worker.speed;
  const auto* stage_durations = FindOrNull(costs.job_durations_by_stage, label.stage);
  const auto& durations = stage_durations != nullptr ? *stage_durations : costs.job_durations;
  const char* const name = label.update_part == UpdatePart::kNone ? label.name : "update";
  const Duration duration =
      world_.AddJitter(ScaleDuration(durations.at(name), factor * label.update_share));
  observer_.OnJobStarted(machine_, label, duration);
  world_.Trace(machine_.worker.name, "job {} stage {} step {} microbatch {}, for {} us", label.name,
               label.stage, label.step, label.microbatch, duration.count());
  return duration;
}

// A job takes effect at the start or at the end of its last time slice.
void Process::StartComputeJob() {
  constexpr int kSliceCount = 4;
  const bool is_concurrent = compute_jobs_.size() > 1;
  SelectComputeJob();
  ComputeJob& next = compute_jobs_.front();
  if (next.slice_count == 0) {
    const bool is_preemptible = world_.scenario.costs.has_job_priorities &&
                                machine_.worker.threads > 1 && !next.label.is_urgent;
    next.slice_count = is_preemptible ? kSliceCount : 1;
    next.slice_duration = DrawJobDuration(next.label) / next.slice_count;
  }
  if (--next.slice_count > 0) {
    processor_.StartJob();
    return ScheduleJobEnd(next.slice_duration, [this] {
      std::rotate(compute_jobs_.begin(), compute_jobs_.begin() + 1, compute_jobs_.end());
      StartComputeJob();
    });
  }
  const auto execute_job = [this] {
    ThreadPool pool;
    std::fesetround(machine_.rounding_mode);
    const auto job = [&] { return compute_jobs_.front().run(pool); };
    Completion result = machine_.run_job ? machine_.run_job(job) : job();
    std::fesetround(FE_TONEAREST);
    return result;
  };
  Completion completion = is_concurrent && world_.random.DrawBool(0.5) ? execute_job() : nullptr;
  processor_.StartJob();
  ScheduleJobEnd(next.slice_duration,
                 [this, execute_job, completion = std::move(completion)]() mutable {
                   if (!completion) completion = execute_job();
                   compute_jobs_.pop_front();
                   if (!compute_jobs_.empty()) StartComputeJob();
                   DeliverInput([completion = std::move(completion)](Node&) { completion(); });
                 });
}

void Process::ScheduleJobEnd(Duration duration, std::function<void()> action) {
  ScheduleAction(duration, [this, action = std::move(action)]() mutable {
    if (machine_.has_hung_compute) return ScheduleJobEnd(100ms, std::move(action));
    const Duration preempted_duration = processor_.TryToEndJob();
    preempted_duration > 0us ? ScheduleJobEnd(preempted_duration, std::move(action)) : action();
  });
}

void Process::SubmitDisk(std::function<Completion(Store&)> job) {
  disk_jobs_.push_back(std::move(job));
  if (disk_jobs_.size() == 1) StartDiskJob();
}

// The job takes effect in the middle of its duration, so a crash can come before, during or after.
void Process::StartDiskJob() {
  const Duration half_duration =
      (world_.scenario.costs.disk_job_duration + machine_.disk_delay) / 2;
  if (machine_.disk_fault == DiskFault::kHung) {
    return ScheduleAction(200ms, [this] { StartDiskJob(); });
  }
  ScheduleAction(world_.AddJitter(half_duration), [this, half_duration] {
    Completion completion = ExecuteDiskJob(-1);
    const Duration transfer_duration =
        ScaleDuration(1s, static_cast<double>(disk_job_bytes_) / machine_.disk_bytes_per_second);
    ScheduleAction(world_.AddJitter(half_duration) + transfer_duration, [this, completion] {
      disk_jobs_.pop_front();
      if (!disk_jobs_.empty()) StartDiskJob();
      DeliverInput([completion](Node&) { completion(); });
    });
  });
}

void Process::InterruptDiskJob() {
  if (disk_jobs_.empty() || !disk_jobs_.front() || machine_.disk_fault == DiskFault::kHung) return;
  ExecuteDiskJob(world_.random.DrawInteger(0, world_.random.DrawBool(0.7) ? 7 : 30));
}

Completion Process::ExecuteDiskJob(int crash_index) {
  int operation_index = 0;
  machine_.disk.SetFaultHook([&](FileOperation, const std::filesystem::path& path) {
    if (operation_index++ == crash_index) throw SimulatedCrash();
    if (machine_.disk_fault == DiskFault::kFailing ||
        (machine_.disk_fault == DiskFault::kFlaky && world_.random.DrawBool(0.05))) {
      throw Error("cannot access {}: Input/output error", path.string());
    }
  });
  const uint64_t earlier_read_bytes = machine_.disk.GetReadBytes();
  const uint64_t earlier_written_bytes = machine_.disk.GetWrittenBytes();
  Completion completion;
  try {
    completion = std::exchange(disk_jobs_.front(), nullptr)(store_);
  } catch (const SimulatedCrash&) {
    world_.Trace(machine_.worker.name, "disk job interrupted at operation {}", crash_index);
  }
  machine_.disk.SetFaultHook(nullptr);
  const uint64_t read_bytes = machine_.disk.GetReadBytes() - earlier_read_bytes;
  machine_.read_bytes += read_bytes;
  disk_job_bytes_ = read_bytes + machine_.disk.GetWrittenBytes() - earlier_written_bytes;
  observer_.OnDiskJobEnded(machine_);
  return completion;
}

}  // namespace farpipe::simulation
