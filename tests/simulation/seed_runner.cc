#include "simulation/seed_runner.h"

#include <csignal>
#include <mutex>

#include "kernels/thread_pool.h"
#include "simulation/fault_campaign.h"
#include "simulation/faulty_machine_campaign.h"
#include "simulation/random_scenario.h"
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
enum StreamKey : uint64_t { kDefinitionStream, kScenarioStream };

thread_local uint64_t current_seed = 0;

void ReportCrash(int signal_number) {
  fmt::print(stderr, "seed {}: signal {}\n", current_seed, signal_number);
  std::signal(signal_number, SIG_DFL);
}

// Returns the failure, or an empty string.
std::string RunCampaign(Cluster& cluster, bool has_faulty_machine) {
  try {
    const bool has_faulty_worker = !cluster.world().scenario.faulty_worker.empty();
    if (has_faulty_machine) {
      RunFaultyMachineCampaign(cluster);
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

void RunSeed(uint64_t seed, const Oracle& oracle, TraceLevel trace_level,
             HardwareFaults hardware_faults, std::mutex& mutex, SeedResults& results) {
  current_seed = seed;
  SeededRandom random({kScenarioStream, seed});
  Scenario scenario = DrawScenario(*oracle.definition, random);
  if (seed % kStandbySitesSeedInterval == 0) UseStandbySites(scenario, random);
  const bool has_faulty_machine = hardware_faults == HardwareFaults::kFaultyMachine;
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
  const std::string failure = RunCampaign(cluster, has_faulty_machine);
  if (trace_level != TraceLevel::kNone) cluster.TraceStatus();
  const Scenario& used_scenario = cluster.world().scenario;
  const bool has_forks = !has_faulty_machine && seed % kForkSeedInterval == 0;
  const std::string fork_failure =
      has_forks ? RunForkSeed(used_scenario, oracle, seed, trace_level) : "";

  const std::lock_guard lock(mutex);
  if (!fork_failure.empty()) results.failures[seed] = fork_failure;
  if (!failure.empty()) results.failures[seed] = failure;
  results.simulated_time += cluster.world().queue.GetTime();
  results.commit_count += cluster.checker().GetCommitStep().value();
  for (const auto& [kind, count] : cluster.checker().GetEventCounts()) {
    results.event_counts[kind] += count;
  }
}

}  // namespace

SeedResults RunSeeds(uint64_t first_seed, uint64_t seed_count, int thread_count,
                     TraceLevel trace_level, HardwareFaults hardware_faults) {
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
    const Oracle oracle = ComputeOracle(DrawRun(random));
    for (uint64_t seed = std::max(group * kSeedsPerDefinition, first_seed);
         seed < std::min((group + 1) * kSeedsPerDefinition, end_seed); ++seed) {
      RunSeed(seed, oracle, trace_level, hardware_faults, mutex, results);
    }
  });
  return results;
}

}  // namespace farpipe::simulation
