#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "protocol/network_thread_count.h"
#include "simulation/payload_shares.h"
#include "simulation/world.h"

namespace farpipe::simulation {

// The CPU time that one worker spends outside its compute jobs. The event loop and the network
// stack each work through their own queue, and share a core equally with the running job.
class Processor {
 public:
  Processor(const World& world, const WorkerConfig& worker) : world_(world), worker_(worker) {}

  // For each frame that the node sends or receives; its time is spent with the next round.
  void AddFrame() { ++frame_count_; }
  // Returns the time from which the event loop can run another round.
  Time AddRound() {
    const ProtocolCosts& costs = world_.scenario.costs.protocol;
    const Duration duration =
        costs.round_duration + std::exchange(frame_count_, 0) * costs.frame_duration;
    // WorkerConfig::speed is that of all threads together.
    const double core_speed = costs.preempts_jobs ? worker_.speed / worker_.threads : 1;
    return AddWork(ScaleDuration(duration, 1 / core_speed), loop_end_time_);
  }
  // Returns the time at which the machine has sent or received them.
  Time AddPayload(const WorkerName& peer, double size_bytes) {
    const Duration duration =
        ScaleDuration(world_.scenario.costs.protocol.megabyte_duration, size_bytes / 1e6);
    const int thread_count = CountNetworkThreads(worker_.threads);
    if (thread_count == 0) return AddWork(duration, payload_end_time_);
    // A connection uses one thread at a time, and all of them share the threads.
    const Duration thread_duration = ScaleDuration(duration, kNetworkThreadPayloadShare);
    const Time now = world_.queue.GetTime();
    threads_end_time_ = std::max(threads_end_time_, now) + thread_duration / thread_count;
    return std::max({AddWork(ScaleDuration(duration, kEventLoopPayloadShare), payload_end_time_),
                     AddWork(thread_duration, connection_end_times_[peer]), threads_end_time_});
  }

  void StartJob() { preempted_duration_ = Duration(); }
  // Ends the running job, unless it has lost time since the previous call. Returns that time.
  Duration TryToEndJob() {
    const Duration duration = preempted_duration_.value();
    duration > 0us ? StartJob() : preempted_duration_.reset();
    return duration;
  }

 private:
  Time AddWork(Duration duration, Time& end_time) {
    if (world_.scenario.costs.protocol.preempts_jobs && preempted_duration_) {
      const Duration lost_duration = duration / worker_.threads;
      *preempted_duration_ += lost_duration;
      duration += lost_duration;
    }
    return end_time = std::max(end_time, world_.queue.GetTime()) + duration;
  }

  const World& world_;
  const WorkerConfig& worker_;
  int64_t frame_count_ = 0;
  Time loop_end_time_{0};
  Time payload_end_time_{0};
  std::map<WorkerName, Time> connection_end_times_;
  Time threads_end_time_{0};
  std::optional<Duration> preempted_duration_;  // Empty while no job runs.
};

}  // namespace farpipe::simulation
