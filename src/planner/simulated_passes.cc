#include "planner/simulated_passes.h"

#include <algorithm>
#include <cmath>

#include "protocol/replica/step_tasks.h"
#include "protocol/scheduling/audit_planner.h"

namespace farpipe {
namespace {

using TaskId = TaskGraph::TaskId;
using Arrivals = StepGraph::Arrivals;
using Phase = StepGraph::Phase;
constexpr TaskId kNoTask = TaskGraph::kNoTask;

void SetInFlightLimits(StepGraph& graph, int stage) {
  const StageProfile& profile = graph.profiles[stage];
  // Beyond its memory budget, a replica keeps the later stages busy by repeating forward tasks.
  const double slot_count = graph.config.runtime.CountActivationSlots(
      static_cast<size_t>(profile.activation_bytes), graph.GetStageCount());
  for (SimulatedReplica& replica : graph.stages[stage]) {
    const int needed_count =
        std::min(2 * (graph.GetStageCount() - 1 - stage), replica.microbatch_count);
    replica.in_flight_limit = std::max(static_cast<int>(slot_count), needed_count);
    replica.recomputed_fraction = 1 - slot_count / replica.in_flight_limit;
  }
}

// Activations go to a later stage, and gradients to an earlier one.
double GetMessageBytes(const StepGraph& graph, int source_stage, int stage) {
  if (source_stage < 0 || source_stage >= graph.GetStageCount()) return 0;
  const BoundaryLayout& boundary = graph.boundaries[std::min(source_stage, stage)];
  const DirectionLayout& direction = stage > source_stage ? boundary.forward : boundary.backward;
  return static_cast<double>(direction.message_size_bytes);
}

// The time from the start of a forward task until its gradient arrives, if nothing else runs.
double EstimateRoundTripSeconds(StepGraph& graph, int first_stage, int microbatch) {
  double seconds =
      1e-6 * static_cast<double>(graph.GetOwner(first_stage, microbatch).costs.forward_us);
  for (int stage = first_stage + 1; stage < graph.GetStageCount(); ++stage) {
    const SimulatedReplica& sender = graph.GetOwner(stage - 1, microbatch);
    const SimulatedReplica& receiver = graph.GetOwner(stage, microbatch);
    seconds += 1e-6 * static_cast<double>(receiver.costs.forward_us + receiver.costs.backward_us) +
               graph.cluster.EstimateTransferSeconds(sender.machine, receiver.machine,
                                                     GetMessageBytes(graph, stage - 1, stage) +
                                                         GetMessageBytes(graph, stage, stage - 1));
  }
  return seconds;
}

void SetInFlightTargets(StepGraph& graph, int stage) {
  if (stage + 1 == graph.GetStageCount()) return;
  for (int microbatch = 0; microbatch < graph.config.definition.training.microbatches;
       ++microbatch) {
    SimulatedReplica& replica = graph.GetOwner(stage, microbatch);
    if (replica.in_flight_target > 0) continue;
    const Duration round_trip(
        std::llround(1e6 * EstimateRoundTripSeconds(graph, stage, microbatch)));
    replica.in_flight_target = static_cast<int>(std::min<double>(
        std::ceil(ComputeInFlightTarget(round_trip, replica.costs)), replica.in_flight_limit));
  }
}

TaskId AddMessage(StepGraph& graph, int source_stage, int stage, int microbatch,
                  TaskId dependency) {
  const int64_t deadline =
      source_stage < stage ? graph.GetDeadline(ObjectKind::kActivation, source_stage, microbatch)
                           : graph.GetDeadline(ObjectKind::kGradient, stage, microbatch);
  return graph.cluster.AddTransfer(
      graph.GetOwner(source_stage, microbatch).machine, graph.GetOwner(stage, microbatch).machine,
      GetMessageBytes(graph, source_stage, stage), deadline, dependency);
}

// Returns the last stage's task.
TaskId AddForwardPass(StepGraph& graph, int microbatch, const std::vector<Arrivals>& codecs) {
  TaskId previous = kNoTask;
  for (int stage = 0; stage < graph.GetStageCount(); ++stage) {
    SimulatedReplica& replica = graph.GetOwner(stage, microbatch);
    const auto index = static_cast<int>(replica.weight_gradients.size());
    std::vector<TaskId> dependencies = {
        FindTask(replica.updates, graph.step - 1 - graph.config.definition.training.update_delay),
        FindTask(replica.weight_gradients, index - replica.in_flight_limit)};
    if (stage > 0) {
      dependencies.push_back(codecs[stage].at(replica.machine.site));
      dependencies.push_back(AddMessage(graph, stage - 1, stage, microbatch, previous));
    }
    previous = graph.AddCompute(replica, graph.profiles[stage].tasks.forward_seconds,
                                {Phase::kPipeline, index}, dependencies);
    graph.passes.back()[stage].push_back({previous});
    if (index == 0) replica.first_forwards.push_back(previous);
  }
  return previous;
}

// A weight gradient is deferred unless a forward task needs its memory.
void AddBackwardPass(StepGraph& graph, int microbatch, TaskId previous) {
  for (int stage = graph.GetStageCount() - 1; stage >= 0; --stage) {
    SimulatedReplica& replica = graph.GetOwner(stage, microbatch);
    const auto index = static_cast<int>(replica.weight_gradients.size());
    const StageCost& cost = graph.profiles[stage].tasks;
    if (stage + 1 < graph.GetStageCount()) {
      previous = AddMessage(graph, stage + 1, stage, microbatch, previous);
    }
    previous = graph.AddCompute(
        replica, cost.backward_seconds + replica.recomputed_fraction * cost.forward_seconds,
        {Phase::kPipeline, index + replica.in_flight_target}, {previous});
    const int blocked_index = index + replica.in_flight_limit;
    const Phase phase =
        blocked_index < replica.microbatch_count ? Phase::kPipeline : Phase::kDeferred;
    replica.weight_gradients.push_back(graph.AddCompute(replica, cost.weight_gradient_seconds,
                                                        {phase, blocked_index}, {previous}));
    MicrobatchTasks& tasks = graph.passes.back()[stage][microbatch];
    tasks.backward = previous;
    tasks.weight_gradient = replica.weight_gradients.back();
  }
}

// Returns the last task of the audit of a replica's first microbatch. Each step bears an equal
// part of an audit that is not due every step.
TaskId AddAudit(StepGraph& graph, int stage, size_t target_index) {
  const SimulatedReplica& target = graph.stages[stage][target_index];
  const std::optional<size_t> auditor_index =
      FindNextAuditor(graph.view.GetReplicas(stage), target_index, {});
  const int interval = graph.config.runtime.audit_every;
  if (!auditor_index || target.weight_gradients.empty() || interval == 0) return kNoTask;
  const SimulatedReplica& auditor = graph.stages[stage][*auditor_index];
  const double bytes =
      GetMessageBytes(graph, stage - 1, stage) + GetMessageBytes(graph, stage + 1, stage);
  TaskId previous = graph.cluster.AddTransfer(target.machine, auditor.machine, bytes / interval,
                                              graph.GetDeadline(ObjectKind::kGradient, stage),
                                              target.weight_gradients.front());
  const StageCost& cost = graph.profiles[stage].tasks;
  for (const double seconds :
       {cost.forward_seconds, cost.backward_seconds, cost.weight_gradient_seconds}) {
    previous = graph.AddCompute(auditor, seconds / interval, {Phase::kAudit}, {previous});
  }
  return previous;
}

}  // namespace

void SetInFlightCounts(StepGraph& graph) {
  for (int stage = 0; stage < graph.GetStageCount(); ++stage) {
    SetInFlightLimits(graph, stage);
    SetInFlightTargets(graph, stage);
  }
}

std::vector<TaskId> AddPasses(StepGraph& graph) {
  const TrainingSettings& training = graph.config.definition.training;
  for (std::vector<SimulatedReplica>& replicas : graph.stages) {
    for (SimulatedReplica& replica : replicas) replica.weight_gradients.clear();
  }
  graph.passes.emplace_back(graph.GetStageCount());
  std::vector<Arrivals> codecs(1);
  for (int stage = 1; stage < graph.GetStageCount(); ++stage) {
    codecs.push_back(graph.AddSynchronization(stage - 1, graph.step - 1 - training.update_delay,
                                              stage,
                                              graph.boundaries[stage - 1].forward.sync_size_bytes));
  }
  for (int microbatch = 0; microbatch < training.microbatches; ++microbatch) {
    AddBackwardPass(graph, microbatch, AddForwardPass(graph, microbatch, codecs));
  }
  std::vector<TaskId> audits;
  for (int stage = 0; stage < graph.GetStageCount(); ++stage) {
    for (size_t index = 0; index < graph.stages[stage].size(); ++index) {
      audits.push_back(AddAudit(graph, stage, index));
    }
  }
  return audits;
}

}  // namespace farpipe
