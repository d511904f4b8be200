#include "simulation/fenmark_scenario.h"

#include "stage/load_config.h"
#include "support/minimal_run.h"

namespace farpipe::simulation {

Oracle ComputeFenmarkOracle(int step_count, int microbatch_count, int stage_count,
                            int group_parameter_count) {
  return ComputeOracle(
      CreateMinimalRun(stage_count, "scalar",
                       {fmt::format("training.steps={}", step_count),
                        fmt::format("training.microbatches={}", microbatch_count),
                        fmt::format("optimizer.clip_group_parameters={}", group_parameter_count),
                        "training.validation_microbatches=0"}));
}

Scenario CreateFenmarkScenario(const Oracle& oracle, const std::string& config_name) {
  Config config = LoadConfig(fmt::format("{}/{}.toml", FARPIPE_CONFIG_DIRECTORY, config_name), {});
  config.definition = *oracle.definition;
  // With this scale a message takes about 260 kB of a link, and a state about 50 MB.
  const CostModel costs{.job_durations = {{"forward", 35ms},
                                          {"backward", 50ms},
                                          {"weight_gradient", 25ms},
                                          {"validation", 35ms},
                                          {"sum", 10ms},
                                          {"update", 150ms},
                                          {"load", 10ms}},
                        .disk_job_duration = 60ms,
                        .jitter = 0.05,
                        .payload_scale = 2000};
  return {.config = std::move(config), .costs = costs, .join_address_count = 3};
}

double GetMeanStepSeconds(Cluster& cluster, Step first, Step last) {
  cluster.RunUntilCommit(last);
  const std::vector<Time>& times = cluster.checker().GetCommitTimes();
  return ConvertToSeconds(times.at(last.value() - 1) - times.at(first.value() - 1)) /
         static_cast<double>(last - first);
}

}  // namespace farpipe::simulation
