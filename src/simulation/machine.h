#pragma once

#include <cfenv>
#include <cmath>
#include <memory>
#include <optional>

#include "protocol/node.h"
#include "simulation/fake_file_system.h"
#include "simulation/world.h"

namespace farpipe::simulation {

class Process;

inline constexpr const char* kStateDirectory = "/state";

enum class DiskFault : uint8_t {
  kNone,
  kFull,     // Files cannot grow.
  kFailing,  // Every operation fails with EIO.
  kFlaky,    // Some operations fail with EIO.
  kHung,     // Jobs wait until the fault ends.
};

// What outlives a worker's process.
struct Machine {
  WorkerConfig worker;
  // What this machine computes with; it differs from the run's on a machine with faulty hardware.
  std::shared_ptr<const RunDefinition> definition;
  int rounding_mode = FE_TONEAREST;  // Of its compute jobs.
  // If set, it runs each compute job, and may inject a fault of the hardware meanwhile.
  std::function<Completion(const std::function<Completion()>& job)> run_job;
  // The same for each Node::ProcessInputs.
  std::function<Time(const std::function<Time()>& round)> run_round;
  std::function<void(const JobLabel&)> before_task;  // See Host::InterceptJob.
  bool has_hung_compute = false;                     // No compute job ends while it is set.
  std::function<size_t()> measure_memory;            // See Host::MeasureMemoryBytes. May be null.
  std::optional<RuntimeSettings> settings;           // If set, they replace those of the scenario.
  FakeFileSystem disk;
  std::shared_ptr<SharedFiles> shared_files;  // See NodeOptions. May be null.
  std::string physical_machine;               // See NodeOptions::machine.
  DiskFault disk_fault = DiskFault::kNone;
  Duration disk_delay{0};  // Added to every disk job.
  double disk_bytes_per_second = INFINITY;
  uint64_t read_bytes = 0;  // By the worker's disk jobs.
  Duration clock_offset{0};
  Time settled_time{0};  // From when its last fault no longer excuses a missing copy.

  std::shared_ptr<Process> process;         // Null while the worker is down.
  std::vector<std::string> join_addresses;  // Of the last process.
  std::optional<NodeOutcome> outcome;       // Of the last process, if it ended by itself.
  bool has_data = false;                    // In the last process.
  bool has_open_store = false;              // In the last process.
  int run_index = 0;                        // Of the last process.
  ReplayState replay;                       // Of the last process.
  std::optional<int> disk_run_index = 0;    // Empty while a record is damaged.
  std::set<Digest> pinned_states;           // Those that its disk held when it was given their pin.
  bool is_retired = false;                  // It has left for good.
};

}  // namespace farpipe::simulation
