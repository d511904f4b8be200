#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "simulation/world.h"

namespace farpipe::simulation {

struct SeedResults {
  std::map<uint64_t, std::string> failures;  // By seed.
  Duration simulated_time{0};
  int64_t commit_count = 0;
  std::map<EventKind, size_t> event_counts;
};

enum class HardwareFaults : uint8_t {
  kSomeSeeds,               // Some seeds have a worker that computes wrong bits.
  kFaultyWorker,            // Every seed has one.
  kFaultyMachine,           // Every seed runs RunFaultyMachineCampaign.
  kRebootingFaultyMachine,  // The same, with reboots.
  kLostSites,               // Every seed runs RunSiteLossCampaign.
  kEndOfRun,                // Every seed runs RunEndCampaign.
};

// Runs the random scenario of each seed in [first_seed, first_seed + seed_count). A seed's outcome
// does not depend on `seed_count`, `thread_count` or `trace_level`. With `divides_updates`, the
// replicas of a site divide every update. With `segments_updates`, each sum has several segments.
// With `delays_partially`, every run sets training.delayed_microbatches.
SeedResults RunSeeds(uint64_t first_seed, uint64_t seed_count, int thread_count,
                     TraceLevel trace_level,
                     HardwareFaults hardware_faults = HardwareFaults::kSomeSeeds,
                     bool divides_updates = false, bool segments_updates = false,
                     bool delays_partially = false);

}  // namespace farpipe::simulation
