#include <gtest/gtest.h>

#include "base/serialize.h"
#include "protocol/messages.h"
#include "simulation/fenmark_scenario.h"
#include "simulation/stale_codec_filter.h"

namespace farpipe::simulation {
namespace {

// Every worker hosts both stages, so it serves codec versions and caches them too.
TEST(StaleCodecTest, OneRefusalCausesAtMostAFewRequests) {
  const Oracle oracle = ComputeFenmarkOracle(12, 6, 2);
  Scenario scenario = CreateFenmarkScenario(oracle);
  scenario.costs.payload_scale = 1;
  scenario.costs.jitter = 2;
  scenario.config.cluster = {{{"a", kNoHomeStage, "east"}, {"b", kNoHomeStage, "east"}}, {}};
  for (uint64_t seed = 0; seed < 8; ++seed) {
    Cluster cluster(scenario, oracle, seed);
    std::set<std::pair<WorkerName, uint64_t>> repeated_requests;
    cluster.network().SetFrameFilter(
        [&, filter = CreateStaleCodecFilter(cluster.world().random, 0.5)](const WorkerName& source,
                                                                          Frame& frame) {
          filter(source, frame);
          const auto packet = Deserialize<Packet>(frame.header.span(), "frame header");
          if (const auto* subscription = std::get_if<Subscription>(&packet.message)) {
            for (const ObjectRequest& request : subscription->requests) {
              if (request.recompute) repeated_requests.emplace(source, request.id);
            }
          }
        });
    cluster.StartAllWorkers();
    cluster.RunUntilCommit(oracle.GetFinalStep());
    EXPECT_LE(repeated_requests.size(),
              2 * cluster.checker().GetEventCounts().at(EventKind::kRefuse))
        << seed;
  }
}

}  // namespace
}  // namespace farpipe::simulation
