#include "protocol/scheduling/reserve_planner.h"

#include <algorithm>
#include <tuple>

#include "protocol/scheduling/contributor_selection.h"

namespace farpipe {
namespace {

// A spare audits this many contributors, which takes it under half of a step.
constexpr size_t kContributorsPerSpare = 3;
// Two machines commit, and a third decides a dispute.
constexpr size_t kMinMachineCount = 3;
// A recall costs the transfer of a state, so a reserve replaces only a replica that is this many
// times slower, and the number of replicas follows only a change of more than this part.
constexpr double kMinSpeedRatio = 1.5;
constexpr size_t kCountToleranceDivisor = 5;
// In this many steps, a new replica fetches the state and is timed.
constexpr int kTrialStepCount = 4;
// On a slow network it may need this many.
constexpr int kMaxFetchStepCount = 32;
constexpr int kProbeIntervalSteps = 64;

// Such a worker may be unable to compute or to save, whatever its speed was.
bool IsUnreliable(const WorkerInfo& worker) {
  return worker.RespondsSlowly() || worker.DelaysCommits() || worker.is_draining ||
         worker.job_failure || !worker.disk_error.empty();
}

// Returns the first `count` of `members`, and further ones until they are on enough machines.
std::set<size_t> SelectReplicas(const WorkerList& records, const std::vector<size_t>& members,
                                size_t count) {
  std::set<size_t> selected;
  WorkerList machines;
  for (const size_t worker : members) {
    const auto shares_machine = [&](const WorkerInfo* other) {
      return AreOnOneMachine(*other, *records[worker]);
    };
    const bool adds_machine =
        machines.size() < kMinMachineCount && std::ranges::none_of(machines, shares_machine);
    if (adds_machine) machines.push_back(records[worker]);
    if (adds_machine || selected.size() < count) selected.insert(worker);
  }
  return selected;
}

}  // namespace

struct ReservePlanner::Round {
  const ClusterModel& cluster;
  const Workers& workers;
  Step agreed_step;
  std::optional<std::vector<double>> stage_seconds;  // Empty unless every stage is measured.
};

bool ReservePlanner::IsReserve(const WorkerInfo& worker) const {
  const Record* record = FindOrNull(records_, worker.incarnation);
  return record != nullptr ? record->is_reserve : worker.is_reserve;
}

std::vector<size_t> ReservePlanner::RankMembers(const Round& round,
                                                std::vector<size_t> members) const {
  const auto get_rank = [&](size_t worker) {
    const WorkerInfo& record = *round.workers.records[worker];
    const bool is_proven = !IsReserve(record) && round.workers.measured_speeds[worker] > 0;
    const WorkerModel& model = round.cluster.workers[worker];
    const double speed = model.speed * std::min(model.preference, 1.0) /
                         static_cast<double>(round.workers.ordered[worker].size());
    // Without measurements, the speeds are no reason to replace a replica.
    return std::tuple(IsUnreliable(record), records_.at(record.incarnation).is_behind,
                      !round.stage_seconds && IsReserve(record),
                      -speed * (is_proven ? kMinSpeedRatio : 1), IsReserve(record), worker);
  };
  std::ranges::sort(members, {}, get_rank);
  return members;
}

// A site without a share lags as a whole, which no other member would do better.
void ReservePlanner::UpdateLags(const Round& round, int stage, const std::vector<size_t>& members) {
  const auto is_current = [&](size_t worker) {
    return round.workers.current[worker].contains(stage);
  };
  const bool is_site_current = std::ranges::any_of(members, is_current);
  for (const size_t worker : members) {
    Record& record = records_.at(round.workers.records[worker]->incarnation);
    if (record.is_reserve) continue;
    if (is_current(worker)) {
      record.deadline_step = round.agreed_step + kTrialStepCount;
      record.is_behind = false;
    } else if (!is_site_current) {
      record.deadline_step = round.agreed_step + kMaxFetchStepCount;
    }
    record.is_behind |= round.agreed_step > record.deadline_step;
  }
}

// A site must be able to compute the whole stage, in case the others are lost.
void ReservePlanner::UpdateReplicaCount(const Round& round, int stage,
                                        const std::vector<size_t>& members, Pool& pool) const {
  if (!round.stage_seconds) return;
  std::vector<double> speeds;
  speeds.reserve(members.size());
  for (const size_t worker : members) speeds.push_back(round.cluster.workers[worker].speed);
  std::ranges::sort(speeds, std::greater());
  const double work = round.cluster.microbatch_count * round.cluster.stages[stage].microbatch_work;
  size_t count = CountNeededWorkers(speeds, work, round.stage_seconds->at(stage));
  count += (count + kContributorsPerSpare - 1) / kContributorsPerSpare;
  const size_t change = std::max(count, pool.replica_count) - std::min(count, pool.replica_count);
  if (change > pool.replica_count / kCountToleranceDivisor) pool.replica_count = count;
}

void ReservePlanner::UpdatePool(const Round& round, int stage, const std::vector<size_t>& members,
                                Pool& pool) {
  const WorkerList& records = round.workers.records;
  const auto get_record = [&](size_t worker) -> Record& {
    return records_.at(records[worker]->incarnation);
  };
  const auto set_reserve = [&](size_t worker, bool is_reserve) {
    Record& record = get_record(worker);
    if (std::exchange(record.is_reserve, is_reserve) == is_reserve) return;
    record.change_step = round.agreed_step;
    record.deadline_step = round.agreed_step + kMaxFetchStepCount;
  };
  UpdateLags(round, stage, members);
  UpdateReplicaCount(round, stage, members, pool);
  const std::set<size_t> replicas = SelectReplicas(
      records, RankMembers(round, members), std::max(pool.replica_count, min_replica_count_));
  bool may_dismiss = round.stage_seconds.has_value();
  for (const size_t worker : replicas) {
    set_reserve(worker, false);
    may_dismiss &= round.workers.current[worker].contains(stage) ||
                   IsUnreliable(*records[worker]) || get_record(worker).is_behind;
  }
  std::optional<size_t> oldest_reserve;
  for (const size_t worker : members) {
    const Record& record = get_record(worker);
    // The steps that have begun keep their shares.
    if (may_dismiss && !replicas.contains(worker) &&
        round.agreed_step > record.required_step + kMaxUncommittedSteps &&
        round.agreed_step >= record.change_step + kTrialStepCount) {
      set_reserve(worker, true);
    }
    if (record.is_reserve && !IsUnreliable(*records[worker]) &&
        (!oldest_reserve || record.change_step < get_record(*oldest_reserve).change_step)) {
      oldest_reserve = worker;
    }
  }
  if (round.agreed_step < pool.probe_step + kProbeIntervalSteps) return;
  pool.probe_step = round.agreed_step;
  if (oldest_reserve) set_reserve(*oldest_reserve, false);
}

void ReservePlanner::ChooseReserves(const ClusterModel& cluster, const Workers& workers,
                                    bool is_measured, Step agreed_step) {
  const std::map<uint64_t, Record> previous_records = std::exchange(records_, {});
  std::map<std::pair<int, std::string>, std::vector<size_t>> members;
  for (size_t worker = 0; worker < workers.records.size(); ++worker) {
    const WorkerInfo& record = *workers.records[worker];
    if (!record.has_home_stage) continue;
    members[{record.stage.value(), record.site}].push_back(worker);
    const Record* previous = FindOrNull(previous_records, record.incarnation);
    Record& next = records_[record.incarnation] =
        previous != nullptr ? *previous
                            : Record{.is_reserve = record.is_reserve,
                                     .change_step = agreed_step,
                                     .deadline_step = agreed_step + kMaxFetchStepCount};
    if (workers.is_required[worker]) next.required_step = agreed_step;
  }
  Round round{cluster, workers, agreed_step};
  if (is_measured) round.stage_seconds = ChooseStageSeconds(cluster, workers.ordered);
  std::erase_if(pools_, [&](const auto& entry) { return !members.contains(entry.first); });
  for (const auto& [key, pool_members] : members) {
    Pool& pool = pools_.try_emplace(key, Pool{.probe_step = agreed_step}).first->second;
    UpdatePool(round, key.first, pool_members, pool);
  }
}

}  // namespace farpipe
