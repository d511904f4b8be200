#include "protocol/scheduling/site_stages.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <span>

#include "base/seeded_random.h"

namespace farpipe {
namespace {

constexpr int kSiteCount = 3;

// Some workers have a home stage, and the others little memory.
ClusterModel DrawCluster(SeededRandom& random) {
  ClusterModel cluster{.microbatch_count = 12,
                       .stages = std::vector<StageWork>(random.DrawInteger(1, 4), {1, 0.5})};
  const auto stage_count = static_cast<int>(cluster.stages.size());
  for (int site = 0; site < kSiteCount; ++site) {
    for (int count = random.DrawInteger(1, 3); count > 0; --count) {
      WorkerModel& worker = cluster.workers.emplace_back(
          WorkerModel{.site = std::to_string(site), .has_data = random.DrawBool(0.7)});
      if (random.DrawBool(0.3)) {
        worker.home_stage = random.DrawInteger(0, stage_count - 1);
        worker.has_data = true;
      } else {
        worker.max_stage_count = random.DrawElement<int>({1, 1, 2, 100});
      }
    }
  }
  return cluster;
}

std::vector<int> ListFreeStages(const ClusterModel& cluster) {
  std::vector<int> stages;
  for (int stage = 0; stage < std::ssize(cluster.stages); ++stage) {
    const auto is_home = [&](const WorkerModel& worker) { return worker.home_stage == stage; };
    if (std::ranges::none_of(cluster.workers, is_home)) stages.push_back(stage);
  }
  return stages;
}

// Searches all hostings of the unassigned workers for one with each of `stages` in two sites.
bool CanHostInTwoSites(std::vector<WorkerModel>& workers, std::span<const int> stages) {
  if (stages.empty()) return true;
  const auto can_host = [&](const WorkerModel& worker) {
    return !worker.home_stage && worker.max_stage_count > 0 &&
           (stages.front() > 0 || worker.has_data);
  };
  for (WorkerModel& first : workers) {
    for (WorkerModel& second : workers) {
      if (first.site >= second.site || !can_host(first) || !can_host(second)) continue;
      for (WorkerModel* worker : {&first, &second}) --worker->max_stage_count;
      const bool is_possible = CanHostInTwoSites(workers, stages.subspan(1));
      for (WorkerModel* worker : {&first, &second}) ++worker->max_stage_count;
      if (is_possible) return true;
    }
  }
  return false;
}

size_t CountSites(const ClusterModel& cluster, const Hosting& hosting, int stage) {
  std::set<std::string> sites;
  for (size_t worker = 0; worker < hosting.size(); ++worker) {
    if (hosting[worker].contains(stage)) sites.insert(cluster.workers[worker].site);
  }
  return sites.size();
}

Hosting DrawHosting(const ClusterModel& cluster, SeededRandom& random) {
  Hosting hosting;
  for (const WorkerModel& worker : cluster.workers) {
    std::set<int>& stages = hosting.emplace_back();
    for (int stage = worker.has_data ? 0 : 1; stage < std::ssize(cluster.stages); ++stage) {
      if (std::ssize(stages) < worker.max_stage_count && random.DrawBool(0.3)) stages.insert(stage);
    }
  }
  return hosting;
}

// It starts from any hosting that faults may have left, and the speeds keep changing.
TEST(SiteStagesTest, AStageWithoutAHomeWorkerIsInTwoSitesWheneverThatIsPossible) {
  int checked_count = 0;
  for (uint64_t seed = 0; seed < 3000; ++seed) {
    SeededRandom random({seed});
    ClusterModel cluster = DrawCluster(random);
    const std::vector<int> free_stages = ListFreeStages(cluster);
    if (free_stages.empty() || !CanHostInTwoSites(cluster.workers, free_stages)) continue;
    ++checked_count;
    Hosting hosting = DrawHosting(cluster, random);
    for (int round = 0; round < 4; ++round) {
      for (WorkerModel& worker : cluster.workers) {
        worker.speed = random.DrawElement<double>({1, 1, 0.5, 0.1});
      }
      hosting = ChooseHosting(cluster, hosting, true);
      for (const int stage : free_stages) {
        ASSERT_GE(CountSites(cluster, hosting, stage), 2)
            << "seed " << seed << ", round " << round << ", stage " << stage;
      }
    }
  }
  EXPECT_GT(checked_count, 1000);
}

}  // namespace
}  // namespace farpipe
