#include "simulation/dispute_record.h"

#include "protocol/context.h"

namespace farpipe::simulation {
namespace {

// A few disk jobs of up to 300 ms each may precede the one that saves an exclusion.
constexpr Duration kMaxSaveDelay = 2s;

}  // namespace

DisputeRecord::DisputeRecord(Cluster& cluster)
    : cluster_(cluster), faulty_(cluster.GetMachine(cluster.world().scenario.faulty_worker)) {
  cluster.SetEventListener(
      [this](const Machine& machine, const Event& event) { OnEvent(machine, event); });
}

Time DisputeRecord::Results::GetLastTime() const {
  Time last_time = update_time.value_or(Time());
  for (const auto& [microbatch, time] : microbatch_times) last_time = std::max(last_time, time);
  return last_time;
}

// An audit adds nothing to a sum, but it decodes its inputs like any other task.
void DisputeRecord::OnEvent(const Machine& machine, const Event& event) {
  const Time now = cluster_.world().queue.GetTime();
  const int run_index = machine.replay.run_index.value_or(machine.run_index);
  if (event.kind == EventKind::kExclude && event.detail == faulty_.worker.name) {
    informed_processes_[&machine] = machine.process;
    cluster_.world().queue.Schedule(kMaxSaveDelay, [machines = informed_machines_, &machine,
                                                    process = std::weak_ptr(machine.process)] {
      if (!process.expired()) machines->insert(&machine);
    });
  } else if (event.kind == EventKind::kUpdate) {
    results_[{run_index, event.stage, event.step}][&machine].update_time = now;
  } else if (event.kind == EventKind::kAdd || event.kind == EventKind::kDecode) {
    const bool is_input =
        event.kind == EventKind::kDecode && event.message_kind != MessageKind::kGradient;
    Results& results =
        results_[{run_index, event.stage + (is_input ? 1 : 0), event.step}][&machine];
    results.microbatch_times[event.microbatch.value()] = now;
  }
}

bool DisputeRecord::IsAuditedAfter(const Machine& survivor, const ResultsByMachine& results,
                                   Time time) const {
  const Results* own = FindOrNull(results, &survivor);
  if (own == nullptr || own->update_time <= time) return false;
  return std::ranges::any_of(results, [&](const auto& entry) {
    const Results& other = entry.second;
    const auto is_shared = [&](const auto& microbatch) {
      return microbatch.second > time && own->microbatch_times.contains(microbatch.first);
    };
    return entry.first != &survivor && entry.first != &faulty_ && other.update_time > time &&
           std::ranges::any_of(other.microbatch_times, is_shared);
  });
}

bool DisputeRecord::IsAmbiguous(const Machine& survivor) const {
  const auto* process = FindOrNull(informed_processes_, &survivor);
  if (informed_machines_->contains(&survivor) || (process != nullptr && !process->expired()))
    return false;
  std::map<Stage, Time> dispute_times;
  for (const auto& [key, results] : results_) {
    if (!results.contains(&survivor) || !results.contains(&faulty_)) continue;
    Time& time = dispute_times[std::get<Stage>(key)];
    time = std::max(time, results.at(&faulty_).GetLastTime());
  }
  for (const auto& [key, results] : results_) {
    const auto& [run_index, stage, step] = key;
    const Time* time = FindOrNull(dispute_times, stage);
    if (time != nullptr && step <= cluster_.GetRun(run_index).checker->GetCommitStep() &&
        IsAuditedAfter(survivor, results, *time)) {
      dispute_times.erase(stage);
    }
  }
  return !dispute_times.empty();
}

}  // namespace farpipe::simulation
