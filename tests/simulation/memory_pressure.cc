#include "simulation/memory_pressure.h"

#include "base/random.h"

namespace farpipe::simulation {
namespace {

constexpr int kLimitBits = 24;
constexpr size_t kLimitBytes = size_t{1} << kLimitBits;

}  // namespace

void LimitMemory(Scenario& scenario, SeededRandom& random) {
  scenario.adjust_options =
      [message_bytes = random.DrawElement<size_t>({0, 0, 4096, 1 << 20})](NodeOptions& options) {
        options.memory_bytes = kLimitBytes;
        options.max_message_bytes = message_bytes;
      };
}

void ApplyMemoryPressure(Cluster& cluster, SeededRandom& random) {
  for (Machine* machine : cluster.ListMachines()) {
    const auto period = random.DrawElement<Duration>({1ms, 50ms, 2s, Duration::max()});
    machine->measure_memory = [&queue = cluster.world().queue, period,
                               stream = RandomStream{random.DrawBits()}] {
      const uint64_t bits = stream.GetBits(queue.GetTime() / period);
      if (bits % 3 == 0) return 2 * kLimitBytes;
      return kLimitBytes - (kLimitBytes >> (bits / 3 % (kLimitBits / 2)));
    };
  }
}

}  // namespace farpipe::simulation
