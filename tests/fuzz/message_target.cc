// Protocol messages into the nodes of a running cluster. The input replaces the header of a frame
// in transit, so the receiver is in a state in which that kind of message matters.

#include "base/serialize.h"
#include "fuzz/fuzz_target.h"
#include "protocol/messages.h"
#include "simulation/cluster.h"
#include "support/minimal_run.h"

namespace farpipe::simulation {
namespace {

void RunCluster(const Oracle& oracle, const Network::FrameFilter& filter) {
  Scenario scenario{.config = {.definition = *oracle.definition}, .has_malformed_frames = true};
  scenario.disk_block_bytes = size_t{64} << 10;  // The copies of stage 1 take several blocks.
  scenario.config.cluster.workers = {{"a", 0}, {"b", 0}, {"c", 1}};
  for (const char* name :
       {"forward", "backward", "weight_gradient", "validation", "sum", "update", "load"}) {
    scenario.costs.job_durations[name] = 1ms;
  }
  Cluster cluster(std::move(scenario), oracle, 0);
  cluster.network().SetFrameFilter(filter);
  cluster.StartAllWorkers();
  cluster.GetMachine("b").process->DeliverInput([](Node& node) { node.GetStatus(); });
  cluster.RunFor(300ms);
}

}  // namespace

}  // namespace farpipe::simulation

namespace farpipe {

// The first two bytes of an input are the index of the frame.
FuzzTarget CreateMessageTarget() {
  using simulation::RunCluster;
  const simulation::Oracle oracle = simulation::ComputeOracle(CreateMinimalRun(
      2, "",
      {"training.steps=2", "training.microbatches=2", "training.validation_microbatches=1"}));
  FuzzTarget target{.parse = [oracle](ByteSpan input) {
    const size_t high_byte = ConsumeSelector(input, 256);
    size_t remaining_count = 256 * high_byte + ConsumeSelector(input, 256);
    Deserialize<Packet>(input, "frame header");
    try {
      RunCluster(oracle, [&](const WorkerName&, Frame& frame) {
        if (remaining_count-- == 0) frame.header = SharedBytes(CopyBytes(input));
      });
    } catch (const simulation::Violation& violation) {
      // Authenticated peers are trusted: a false statement may spoil the run, but not the process.
      throw Error("{}", violation.what());
    }
  }};
  RunCluster(oracle, [&](const WorkerName&, const Frame& frame) {
    const size_t index = target.seed_inputs.size();
    target.seed_inputs.push_back(
        PrependSelector(index / 256, PrependSelector(index % 256, frame.header.span())));
  });
  return target;
}

}  // namespace farpipe
