#pragma once

#include <deque>

#include "simulation/network.h"
#include "simulation/process.h"
#include "stage/run_inputs.h"

namespace farpipe::simulation {

using MachineList = std::vector<Machine*>;

// The machines of one simulation, with their clock and network. A subclass starts their workers and
// observes them.
class BasicCluster : public ProcessObserver {
 public:
  // Creates the machines of `scenario.config.cluster`, without starting their workers.
  BasicCluster(Scenario scenario, RunInputs inputs, uint64_t seed, TraceLevel trace_level);
  ~BasicCluster() override;

  // Returns false after `timeout`.
  bool RunUntil(const std::function<bool()>& is_done, Duration timeout);
  void RunFor(Duration duration);

  Machine& AddMachine(WorkerConfig worker);
  Machine& GetMachine(const WorkerName& name);
  // The machines that are not retired.
  MachineList ListMachines(const std::function<bool(const Machine&)>& is_selected = nullptr);

  World& world() { return world_; }
  Network& network() { return network_; }

 protected:
  // Starts the worker of `machine`, which computes with `definition`.
  void CreateProcess(Machine& machine, const RunHistory& history,
                     std::shared_ptr<const RunDefinition> definition);

  World world_;
  const RunInputs inputs_;
  Network network_;
  std::deque<Machine> machines_;
};

}  // namespace farpipe::simulation
