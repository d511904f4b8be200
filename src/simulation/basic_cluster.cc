#include "simulation/basic_cluster.h"

namespace farpipe::simulation {
namespace {

// See NodeOptions::sum_sizes_bytes. The sizes are scaled as the workers' link rates are.
std::vector<double> ListObjectSizes(const Scenario& scenario, ObjectKind kind) {
  std::vector<double> sizes_bytes;
  if (!scenario.costs.get_object_bytes) return sizes_bytes;
  ObjectKey key{.kind = kind};
  key.microbatches.Insert(Microbatch(0));
  for (; key.stage < Stage(scenario.config.definition.GetStageCount()); ++key.stage) {
    sizes_bytes.push_back(scenario.costs.get_object_bytes(key) / scenario.costs.payload_scale);
  }
  return sizes_bytes;
}

}  // namespace

BasicCluster::BasicCluster(Scenario scenario, RunInputs inputs, uint64_t seed,
                           TraceLevel trace_level)
    : world_{std::move(scenario), SeededRandom({seed}), trace_level},
      inputs_(std::move(inputs)),
      network_(world_) {
  for (const WorkerConfig& worker : world_.scenario.config.cluster.workers) AddMachine(worker);
}

BasicCluster::~BasicCluster() {
  for (Machine& machine : machines_) machine.process.reset();
}

bool BasicCluster::RunUntil(const std::function<bool()>& is_done, Duration timeout) {
  const Time deadline = world_.queue.GetTime() + timeout;
  while (!is_done()) {
    if (!world_.queue.RunNext(deadline)) return false;
  }
  return true;
}

void BasicCluster::RunFor(Duration duration) {
  RunUntil([] { return false; }, duration);
}

Machine& BasicCluster::AddMachine(WorkerConfig worker) {
  world_.Trace(worker.name, "machine of stage {} in site {}, speed {}", worker.stage, worker.site,
               worker.speed);
  network_.AddMachine(worker.name, worker.site);
  return machines_.emplace_back(Machine{.worker = std::move(worker),
                                        .definition = inputs_.definition,
                                        .disk = FakeFileSystem(world_.random.DrawBits())});
}

void BasicCluster::CreateProcess(Machine& machine, const RunHistory& history,
                                 std::shared_ptr<const RunDefinition> definition) {
  const WorkerConfig& worker = machine.worker;
  machine.join_addresses.clear();
  for (const Machine* other : ListMachines()) {
    if (machine.join_addresses.size() == world_.scenario.join_address_count) break;
    machine.join_addresses.push_back(other->worker.name);
  }
  machine.outcome.reset();
  machine.has_open_store = false;
  machine.clock_offset = world_.DrawDuration(0s, 1'000'000s);
  const bool has_data =
      worker.stage <= 0 || world_.random.DrawBool(0.7) || world_.scenario.has_data_everywhere;
  machine.has_data = has_data;
  machine.process =
      std::make_shared<Process>(world_, network_, machine, *this, inputs_.run_id, history);
  machine.process->Start({.name = worker.name,
                          .stage = Stage(std::max(worker.stage, 0)),
                          .has_home_stage = worker.stage != kNoHomeStage,
                          .site = worker.site,
                          .machine = machine.physical_machine,
                          .links = world_.scenario.ListWorkerLinks(),
                          .sum_sizes_bytes = ListObjectSizes(world_.scenario, ObjectKind::kSum),
                          .state_sizes_bytes = ListObjectSizes(world_.scenario, ObjectKind::kState),
                          .address = worker.name,
                          .join_addresses = machine.join_addresses,
                          .incarnation = world_.random.DrawBits(),
                          .definition = std::move(definition),
                          .history = history,
                          .replayed_run_index = machine.replay.run_index,
                          .dataset = has_data ? inputs_.dataset : nullptr,
                          .run_id = inputs_.run_id,
                          .settings = machine.settings.value_or(world_.scenario.config.runtime),
                          .max_stage_count = world_.scenario.GetMaxStageCount(worker.name),
                          .max_stored_stage_count = world_.scenario.max_stored_stage_count,
                          .shared_files = machine.shared_files,
                          .thresholds = world_.scenario.GetWorkerThresholds(),
                          .disk_block_bytes = world_.scenario.disk_block_bytes});
}

Machine& BasicCluster::GetMachine(const WorkerName& name) {
  const auto machine = std::find_if(machines_.begin(), machines_.end(), [&](const Machine& other) {
    return other.worker.name == name;
  });
  FARPIPE_CHECK(machine != machines_.end());
  return *machine;
}

MachineList BasicCluster::ListMachines(const std::function<bool(const Machine&)>& is_selected) {
  MachineList machines;
  for (Machine& machine : machines_) {
    if (!machine.is_retired && (!is_selected || is_selected(machine))) machines.push_back(&machine);
  }
  return machines;
}

}  // namespace farpipe::simulation
