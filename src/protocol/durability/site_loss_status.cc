#include "protocol/durability/site_loss_status.h"

#include "protocol/durability/mirror_rule.h"
#include "protocol/scheduling/takeover_planner.h"

namespace farpipe {
namespace {

std::string DescribeObstacle(const Context& context, const Membership& membership,
                             const std::string& site) {
  ClusterModel cluster{.stages = std::vector<StageWork>(context.GetStageCount())};
  WorkerList survivors;
  Hosting hosting;
  for (const WorkerInfo* worker : membership.ListReachable()) {
    if (worker->is_paused || worker->site == site) continue;
    survivors.push_back(worker);
    hosting.push_back(worker->has_home_stage ? std::set{worker->stage.value()} : std::set<int>());
    cluster.workers.push_back(
        {.site = worker->site,
         .home_stage = worker->has_home_stage ? std::optional(worker->stage.value()) : std::nullopt,
         .has_data = worker->has_data,
         .max_stage_count = worker->max_stage_count});
  }
  ClusterModel fixed_cluster = cluster;
  for (WorkerModel& worker : fixed_cluster.workers) {
    if (worker.home_stage) worker.max_stage_count = 1;
  }
  if (DescribeTakeoverObstacle(fixed_cluster, site).empty()) return "";
  if (context.options.settings.rebalance_delay_ms == 0) {
    return "runtime.rebalance_delay_ms is 0, so no worker with a home stage takes over another";
  }
  std::string obstacle = DescribeTakeoverObstacle(cluster, site);
  if (obstacle.empty() && LacksMajority(context, membership, survivors) &&
      !AddAuditedHosts(cluster, survivors, Hosting(hosting.size()), hosting)) {
    return "the other sites have at most half of the machines, and cannot put every stage on two";
  }
  return obstacle;
}

// A state in memory keeps its parent while a standby needs that.
std::set<Step> ListSurvivingSteps(const Membership& membership, const StageStatus& stage,
                                  const std::string& site, Step agreed_step) {
  const auto survives = [&](const WorkerName& name) {
    const WorkerInfo* worker = membership.FindReachable(name);
    return worker != nullptr && worker->site != site;
  };
  std::set<Step> steps{Step(0)};
  for (const auto& [step, holders] : stage.checkpoint_holders) {
    if (step <= agreed_step && std::ranges::any_of(holders, survives)) steps.insert(step);
  }
  if (std::ranges::any_of(stage.current_replicas, survives)) {
    steps.insert({agreed_step - 1, agreed_step});
  }
  for (const auto& [name, step] : stage.standby_steps) {
    if (!step || !survives(name)) continue;
    steps.insert(std::min(*step, agreed_step));
    if (*step >= agreed_step) steps.insert(agreed_step - 1);
  }
  return steps;
}

}  // namespace

std::vector<SiteLoss> ListSiteLosses(const Context& context, const Membership& membership,
                                     const std::vector<StageStatus>& stages, Step agreed_step) {
  const std::set<std::string> sites = ListSites(membership.ListReachable());
  if (sites.size() < 2) return {};
  std::vector<SiteLoss> losses;
  for (const std::string& site : sites) {
    std::set<Step> steps = ListSurvivingSteps(membership, stages.front(), site, agreed_step);
    for (const StageStatus& stage : stages) {
      const std::set<Step> stage_steps = ListSurvivingSteps(membership, stage, site, agreed_step);
      std::erase_if(steps, [&](Step step) { return !stage_steps.contains(step); });
    }
    losses.push_back({site, DescribeObstacle(context, membership, site), *steps.rbegin()});
  }
  return losses;
}

}  // namespace farpipe
