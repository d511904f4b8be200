#include "planner/cluster_sample.h"

#include <algorithm>
#include <cmath>
#include <map>

namespace farpipe {

Config SampleCluster(Config config, int max_worker_count, int max_pass_count) {
  int& microbatch_count = config.definition.training.microbatches;
  microbatch_count =
      std::clamp(max_pass_count / config.definition.GetStageCount(), 1, microbatch_count);
  std::vector<WorkerConfig>& workers = config.cluster.workers;
  if (std::ssize(workers) <= max_worker_count) return config;

  const double fraction = max_worker_count / static_cast<double>(workers.size());
  std::map<std::pair<std::string, int>, std::vector<WorkerConfig>> groups;
  for (WorkerConfig& worker : workers) groups[{worker.site, worker.stage}].push_back(worker);
  workers.clear();
  for (auto& [key, group] : groups) {
    std::ranges::stable_sort(
        group, {}, [](const WorkerConfig& worker) { return worker.speed * worker.threads; });
    const auto count =
        std::max<size_t>(std::lround(fraction * static_cast<double>(group.size())), 1);
    for (size_t index = 0; index < count; ++index) {
      workers.push_back(group[(2 * index + 1) * group.size() / (2 * count)]);
    }
  }
  return config;
}

}  // namespace farpipe
