#pragma once

#include <fmt/core.h>

#include <map>
#include <stdexcept>
#include <string>

#include "base/seeded_random.h"
#include "config/config.h"
#include "protocol/messages/transfer.h"
#include "protocol/node.h"
#include "simulation/event_queue.h"

namespace farpipe::simulation {

using std::chrono_literals::operator""us;
using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

// A safety or liveness check failed. It is not an Error, so the protocol never catches it.
class Violation : public std::logic_error {
 public:
  template <typename... Args>
  explicit Violation(fmt::format_string<Args...> format, Args&&... args)
      : std::logic_error(fmt::format(format, std::forward<Args>(args)...)) {}
};

// The CPU time that a worker spends outside its compute jobs.
struct ProtocolCosts {
  Duration round_duration{};  // Of each Node::ProcessInputs, at speed 1.
  Duration frame_duration{};  // Of each frame sent or received, at speed 1.
  // Of payloads sent or received. It does not depend on the worker's speed: where it is large, it
  // is spent in the kernel or a tunnel, which a throttle does not slow.
  Duration megabyte_duration{};
  // False if the jobs run on an accelerator; the worker's speed then has no effect on these costs.
  bool preempts_jobs = true;
};

// How long things take. The tiny model does the arithmetic; these values set the clock.
struct CostModel {
  // By JobLabel::name, on a worker of speed 1.
  using JobDurations = std::map<std::string, Duration, std::less<>>;

  JobDurations job_durations;
  std::map<Stage, JobDurations> job_durations_by_stage;  // Overrides `job_durations`.
  // Multiplies the job durations of a worker while it serves the last stage.
  double last_stage_factor = 1;
  // Concurrent jobs share the threads as in a worker. Otherwise they complete in a random order.
  bool has_job_priorities = false;
  Duration disk_job_duration = 5ms;
  // Every duration and latency is multiplied by a random factor from 1 to 1 + `jitter`.
  double jitter = 0;
  // A connection to a machine that the source has not dialed before takes up to this much longer.
  Duration max_first_dial_delay{};
  // The probability that a frame between sites needs a retransmission.
  double frame_loss_probability = 0;
  // A payload byte occupies a link as this many bytes, to stand for a larger model.
  double payload_scale = 1;
  // If set, an object occupies a link with this size instead. `payload_scale` still converts the
  // rates that workers compare with byte counts, so it should be that of the largest traffic.
  std::function<double(const ObjectKey&)> get_object_bytes;
  double site_mbit_per_second = 10'000;  // From a machine to the others of its site.
  ProtocolCosts protocol;
};

struct Scenario {
  Config config;  // Sites without an entry in `cluster.links` are joined as one site is.
  CostModel costs;
  ScaleThresholds thresholds;
  // A worker is given the addresses of this many machines, the oldest first.
  size_t join_address_count = SIZE_MAX;
  size_t disk_block_bytes = NodeOptions().disk_block_bytes;
  WorkerName faulty_worker;                    // The one that computes wrong bits, if any.
  std::map<WorkerName, int> max_stage_counts;  // Of the workers whose memory limits them.
  int max_stored_stage_count = NodeOptions().max_stored_stage_count;
  std::function<void(NodeOptions&)> adjust_options;  // Runs at each start of a worker. May be null.
  bool has_malformed_frames = false;
  bool has_data_everywhere = true;  // Otherwise some workers cannot host stage 0.

  // The further workers of the machine of `faulty_worker` have its name, a hyphen and a suffix.
  bool IsFaulty(const WorkerName& name) const {
    return !faulty_worker.empty() &&
           (name == faulty_worker || name.starts_with(faulty_worker + "-"));
  }
  int GetMaxStageCount(const WorkerName& name) const {
    const auto entry = max_stage_counts.find(name);
    return entry != max_stage_counts.end() ? entry->second : config.definition.GetStageCount();
  }
  bool hides_link_rates = false;  // The workers' configuration has no `cluster.links`.

  // Workers count unscaled payload bytes, so these divide rates by CostModel::payload_scale.
  std::vector<LinkConfig> ListWorkerLinks() const {
    std::vector<LinkConfig> links = config.cluster.links;
    if (hides_link_rates) links.clear();
    for (LinkConfig& link : links) link.mbit_per_second /= costs.payload_scale;
    return links;
  }
  ScaleThresholds GetWorkerThresholds() const {
    ScaleThresholds scaled = thresholds;
    scaled.min_direct_mbit_per_second /= costs.payload_scale;
    scaled.min_machine_mbit_per_second /= costs.payload_scale;
    scaled.direction_mbit_per_second /= costs.payload_scale;
    return scaled;
  }
};

inline double ConvertToSeconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

inline Duration ScaleDuration(Duration duration, double factor) {
  return std::chrono::duration_cast<Duration>(duration * factor);
}

enum class TraceLevel : uint8_t { kNone, kEvents, kFrames };

// What all parts of one simulation share. Everything that happens is a function of the scenario
// and the seed.
struct World {
  Duration DrawDuration(Duration minimum, Duration maximum) {
    return Duration(random.DrawInteger(minimum.count(), maximum.count()));
  }

  Duration AddJitter(Duration duration) {
    return DrawDuration(duration, ScaleDuration(duration, 1 + scenario.costs.jitter));
  }

  Duration GetPeerTimeout() const { return 1ms * scenario.config.runtime.peer_timeout_ms; }

  template <typename... Args>
  void Trace(std::string_view subject, fmt::format_string<Args...> format, Args&&... args) const {
    if (trace_level == TraceLevel::kNone) return;
    fmt::print("{:10.6f} {:<6} {}\n", ConvertToSeconds(queue.GetTime()), subject,
               fmt::format(format, std::forward<Args>(args)...));
  }

  const Scenario scenario;
  SeededRandom random;
  TraceLevel trace_level = TraceLevel::kNone;
  EventQueue queue;
};

}  // namespace farpipe::simulation
