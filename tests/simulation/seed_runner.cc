#include "simulation/seed_runner.h"

#include <csignal>
#include <mutex>

#include "kernels/thread_pool.h"
#include "simulation/end_campaign.h"
#include "simulation/fault_campaign.h"
#include "simulation/faulty_machine_campaign.h"
#include "simulation/memory_pressure.h"
#include "simulation/random_scenario.h"
#include "simulation/site_loss_campaign.h"
#include "simulation/wrong_bits_campaign.h"

namespace farpipe::simulation {
namespace {

// Consecutive seeds share a definition, and so the cost of the oracle.
constexpr uint64_t kSeedsPerDefinition = 8;
constexpr uint64_t kWrongBitsSeedInterval = 13;
constexpr uint64_t kStandbySitesSeedInterval = 17;

constexpr uint64_t kNoHomeStageSeedInterval = 5;
// Such a seed has one machine with a slow network, and no configured link rates.
constexpr uint64_t kSlowNetworkSeedInterval = 11;
// Such a seed also runs a second campaign, with forks, on the same machines.
constexpr uint64_t kForkSeedInterval = 3;
// Such a seed also runs its campaign on workers that are short of memory.
constexpr uint64_t kMemorySeedInterval = 7;
// The seeds after those with forks run a second campaign with drains, unless a worker is faulty.
constexpr uint64_t kDrainSeedRemainder = 1;
enum StreamKey : uint64_t { kDefinitionStream, kScenarioStream, kMemoryStream, kDelayStream };

thread_local uint64_t current_seed = 0;

void ReportCrash(int signal_number) {
  fmt::print(stderr, "seed {}: signal {}\n", current_seed, signal_number);
  std::signal(signal_number, SIG_DFL);
}

bool HasFaultyMachine(HardwareFaults faults) {
  return faults == HardwareFaults::kFaultyMachine ||
         faults == HardwareFaults::kRebootingFaultyMachine;
}

// Returns the failure, or an empty string.
std::string RunCampaign(Cluster& cluster, HardwareFaults hardware_faults) {
  try {
    const bool has_faulty_worker = !cluster.world().scenario.faulty_worker.empty();
    if (HasFaultyMachine(hardware_faults)) {
      RunFaultyMachineCampaign(cluster, hardware_faults == HardwareFaults::kRebootingFaultyMachine);
    } else {
      has_faulty_worker ? RunWrongBitsCampaign(cluster) : RunFaultCampaign(cluster);
    }
    return "";
  } catch (const std::exception& error) {
    cluster.world().Trace("", "FAILURE {}", error.what());
    return error.what();
  }
}

// Returns the failure, or an empty string.
std::string RunForkSeed(const Scenario& scenario, const Oracle& oracle, uint64_t seed,
                        TraceLevel trace_level) {
  Cluster cluster(scenario, oracle, ~seed, trace_level);
  try {
    cluster.world().Trace("", "CAMPAIGN WITH FORKS");
    scenario.faulty_worker.empty() ? RunForkCampaign(cluster) : RunWrongBitsForkCampaign(cluster);
    return "";
  } catch (const std::exception& error) {
    cluster.world().Trace("", "FAILURE {}", error.what());
    if (trace_level != TraceLevel::kNone) cluster.TraceStatus();
    return fmt::format("with forks: {}", error.what());
  }
}

// Returns the failure, or an empty string.
std::string RunMemorySeed(Scenario scenario, const Oracle& oracle, uint64_t seed,
                          TraceLevel trace_level, HardwareFaults hardware_faults) {
  SeededRandom random({kMemoryStream, seed});
  LimitMemory(scenario, random);
  Cluster cluster(std::move(scenario), oracle, seed, trace_level);
  ApplyMemoryPressure(cluster, random);
  cluster.world().Trace("", "CAMPAIGN WITH LITTLE MEMORY");
  const std::string failure = RunCampaign(cluster, hardware_faults);
  if (failure.empty()) return "";
  if (trace_level != TraceLevel::kNone) cluster.TraceStatus();
  return fmt::format("with little memory: {}", failure);
}

void AddStatistics(Cluster& cluster, SeedResults& results) {
  results.simulated_time += cluster.world().queue.GetTime();
  results.commit_count += cluster.checker().GetCommitStep().value();
  for (const auto& [kind, count] : cluster.checker().GetEventCounts()) {
    results.event_counts[kind] += count;
  }
}

// For HardwareFaults::kLostSites, or else kEndOfRun.
void RunSingleCampaignSeed(uint64_t seed, const Oracle& oracle, TraceLevel trace_level,
                           bool loses_sites, std::mutex& mutex, SeedResults& results) {
  current_seed = seed;
  SeededRandom random({kScenarioStream, seed});
  Scenario scenario = loses_sites ? DrawSiteLossScenario(*oracle.definition, random)
                                  : DrawScenario(*oracle.definition, random);
  // Only a run with several sites has one to release.
  const std::vector<WorkerConfig>& workers = scenario.config.cluster.workers;
  while (!loses_sites && workers.size() > 1 && workers.front().site == workers.back().site) {
    scenario = DrawScenario(*oracle.definition, random);
  }
  if (trace_level != TraceLevel::kNone) fmt::print("{}\n", FormatConfig(scenario.config));
  Cluster cluster(std::move(scenario), oracle, seed, trace_level);
  std::string failure;
  try {
    loses_sites ? RunSiteLossCampaign(cluster) : RunEndCampaign(cluster);
  } catch (const std::exception& error) {
    cluster.world().Trace("", "FAILURE {}", failure = error.what());
  }
  if (trace_level != TraceLevel::kNone) cluster.TraceStatus();
  const std::lock_guard lock(mutex);
  if (!failure.empty()) results.failures[seed] = failure;
  AddStatistics(cluster, results);
}

// Returns the failure, or an empty string.
std::string RunDrainSeed(Scenario scenario, const Oracle& oracle, uint64_t seed,
                         TraceLevel trace_level) {
  if (seed % 2 == 0) scenario.config.runtime.commit_every = scenario.config.runtime.snapshot_every;
  Cluster cluster(std::move(scenario), oracle, ~seed, trace_level);
  try {
    cluster.world().Trace("", "CAMPAIGN WITH DRAINS");
    RunDrainCampaign(cluster);
    return "";
  } catch (const std::exception& error) {
    cluster.world().Trace("", "FAILURE {}", error.what());
    if (trace_level != TraceLevel::kNone) cluster.TraceStatus();
    return fmt::format("with drains: {}", error.what());
  }
}

void RunSeed(uint64_t seed, const Oracle& oracle, TraceLevel trace_level,
             HardwareFaults hardware_faults, bool divides_updates, std::mutex& mutex,
             SeedResults& results) {
  current_seed = seed;
  SeededRandom random({kScenarioStream, seed});
  Scenario scenario = DrawScenario(*oracle.definition, random);
  if (seed % kStandbySitesSeedInterval == 0) UseStandbySites(scenario, random);
  scenario.thresholds.always_divides_updates = divides_updates;
  const bool has_faulty_machine = HasFaultyMachine(hardware_faults);
  if (has_faulty_machine) {
    AddFaultyMachine(scenario, random);
  } else if (hardware_faults == HardwareFaults::kFaultyWorker ||
             seed % kWrongBitsSeedInterval == 0) {
    AddFaultyWorker(scenario, random);
  }
  if (seed % kNoHomeStageSeedInterval == 0 && scenario.faulty_worker.empty()) {
    for (WorkerConfig& worker : scenario.config.cluster.workers) {
      if (random.DrawBool(0.4)) worker.stage = kNoHomeStage;
    }
    VaryUnassignedWorkers(scenario, random);
  }
  const bool has_slow_network = scenario.hides_link_rates = seed % kSlowNetworkSeedInterval == 0;
  if (trace_level != TraceLevel::kNone) fmt::print("{}\n", FormatConfig(scenario.config));
  Cluster cluster(std::move(scenario), oracle, seed, trace_level);
  if (has_slow_network) {
    cluster.network().LimitMachineRate(random.DrawElement(cluster.ListMachines())->worker.name, 10);
  }
  const std::string failure = RunCampaign(cluster, hardware_faults);
  if (trace_level != TraceLevel::kNone) cluster.TraceStatus();
  const Scenario& used_scenario = cluster.world().scenario;
  const bool has_forks = !has_faulty_machine && seed % kForkSeedInterval == 0;
  const std::string fork_failure =
      has_forks ? RunForkSeed(used_scenario, oracle, seed, trace_level) : "";
  const std::string memory_failure =
      seed % kMemorySeedInterval == 0
          ? RunMemorySeed(used_scenario, oracle, seed, trace_level, hardware_faults)
          : "";
  const bool has_drains = !has_faulty_machine && used_scenario.faulty_worker.empty() &&
                          seed % kForkSeedInterval == kDrainSeedRemainder;
  const std::string drain_failure =
      has_drains ? RunDrainSeed(used_scenario, oracle, seed, trace_level) : "";

  const std::lock_guard lock(mutex);
  if (!memory_failure.empty()) results.failures[seed] = memory_failure;
  if (!drain_failure.empty()) results.failures[seed] = drain_failure;
  if (!fork_failure.empty()) results.failures[seed] = fork_failure;
  if (!failure.empty()) results.failures[seed] = failure;
  AddStatistics(cluster, results);
}

}  // namespace

SeedResults RunSeeds(uint64_t first_seed, uint64_t seed_count, int thread_count,
                     TraceLevel trace_level, HardwareFaults hardware_faults, bool divides_updates,
                     bool segments_updates, bool delays_partially) {
  for (const int signal_number : {SIGSEGV, SIGABRT, SIGFPE})
    std::signal(signal_number, ReportCrash);
  const uint64_t end_seed = first_seed + seed_count;
  const uint64_t first_group = first_seed / kSeedsPerDefinition;
  const uint64_t end_group = (end_seed + kSeedsPerDefinition - 1) / kSeedsPerDefinition;
  SeedResults results;
  std::mutex mutex;
  ThreadPool(thread_count).ParallelFor(end_group - first_group, [&](size_t index) {
    const uint64_t group = first_group + index;
    SeededRandom random({kDefinitionStream, group});
    const bool loses_sites = hardware_faults == HardwareFaults::kLostSites;
    std::vector<std::string> overrides;
    if (segments_updates) {
      overrides = {fmt::format("optimizer.clip_group_parameters={}", group % 2 == 0 ? 250 : 700)};
    }
    if (delays_partially) {
      const int count = SeededRandom({kDelayStream, group}).DrawElement<int>({1, 2, 3, 5, 12});
      overrides.insert(overrides.end(), {"training.update_delay=0",
                                         fmt::format("training.delayed_microbatches={}", count)});
    }
    const Oracle oracle = ComputeOracle(
        loses_sites ? DrawSiteLossRun(random, overrides)
                    : DrawRun(random, /*may_delay_updates=*/!divides_updates, overrides));
    for (uint64_t seed = std::max(group * kSeedsPerDefinition, first_seed);
         seed < std::min((group + 1) * kSeedsPerDefinition, end_seed); ++seed) {
      loses_sites || hardware_faults == HardwareFaults::kEndOfRun
          ? RunSingleCampaignSeed(seed, oracle, trace_level, loses_sites, mutex, results)
          : RunSeed(seed, oracle, trace_level, hardware_faults, divides_updates, mutex, results);
    }
  });
  return results;
}

}  // namespace farpipe::simulation
