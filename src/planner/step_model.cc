#include "planner/step_model.h"

#include <algorithm>
#include <numeric>

#include "protocol/scale_thresholds.h"
#include "protocol/scheduling/relay_sites.h"

namespace farpipe {
namespace {

// Weight gradients and updates fill the rest of a microbatch's round trip (journal/solver.md).
constexpr double kExposedRoundTripPart = 0.3;

using SiteCounts = std::map<std::string, int>;

class StepPredictor {
 public:
  StepPredictor(const StepModel& model, const Hosting& hosting)
      : model_(model),
        cluster_(model.cluster),
        step_{.hosting = hosting, .counts = ComputeShares(cluster_, hosting)},
        site_counts_(cluster_.stages.size()),
        host_counts_(cluster_.stages.size()) {
    for (size_t worker = 0; worker < hosting.size(); ++worker) {
      for (const int stage : hosting[worker]) {
        site_counts_[stage][cluster_.workers[worker].site] += step_.counts[stage][worker];
        ++host_counts_[stage];
      }
    }
  }

  ModeledStep PredictStep();

 private:
  double GetTransferSeconds(const SitePair& sites, double size_bytes) const {
    return size_bytes / model_.links.at(sites).bytes_per_second;
  }
  double GetMaxLinkSeconds() const;
  double ComputeBusiestSeconds() const;
  double ComputeTaskRoundTripSeconds() const;
  // These two add to the links' bytes. The first returns a microbatch's mean time on links, and
  // the second the time for which the step waits for sums.
  double AddMessages();
  double AddSums();

  const StepModel& model_;
  const ClusterModel& cluster_;
  ModeledStep step_;
  std::vector<SiteCounts> site_counts_;  // By stage; has every site that hosts it.
  std::vector<size_t> host_counts_;
};

double StepPredictor::GetMaxLinkSeconds() const {
  double seconds = 0;
  for (const auto& [sites, size_bytes] : step_.link_bytes) {
    seconds = std::max(seconds, GetTransferSeconds(sites, size_bytes));
  }
  return seconds;
}

double StepPredictor::ComputeBusiestSeconds() const {
  double max_seconds = 0;
  for (size_t worker = 0; worker < cluster_.workers.size(); ++worker) {
    double work = 0;
    bool computes = false;
    for (const int stage : step_.hosting[worker]) {
      const int count = step_.counts[stage][worker];
      const double audit_count =
          count > 0 && host_counts_[stage] > 1 ? cluster_.audits_per_step : 0;
      computes |= count > 0;
      work += cluster_.stages[stage].update_work +
              (count + audit_count) * cluster_.stages[stage].microbatch_work;
    }
    if (computes) max_seconds = std::max(max_seconds, work / cluster_.workers[worker].speed);
  }
  return max_seconds;
}

double StepPredictor::ComputeTaskRoundTripSeconds() const {
  double seconds = 0;
  for (size_t worker = 0; worker < cluster_.workers.size(); ++worker) {
    for (const int stage : step_.hosting[worker]) {
      seconds += step_.counts[stage][worker] * cluster_.stages[stage].microbatch_work /
                 cluster_.workers[worker].speed;
    }
  }
  return seconds / cluster_.microbatch_count;
}

// Each stage gives the sites consecutive ranges of one order of the microbatches.
double StepPredictor::AddMessages() {
  double seconds = 0;
  for (size_t stage = 0; stage + 1 < site_counts_.size(); ++stage) {
    const double message_bytes = model_.traffic[stage].message_bytes;
    SiteCounts unsent = site_counts_[stage];
    SiteCounts unreceived = site_counts_[stage + 1];
    auto from = unsent.begin();
    auto to = unreceived.begin();
    while (from != unsent.end() && to != unreceived.end()) {
      const int count = std::min(from->second, to->second);
      if (from->first != to->first && count > 0) {
        for (const SitePair& sites :
             {SitePair(from->first, to->first), SitePair(to->first, from->first)}) {
          for (const auto& [hop, part] : ListLinkParts(cluster_, sites.first, sites.second)) {
            step_.link_bytes[hop] += part * count * message_bytes;
            seconds +=
                part * count *
                (model_.links.at(hop).delay_seconds + GetTransferSeconds(hop, message_bytes));
          }
        }
      }
      if ((from->second -= count) == 0) ++from;
      if ((to->second -= count) == 0) ++to;
    }
  }
  return seconds / cluster_.microbatch_count;
}

double StepPredictor::AddSums() {
  std::map<SitePair, double> exchange_bytes;
  for (size_t stage = 0; stage < site_counts_.size(); ++stage) {
    const SiteCounts& counts = site_counts_[stage];
    const auto computing_count = static_cast<double>(
        std::count_if(counts.begin(), counts.end(), [](auto& entry) { return entry.second > 0; }));
    // The standby sites of a large stage pass the total on to each other.
    const double sender_count =
        computing_count * (host_counts_[stage] > ScaleThresholds().max_small_stage_replicas
                               ? std::max(static_cast<double>(counts.size()) - computing_count, 1.0)
                               : 1);
    const double sum_bytes = model_.traffic[stage].sum_bytes;
    // Each direction carries one site's shards of a sum, and the other's shards of the total.
    const double shard_bytes = 2 * sum_bytes / computing_count;
    for (const auto& [from, from_count] : counts) {
      for (const auto& [to, to_count] : counts) {
        if (from == to || from_count == 0) continue;
        step_.link_bytes[{from, to}] += to_count > 0 ? shard_bytes : sum_bytes / sender_count;
        if (to_count > 0) exchange_bytes[{from, to}] += shard_bytes;
      }
    }
  }
  double seconds = 0;
  for (const auto& [sites, size_bytes] : exchange_bytes) {
    seconds = std::max(
        seconds, model_.links.at(sites).delay_seconds + GetTransferSeconds(sites, size_bytes));
  }
  return seconds;
}

// A link cannot do other work while the pipeline fills and drains.
ModeledStep StepPredictor::PredictStep() {
  const double compute_seconds = ComputeBusiestSeconds();
  const double round_trip_seconds = ComputeTaskRoundTripSeconds() + AddMessages();
  const double message_seconds = GetMaxLinkSeconds();
  const double exposed_part = cluster_.stages.size() > 1 ? kExposedRoundTripPart : 0;
  const double pipeline_seconds = std::max(compute_seconds + exposed_part * round_trip_seconds,
                                           message_seconds + round_trip_seconds) +
                                  AddSums();
  step_.seconds = std::max(
      GetMaxLinkSeconds(),
      model_.is_synchronous ? pipeline_seconds : std::max(compute_seconds, pipeline_seconds / 2));
  return step_;
}

std::vector<ExchangeSeconds> PredictExchanges(const StepModel& model) {
  std::vector<ExchangeSeconds> exchanges;
  for (const StageTraffic& traffic : model.traffic) {
    ExchangeSeconds& exchange = exchanges.emplace_back();
    for (const auto& [sites, link] : model.links) {
      exchange[sites] = link.delay_seconds + traffic.sum_bytes / link.bytes_per_second;
    }
  }
  return exchanges;
}

}  // namespace

ModeledStep ModelStep(StepModel model, bool allows_secondary_stages) {
  ClusterModel& cluster = model.cluster;
  ModeledStep best =
      StepPredictor(model, ChooseHosting(cluster, Hosting(cluster.workers.size()), false))
          .PredictStep();
  cluster.step_seconds = best.seconds;
  best = StepPredictor(model, ChooseHosting(cluster, best.hosting, allows_secondary_stages))
             .PredictStep();
  const std::vector<ExchangeSeconds> exchanges = PredictExchanges(model);
  for (bool has_changed = true; std::exchange(has_changed, false);) {
    StepModel candidate = model;
    for (const StandbySites& choice : ListStandbyChoices(cluster, best.hosting, exchanges)) {
      SetStandbySites(choice, candidate.cluster);
      ModeledStep step = StepPredictor(candidate, best.hosting).PredictStep();
      if (step.seconds >= best.seconds) continue;
      best = std::move(step);
      SetStandbySites(choice, cluster);
      has_changed = true;
    }
  }
  return best;
}

}  // namespace farpipe
