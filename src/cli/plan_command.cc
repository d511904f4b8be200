#include <CLI/CLI.hpp>
#include <algorithm>
#include <memory>
#include <nlohmann/json.hpp>
#include <utility>

#include "base/log_output.h"
#include "base/memory_size.h"
#include "base/text_file.h"
#include "cli/commands.h"
#include "cli/config_options.h"
#include "config/loss_estimate.h"
#include "config/path_encoding.h"
#include "model/fingerprint.h"
#include "planner/link_completion.h"
#include "planner/placement_search.h"
#include "planner/plan_report.h"
#include "stage/load_config.h"

namespace farpipe {
namespace {

struct PlanOptions {
  ConfigOptions config;
  Hardware hardware;
  std::string output_path;
  std::string profile_path;
  double max_ratio = 0;  // 0 keeps the configured codecs.
  std::optional<double> max_loss_gap_percent;
  bool predicts_only = false;
  bool prints_json = false;
};

// Derives the defaults of [compression] again, as a run with the ratios of `config` would. `given`
// is the unresolved input.
Config ResolveCompressionDefaults(Config config, const Config& given) {
  CompressionSettings& compression = config.definition.compression;
  const CompressionSettings proposed = std::exchange(compression, given.definition.compression);
  compression.defaults = proposed.defaults;
  compression.boundaries = proposed.boundaries;
  compression.anchors = proposed.anchors;  // From the initial weights.
  ResolveDefinition(config, nullptr);
  return config;
}

Config ApplyUniformRatio(Config config, double ratio, const Config& given) {
  SetUniformRatio(config, ratio);
  return ResolveCompressionDefaults(std::move(config), given);
}

Config ProposeWithRatios(const Config& config, double max_ratio, const Config& given,
                         StageCostModel& cost_model) {
  const Config placed = ProposePlacement(ApplyUniformRatio(config, max_ratio, given), cost_model);
  return ResolveCompressionDefaults(ProposeRatios(placed, max_ratio, cost_model), given);
}

// Selects synchronous steps, and then the exact backward pass, if the defaults would exceed
// `max_percent`.
Config LimitDefaultsToGap(Config config, double max_percent) {
  if (config.definition.HasPartialDelay() &&
      EstimateLossGapPercent(config.definition) > max_percent &&
      config.given_settings.insert("training.delayed_microbatches").second) {
    config.definition.training.delayed_microbatches = 0;
  }
  std::string& backward = config.definition.training.backward;
  if (backward == "sampled" && EstimateLossGapPercent(config.definition) > max_percent &&
      config.given_settings.insert("training.backward").second) {
    backward = "exact";
    if (!config.given_settings.contains("training.product_bits"))
      SetDefaultProductBits(config.definition);
  }
  return config;
}

Config ProposeWithinLossGap(const Config& config, double max_percent, const Config& given,
                            StageCostModel& cost_model) {
  for (const double ratio : {64, 32, 8}) {
    Config uniform;
    std::optional<double> uniform_percent;
    try {
      uniform = LimitDefaultsToGap(ApplyUniformRatio(config, ratio, given), max_percent);
      uniform_percent = EstimateLossGapPercent(uniform.definition);
    } catch (const Error&) {
      continue;  // A step has too few tokens for this ratio.
    }
    if (!uniform_percent) continue;
    Config proposal =
        LimitDefaultsToGap(ProposeWithRatios(config, ratio, given, cost_model), max_percent);
    const std::optional<double> percent = EstimateLossGapPercent(proposal.definition);
    if (percent && *percent <= max_percent) return proposal;
    // With trained ranks, the lower ratios have no estimate.
    if (!percent && *uniform_percent <= max_percent) return ProposePlacement(uniform, cost_model);
  }
  return LimitDefaultsToGap(ProposeWithRatios(config, 1, given, cost_model), max_percent);
}

Config ProposeConfig(const Config& config, const Config& given, const PlanOptions& options,
                     StageCostModel& cost_model) {
  if (options.max_loss_gap_percent) {
    return ProposeWithinLossGap(config, *options.max_loss_gap_percent, given, cost_model);
  }
  if (options.max_ratio == 0) return ProposePlacement(config, cost_model);
  return ProposeWithRatios(config, options.max_ratio, given, cost_model);
}

// Returns the settings of `given` and the decisions of `proposal`. Every other setting stays unset,
// so that it follows the data and the settings that the user adds later.
std::string FormatProposal(Config given, const Config& proposal, bool has_proposed_ratios) {
  given.cluster = proposal.cluster;
  given.definition.model.layers_per_stage = proposal.definition.model.layers_per_stage;
  given.given_settings.insert("model.layers_per_stage");
  if (proposal.given_settings.contains("training.backward")) {
    given.definition.training.backward = proposal.definition.training.backward;
    given.given_settings.insert("training.backward");
  }
  if (proposal.given_settings.contains("training.delayed_microbatches")) {
    given.definition.training.delayed_microbatches =
        proposal.definition.training.delayed_microbatches;
    given.given_settings.insert("training.delayed_microbatches");
  }
  if (has_proposed_ratios) {
    CompressionSettings& compression = given.definition.compression;
    compression.defaults = proposal.definition.compression.defaults;
    compression.boundaries = proposal.definition.compression.boundaries;
    given.given_settings.insert("compression.ratio");
    for (const auto& entry : compression.boundaries) {
      given.given_settings.insert(fmt::format("compression.boundary.{}.ratio", entry.first));
    }
  }
  return FormatConfig(given, SettingSelection::kGiven);
}

std::vector<std::string> ListUnusedWorkers(const Config& input, const Prediction& prediction) {
  std::vector<std::string> names;
  for (const WorkerConfig& worker : input.cluster.workers) {
    if (!prediction.hosted_stages.contains(worker.name)) names.push_back(worker.name);
  }
  return names;
}

// Only document masks take a setting from the token files, and no prediction depends on them.
Config CompleteConfigWithOptionalData(Config config) {
  try {
    return CompleteConfig(config, nullptr);
  } catch (const Error&) {
    if (!config.definition.training.mask_documents) throw;
  }
  config.definition.training.mask_documents = false;
  return CompleteConfig(config, nullptr);
}

void RunPlan(const PlanOptions& options) {
  if (std::filesystem::exists(options.output_path)) {
    throw Error("{} exists; remove it or choose another --output", options.output_path);
  }
  const Config given = options.config.Read();
  Config config = CompleteConfigWithOptionalData(given);
  if (options.predicts_only) ValidateCluster(config);
  Hardware hardware = options.hardware;
  for (const std::string& note : AddUnlistedLinks(config.cluster, hardware)) {
    LogToStderr("farpipe: note: {}", note);
  }
  if (!options.output_path.empty()) CheckPathEncoding(config.data);
  SelectVerifiedIsa();
  hardware.busy_core_count = CountBusyCores(config);
  for (const WorkerConfig& worker : config.cluster.workers) {
    hardware.worker_thread_count = std::max(hardware.worker_thread_count, worker.threads);
  }
  if (hardware.memory_mib == 0 && !hardware.teraflops) {
    hardware.memory_mib = options.profile_path.empty() ? GetMemorySizeBytes() >> 20
                                                       : ReadProfileMemoryMib(options.profile_path);
  }
  StageCostModel cost_model(hardware);
  const Config input = config;
  if (!options.predicts_only) config = ProposeConfig(config, given, options, cost_model);
  const bool has_proposed_ratios = options.max_ratio != 0 || options.max_loss_gap_percent;
  // The search has the embedding and the head of its first codec, whose sizes differ.
  if (has_proposed_ratios) cost_model = StageCostModel(hardware);
  const std::vector<StageProfile> profiles =
      options.profile_path.empty() ? cost_model.GetStageProfiles(config.definition)
                                   : ReadStageProfiles(options.profile_path, config.definition);
  Prediction prediction = PredictRun(config, profiles, hardware);
  if (!options.predicts_only) KeepFasterPlacement(input, cost_model, config, prediction);
  nlohmann::json plan = DescribePlan(config, prediction);
  plan["unused_workers"] = ListUnusedWorkers(input, prediction);
  plan["memory_mib"] = hardware.memory_mib;
  if (options.prints_json) {
    fmt::print("{}\n", plan.dump(2));
  } else {
    fmt::print("{}:\n{}", options.predicts_only ? "As configured" : "Proposal", FormatPlan(plan));
  }
  if (options.output_path.empty()) return;
  const std::string comments = DescribeInferredLinks(config.cluster, hardware);
  config.cluster.links = SelectListedLinks(config.cluster.links, hardware);
  WriteTextFile(options.output_path, FormatProposal(given, config, has_proposed_ratios) + comments);
}

}  // namespace

void AddPlanCommand(CLI::App& app) {
  CLI::App& command = *app.add_subcommand(
      "plan",
      "Proposes the split of layers, the stages of the machines and the ratios, and "
      "predicts the run");
  command.footer(
      "See docs/planning.md.\n\n"
      "Example:\n  farpipe plan configs/fenmark.toml --output planned.toml");
  const auto options = std::make_shared<PlanOptions>();
  AddConfigOptions(command, options->config);
  command.remove_option(command.get_option("--threads"));
  CLI::Option* output =
      command.add_option("--output", options->output_path, "Writes the proposal to this new file")
          ->type_name("FILE");
  CLI::Option* max_ratio =
      command
          .add_option("--max-ratio", options->max_ratio,
                      "The highest compression ratio to propose; default: keep [compression]")
          ->check(CLI::Range(1.0, 1024.0));
  CLI::Option* max_loss_gap =
      command
          .add_option("--max-loss-gap", options->max_loss_gap_percent,
                      "Proposes ratios whose estimated cost in loss is at most this many percent")
          ->check(CLI::Range(0.0, 100.0))
          ->excludes(max_ratio);
  CLI::Option* predict_only =
      command.add_flag("--predict-only", options->predicts_only, "Predicts CONFIG as it is")
          ->excludes(output, max_ratio, max_loss_gap);
  CLI::Option* teraflops =
      command
          .add_option(
              "--teraflops", options->hardware.teraflops,
              "Sustained TFLOP/s of a worker of speed 1; default: measure this machine's cores")
          ->check(CLI::Range(1e-6, 1e6));
  command
      .add_option("--profile", options->profile_path,
                  "Takes the task times from an earlier output of --json")
      ->check(CLI::ExistingFile)
      ->needs(predict_only)
      ->excludes(teraflops);
  command
      .add_option("--network-cpu-ms-per-megabyte", options->hardware.network_cpu_ms_per_megabyte,
                  "A machine's CPU time for sending or receiving")
      ->check(CLI::Range(0.0, 1e4))
      ->capture_default_str();
  command
      .add_option("--lan-mbit-per-second", options->hardware.lan_mbit_per_second,
                  "The rate from a machine to the others of its site")
      ->check(CLI::Range(1e-3, 1e9))
      ->capture_default_str();
  command
      .add_option("--disk-megabytes-per-second", options->hardware.disk_megabytes_per_second,
                  "The write rate of a machine's disk")
      ->check(CLI::Range(1e-3, 1e9))
      ->capture_default_str();
  command
      .add_option("--memory-mib", options->hardware.memory_mib,
                  "The memory of each machine; default: that of the machine whose cores are "
                  "measured, or no limit with --teraflops")
      ->check(CLI::Range(size_t{1}, size_t{1} << 30));
  command.add_flag("--json", options->prints_json, "Prints JSON, for scripts");
  command.callback([options] { RunPlan(*options); });
}

}  // namespace farpipe
