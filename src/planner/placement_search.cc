#include "planner/placement_search.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>
#include <set>
#include <utility>

#include "base/error.h"
#include "protocol/membership/detours.h"

namespace farpipe {
namespace {

constexpr int kMaxSiteOrderCount = 24;
// Bounds each phase of the search, in workers and stages of all candidates: a few seconds.
constexpr int64_t kSearchBudget = 30'000;
// Their number is exponential in the sites, and those that the lower bound rejects spend no budget.
constexpr int kMaxAssignmentsPerSiteOrder = 256;
constexpr double kMinGain = 0.002;
constexpr double kSimulationTolerance = 0.02;
constexpr double kRatioTolerance = 0.02;

// For each stage, the sites whose workers it may use.
using SiteAssignment = std::vector<std::set<std::string>>;

// Sites that each host every stage need equal stages inside each.
enum class Balance : uint8_t { kAcrossSites, kPerSite };

double GetSpeed(const WorkerConfig& worker) { return worker.speed * worker.threads; }

double GetMicrobatchSeconds(const StageProfile& profile) {
  return profile.tasks.forward_seconds + profile.tasks.backward_seconds +
         profile.tasks.weight_gradient_seconds;
}

std::vector<int> CountReplicas(const Config& config) {
  std::vector<int> counts(config.definition.GetStageCount());
  for (const WorkerConfig& worker : config.cluster.workers) {
    if (worker.stage >= 0 && worker.stage < std::ssize(counts)) ++counts[worker.stage];
  }
  return counts;
}

int CountSingleReplicaStages(const Config& config) {
  return static_cast<int>(std::ranges::count(CountReplicas(config), 1));
}

// Only the workers of `relay_site` may lack a stage.
bool HasValidStages(const Config& config, const std::string& relay_site) {
  const std::vector<int> counts = CountReplicas(config);
  return std::count(counts.begin(), counts.end(), 0) == 0 &&
         std::ranges::all_of(config.cluster.workers, [&](const WorkerConfig& worker) {
           return (worker.stage >= 0 && worker.stage < std::ssize(counts)) ||
                  (worker.stage == kNoHomeStage && worker.site == relay_site);
         });
}

// Returns the site whose workers have no stage, or an empty name.
std::string FindStagelessSite(const Config& config) {
  std::map<std::string, bool> has_stage;
  for (const WorkerConfig& worker : config.cluster.workers) {
    has_stage[worker.site] |= worker.stage != kNoHomeStage;
  }
  const auto site = std::ranges::find(has_stage, false, &decltype(has_stage)::value_type::second);
  return site != has_stage.end() ? site->first : "";
}

// Gives each stage with one replica a second one from any site: the fastest worker without a stage,
// or else the slowest that a stage with three or more can spare. `workers` are sorted by descending
// speed, and `counts` has the replicas of each stage.
void AddSecondReplicas(std::vector<int> counts, std::vector<WorkerConfig>& workers) {
  const auto has_surplus_stage = [&](const WorkerConfig& worker) {
    return counts[worker.stage] > 2;
  };
  for (int stage = 0; stage < std::ssize(counts); ++stage) {
    if (counts[stage] != 1) continue;
    const auto unused = std::ranges::find(workers, kNoHomeStage, &WorkerConfig::stage);
    if (unused != workers.end()) {
      unused->stage = stage;
      continue;
    }
    const auto surplus = std::find_if(workers.rbegin(), workers.rend(), has_surplus_stage);
    if (surplus == workers.rend()) return;
    --counts[std::exchange(surplus->stage, stage)];
  }
}

// A trained projector fits only the layers on both sides of its boundary.
bool HasTrainedProjectors(const Config& config) {
  return !config.definition.starting_point.ranks.empty();
}

// An untrained projector in a trained subspace model would raise its loss.
bool CanCompressBoundary(const Config& config, int boundary) {
  const std::vector<int>& ranks = config.definition.starting_point.ranks;
  return ranks.empty() || (boundary < std::ssize(ranks) && ranks[boundary] > 0);
}

class PlacementSearch {
 public:
  PlacementSearch(const Config& config, StageCostModel& cost_model)
      : input_(config), cost_model_(cost_model), stage_count_(config.definition.GetStageCount()) {
    for (const WorkerConfig& worker : config.cluster.workers) {
      site_speeds_[worker.site] += GetSpeed(worker);
      ++site_worker_counts_[worker.site];
    }
  }

  Config FindPlacement() {
    EvaluateCandidate(input_);
    spent_budget_ = 0;
    std::vector<std::string> order;
    for (const auto& [site, speed] : site_speeds_) order.push_back(site);
    const SiteAssignment spread(stage_count_, {order.begin(), order.end()});
    EvaluateAssignment(spread, Balance::kPerSite);
    EvaluateAssignment(spread);
    for (const std::string& site : order) EvaluateAssignment(SiteAssignment(stage_count_, {site}));
    int order_count = 0;
    do {
      EvaluateSiteOrder(order, {});
    } while (++order_count < kMaxSiteOrderCount &&
             std::next_permutation(order.begin(), order.end()));
    spent_budget_ = 0;
    for (const auto& [site, speed] : site_speeds_) EvaluateRelaySite(site);
    spent_budget_ = 0;
    while (ImproveLayers() || ImproveWorkers()) {
    }
    return best_;
  }

 private:
  // Returns whether `candidate` is the new best. A second replica takes precedence over speed.
  bool EvaluateCandidate(const Config& candidate) {
    const int single_replica_count = CountSingleReplicaStages(candidate);
    if (!HasValidStages(candidate, FindStagelessSite(candidate)) ||
        single_replica_count > best_single_replica_count_)
      return false;
    if (single_replica_count < best_single_replica_count_) {
      best_single_replica_count_ = single_replica_count;
      best_seconds_ = std::numeric_limits<double>::infinity();
    } else if (spent_budget_ > kSearchBudget) {
      return false;
    }
    const std::vector<StageProfile> profiles = cost_model_.GetStageProfiles(candidate.definition);
    // This lower bound rejects most candidates without the solver.
    const StepLimit limit = ComputeStepLimit(candidate, ListTaskCosts(profiles), {});
    if (limit.seconds_with_fill_and_drain > best_seconds_) return false;
    spent_budget_ += std::ssize(candidate.cluster.workers) + stage_count_;
    const double seconds = EstimateStep(candidate, profiles, cost_model_.hardware()).seconds;
    if (seconds > best_seconds_ * (1 - kMinGain)) return false;
    best_ = candidate;
    best_seconds_ = seconds;
    return true;
  }

  // Gives each site consecutive stages: as many as its share of the speed, rounded either way, or
  // as many as it has pairs of workers if those are fewer.
  // Returns the number of evaluated assignments, which is at most `max_count`.
  int EvaluateSiteOrder(std::span<const std::string> sites, SiteAssignment assignment,
                        int max_count = kMaxAssignmentsPerSiteOrder) {
    if (sites.empty()) {
      EvaluateAssignment(assignment);
      return 1;
    }
    double total_speed = 0;
    for (const std::string& site : sites) total_speed += site_speeds_.at(site);
    const double share = static_cast<double>(stage_count_ - std::ssize(assignment)) *
                         (site_speeds_.at(sites.front()) / total_speed);
    const size_t first_stage = assignment.size();
    std::set counts{std::floor(share), std::ceil(share)};
    const int pair_count = site_worker_counts_.at(sites.front()) / 2;
    if (sites.size() > 1 && pair_count < share) counts.insert(pair_count);
    int assignment_count = 0;
    for (const double count : counts) {
      if (assignment_count == max_count) break;
      assignment.resize(first_stage + static_cast<size_t>(count), {sites.front()});
      assignment_count +=
          EvaluateSiteOrder(sites.subspan(1), assignment, max_count - assignment_count);
    }
    return assignment_count;
  }

  // Two other sites compute, and the workers of `relay_site` relay a part of their messages.
  void EvaluateRelaySite(const std::string& relay_site) {
    relay_site_ = relay_site;
    const std::vector<LinkConfig> links =
        SelectListedLinks(input_.cluster.links, cost_model_.hardware());
    for (const LinkConfig& link : links) {
      if (!FindDetourPart(links, ScaleThresholds().min_direct_mbit_per_second, link.sites[0],
                          relay_site, link.sites[1])) {
        continue;
      }
      EvaluateSiteOrder(link.sites, {});
      EvaluateSiteOrder(std::vector(link.sites.rbegin(), link.sites.rend()), {});
    }
    relay_site_.clear();
  }

  // Workers and layers are fitted to each other in turn.
  void EvaluateAssignment(const SiteAssignment& assignment,
                          Balance balance = Balance::kAcrossSites) {
    if (spent_budget_ > kSearchBudget) return;
    Config candidate = input_;
    SplitLayers(candidate, std::vector<double>(stage_count_, 1));
    SplitLayers(candidate, AssignWorkers(candidate, assignment, balance));
    AssignWorkers(candidate, assignment, balance);
    for (WorkerConfig worker : input_.cluster.workers) {
      worker.stage = kNoHomeStage;
      if (worker.site == relay_site_) candidate.cluster.workers.push_back(std::move(worker));
    }
    RemoveUnusedLinks(candidate.cluster);
    EvaluateCandidate(candidate);
  }

  // The first and the last stage may hold only the embedding or the head.
  int GetMinLayerCount(int stage) const { return stage == 0 || stage == stage_count_ - 1 ? 0 : 1; }

  // Gives each layer to the stage that is then the fastest.
  void SplitLayers(Config& candidate, const std::vector<double>& stage_speeds) {
    if (HasTrainedProjectors(input_)) return;
    std::vector<int>& layers = candidate.definition.model.layers_per_stage;
    const int layer_count = std::accumulate(layers.begin(), layers.end(), 0);
    layers.assign(stage_count_, 1);
    const auto one_layer = cost_model_.GetStageProfiles(candidate.definition);
    layers.assign(stage_count_, 0);
    const auto no_layer = cost_model_.GetStageProfiles(candidate.definition);
    for (int stage = 0; stage < stage_count_; ++stage) layers[stage] = GetMinLayerCount(stage);
    for (int layer = std::accumulate(layers.begin(), layers.end(), 0); layer < layer_count;
         ++layer) {
      std::vector<double> seconds;
      seconds.reserve(stage_count_);
      for (int stage = 0; stage < stage_count_; ++stage) {
        seconds.push_back(std::lerp(GetMicrobatchSeconds(no_layer[stage]),
                                    GetMicrobatchSeconds(one_layer[stage]), layers[stage] + 1) /
                          stage_speeds[stage]);
      }
      ++layers[std::min_element(seconds.begin(), seconds.end()) - seconds.begin()];
    }
  }

  // Gives each worker, fastest first, to the permitted stage that lacks a replica or is slowest.
  // Returns the stages' total speeds.
  std::vector<double> AssignWorkers(Config& candidate, const SiteAssignment& assignment,
                                    Balance balance) {
    const std::vector<StageProfile> profiles = cost_model_.GetStageProfiles(candidate.definition);
    std::vector<WorkerConfig> workers = input_.cluster.workers;
    std::erase_if(workers, [&](const WorkerConfig& worker) { return worker.site == relay_site_; });
    std::stable_sort(workers.begin(), workers.end(), [](const auto& left, const auto& right) {
      return GetSpeed(left) > GetSpeed(right);
    });
    std::vector<double> speeds(stage_count_);
    std::vector<int> counts(stage_count_);
    std::map<std::string, std::vector<double>> speeds_by_site;
    for (WorkerConfig& worker : workers) {
      worker.stage = kNoHomeStage;
      std::vector<double>& site_speeds =
          speeds_by_site.try_emplace(worker.site, stage_count_).first->second;
      const auto get_need = [&](int stage) {
        const double speed = (balance == Balance::kPerSite ? site_speeds : speeds)[stage];
        return std::pair(-std::min(counts[stage], 2),
                         GetMicrobatchSeconds(profiles[stage]) / std::max(speed, 1e-9));
      };
      std::optional<int> best_stage;
      for (int stage = 0; stage < stage_count_; ++stage) {
        if (!assignment[stage].contains(worker.site)) continue;
        if (!best_stage || get_need(stage) > get_need(*best_stage)) best_stage = stage;
      }
      if (!best_stage) continue;
      worker.stage = *best_stage;
      speeds[worker.stage] += GetSpeed(worker);
      site_speeds[worker.stage] += GetSpeed(worker);
      ++counts[worker.stage];
    }
    AddSecondReplicas(counts, workers);
    std::erase_if(workers, [](const WorkerConfig& worker) { return worker.stage == kNoHomeStage; });
    speeds.assign(stage_count_, 0);
    for (const WorkerConfig& worker : workers) speeds[worker.stage] += GetSpeed(worker);
    candidate.cluster.workers = std::move(workers);
    return speeds;
  }

  bool ImproveLayers() {
    if (HasTrainedProjectors(input_)) return false;
    for (int source = 0; source < stage_count_; ++source) {
      for (int target = 0; target < stage_count_; ++target) {
        Config candidate = best_;
        std::vector<int>& layers = candidate.definition.model.layers_per_stage;
        if (source == target || layers[source]-- == GetMinLayerCount(source)) continue;
        ++layers[target];
        if (EvaluateCandidate(candidate)) return true;
      }
    }
    return false;
  }

  // Moves a worker to another stage of its site, or exchanges it with a worker there.
  bool ImproveWorkers() {
    const std::vector<WorkerConfig> workers = best_.cluster.workers;
    const std::vector<int> counts = CountReplicas(best_);
    std::map<std::tuple<std::string, int, double>, size_t> distinct_workers;
    for (size_t index = 0; index < workers.size(); ++index) {
      distinct_workers[{workers[index].site, workers[index].stage, GetSpeed(workers[index])}] =
          index;
    }
    for (const auto& [first_key, first] : distinct_workers) {
      for (const auto& [second_key, second] : distinct_workers) {
        if (workers[first].site != workers[second].site ||
            workers[first].stage == workers[second].stage) {
          continue;
        }
        Config candidate = best_;
        candidate.cluster.workers[first].stage = workers[second].stage;
        if (counts[workers[first].stage] > 2 && EvaluateCandidate(candidate)) return true;
        candidate.cluster.workers[second].stage = workers[first].stage;
        if (GetSpeed(workers[first]) > GetSpeed(workers[second]) && EvaluateCandidate(candidate)) {
          return true;
        }
      }
    }
    return false;
  }

  const Config& input_;
  StageCostModel& cost_model_;
  const int stage_count_;
  std::map<std::string, double> site_speeds_;
  std::map<std::string, int> site_worker_counts_;
  std::string relay_site_;  // Of the candidates that are being built; may be empty.
  Config best_;
  int best_single_replica_count_ = std::numeric_limits<int>::max();
  double best_seconds_ = std::numeric_limits<double>::infinity();
  int64_t spent_budget_ = 0;
};

double EstimateStepSeconds(const Config& config, StageCostModel& cost_model) {
  return EstimateStep(config, cost_model.GetStageProfiles(config.definition), cost_model.hardware())
      .seconds;
}

}  // namespace

void SetUniformRatio(Config& config, double ratio) {
  config.definition.compression.defaults = {.ratio = ratio};
  config.definition.compression.boundaries.clear();
  if (!HasTrainedProjectors(config)) return;
  // A run that starts from the proposal keeps the trained ranks.
  config.definition.origin.initial_ranks = config.definition.starting_point.ranks;
  for (int boundary = 0; boundary + 1 < config.definition.GetStageCount(); ++boundary) {
    if (!CanCompressBoundary(config, boundary)) {
      config.definition.compression.boundaries[boundary].ratio = 1;
    }
  }
}

Config ProposePlacement(const Config& config, StageCostModel& cost_model) {
  const int stage_count = config.definition.GetStageCount();
  if (config.cluster.workers.empty()) throw Error("cluster.workers is empty");
  Config proposal = config;
  for (WorkerConfig& worker : proposal.cluster.workers) worker.stage = kNoHomeStage;
  ValidateCluster(proposal);
  // The solver then divides the stages among the workers.
  if (std::ssize(config.cluster.workers) < stage_count) return proposal;
  proposal = PlacementSearch(config, cost_model).FindPlacement();
  std::sort(proposal.cluster.workers.begin(), proposal.cluster.workers.end(),
            [](const WorkerConfig& left, const WorkerConfig& right) {
              return std::tie(left.stage, left.name) < std::tie(right.stage, right.name);
            });
  return proposal;
}

void KeepFasterPlacement(const Config& input, StageCostModel& cost_model, Config& proposal,
                         Prediction& prediction) {
  Config candidate = input;
  candidate.definition.compression = proposal.definition.compression;
  candidate.definition.training = proposal.definition.training;
  candidate.given_settings = proposal.given_settings;
  candidate.definition.origin = proposal.definition.origin;
  try {
    ValidateCluster(candidate);
  } catch (const Error&) {
    return;
  }
  const std::vector<StageProfile> profiles = cost_model.GetStageProfiles(candidate.definition);
  const double max_seconds = prediction.step_seconds * (1 - kSimulationTolerance);
  // This lower bound saves a simulation.
  if (ComputeStepLimit(candidate, ListTaskCosts(profiles), {}).seconds > max_seconds) return;
  Prediction candidate_prediction = PredictRun(candidate, profiles, cost_model.hardware());
  // A placement that is faster only because a site withdraws has given up those replicas.
  if (candidate_prediction.step_seconds > max_seconds ||
      ListSingleReplicaStages(candidate_prediction, /*counts_withdrawn=*/false).size() >
          ListSingleReplicaStages(prediction).size()) {
    return;
  }
  proposal = std::move(candidate);
  prediction = std::move(candidate_prediction);
}

Config ProposeRatios(Config config, double max_ratio, StageCostModel& cost_model) {
  SetUniformRatio(config, max_ratio);
  const double max_seconds = EstimateStepSeconds(config, cost_model) * (1 + kRatioTolerance);
  Config uncompressed = config;
  SetUniformRatio(uncompressed, 1);
  if (EstimateStepSeconds(uncompressed, cost_model) <= max_seconds) return uncompressed;

  // Halving all boundaries in turn shares the slack among them.
  std::map<int, BoundarySettings>& boundaries = config.definition.compression.boundaries;
  for (double ratio = max_ratio / 2; ratio >= 2; ratio /= 2) {
    for (int boundary = 0; boundary + 1 < config.definition.GetStageCount(); ++boundary) {
      if (!CanCompressBoundary(config, boundary)) continue;
      const std::map<int, BoundarySettings> accepted = boundaries;
      boundaries[boundary].ratio = ratio;
      if (EstimateStepSeconds(config, cost_model) > max_seconds) boundaries = accepted;
    }
  }
  return config;
}

}  // namespace farpipe
