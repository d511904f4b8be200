#include "protocol/scheduling/takeover_planner.h"

#include "protocol/durability/mirror_rule.h"
#include "protocol/scheduling/auditor_hosting.h"

namespace farpipe {
namespace {

// Within this many steps, the new hosts have been measured and the solver has corrected its choice.
constexpr int kRecoveryStepCount = 2;

// The stages that have a host, but none other than guests.
std::set<int> ListTakenOverStages(const std::vector<const WorkerInfo*>& workers,
                                  const Hosting& hosting) {
  std::set<int> guest_stages;
  std::set<int> own_stages;
  for (size_t worker = 0; worker < hosting.size(); ++worker) {
    for (const int stage : hosting[worker]) {
      const bool is_guest =
          workers[worker]->has_home_stage && workers[worker]->stage != Stage(stage);
      (is_guest ? guest_stages : own_stages).insert(stage);
    }
  }
  std::erase_if(guest_stages, [&](int stage) { return own_stages.contains(stage); });
  return guest_stages;
}

WorkerList ListHosts(const WorkerList& workers, const Hosting& hosting, int stage) {
  WorkerList hosts;
  for (size_t worker = 0; worker < hosting.size(); ++worker) {
    if (hosting[worker].contains(stage)) hosts.push_back(workers[worker]);
  }
  return hosts;
}

// Puts `stage` on one more machine, by an augmenting path: a full worker passes on a stage that is
// not in `fixed`.
bool AddHostByMoves(const WorkerList& workers, const Hosting& fixed, int stage,
                    std::set<size_t>& visited, Hosting& hosting) {
  const WorkerList hosts = ListHosts(workers, hosting, stage);
  for (size_t worker = 0; worker < hosting.size(); ++worker) {
    const WorkerInfo& record = *workers[worker];
    const auto shares_machine = [&](const WorkerInfo* host) {
      return AreOnOneMachine(*host, record);
    };
    if (!CanAddStage(record, fixed[worker].size(), Stage(stage)) ||
        std::ranges::any_of(hosts, shares_machine) || !visited.insert(worker).second) {
      continue;
    }
    const std::set<int> stages = hosting[worker];
    hosting[worker].insert(stage);
    if (CanAddStage(record, stages.size(), Stage(stage))) return true;
    for (const int moved_stage : stages) {
      if (fixed[worker].contains(moved_stage)) continue;
      hosting[worker].erase(moved_stage);
      if (AddHostByMoves(workers, fixed, moved_stage, visited, hosting)) return true;
      hosting[worker].insert(moved_stage);
    }
    hosting[worker] = stages;
  }
  return false;
}

}  // namespace

// A stored roster names no machines, so each unseen worker counts as one.
bool LacksMajority(const Context& context, const Membership& membership,
                   const WorkerList& survivors) {
  WorkerList known = membership.ListReachable();
  std::ranges::copy(membership.ListUnreachable(), std::back_inserter(known));
  std::erase_if(known, [&](const WorkerInfo* worker) {
    return worker->is_draining || context.forgotten_workers.contains(worker->name);
  });
  return 2 * CountMachines(survivors) <= CountMachines(known) + context.unseen_worker_count;
}

bool AddAuditedHosts(const ClusterModel& cluster, const WorkerList& workers,
                     const Hosting& standbys, Hosting& hosting) {
  Hosting next = hosting;
  if (!AddTakeoverHosts(cluster, standbys, next)) return false;
  for (int stage = 0; stage < std::ssize(cluster.stages); ++stage) {
    AddAuditorHosts({}, workers, hosting, stage, /*machine_count=*/2, next);
    std::set<size_t> visited;
    if (!SpansMachines(ListHosts(workers, next, stage)) &&
        !AddHostByMoves(workers, hosting, stage, visited, next)) {
      return false;
    }
  }
  hosting = std::move(next);
  return true;
}

// A replica in a crash loop, or that responds slowly, has not returned.
void TakeoverPlanner::ReturnStages(const Workers& workers, const ClusterModel& cluster,
                                   Hosting& hosting) const {
  Hosting current = workers.current;
  for (size_t worker = 0; worker < current.size(); ++worker) {
    const WorkerInfo& record = *workers.records[worker];
    if (record.is_crash_looping || record.RespondsSlowly()) current[worker].clear();
  }
  const std::set<std::string> incomplete_sites = ListSites(membership_.ListUnreachable());
  for (int stage = 0; stage < std::ssize(cluster.stages); ++stage) {
    RemoveRemoteGuests(cluster, stage, current, incomplete_sites, hosting);
  }
}

bool TakeoverPlanner::MoveStages(const Workers& workers, Step agreed_step, ClusterModel& cluster,
                                 Hosting& hosting) {
  if (!IsEnabled()) return false;
  ReturnStages(workers, cluster, hosting);
  if (context_.takeover_time && context_.now >= *context_.takeover_time) {
    // Workers without a home stage come first.
    const Hosting covered = ChooseHosting(cluster, hosting, /*allows_secondary_stages=*/false);
    Hosting next = covered;
    bool takes_over = AddTakeoverHosts(cluster, workers.standbys, next) && next != covered;
    if (takes_over && LacksMajority(context_, membership_, workers.records)) {
      next = covered;
      if (!AddAuditedHosts(cluster, workers.records, workers.standbys, next)) {
        // The present guests may be using the memory that auditors need.
        next = ChooseHosting(cluster, Hosting(hosting.size()), /*allows_secondary_stages=*/false);
        takes_over = AddAuditedHosts(cluster, workers.records, workers.standbys, next);
      }
    }
    if (takes_over) {
      hosting = std::move(next);
      takeover_step_ = agreed_step;
    }
  }
  if (!ListTakenOverStages(workers.records, hosting).empty()) {
    const bool is_recovering = takeover_step_ && agreed_step < *takeover_step_ + kRecoveryStepCount;
    cluster.has_large_change |= is_recovering;
    return is_recovering;
  }
  for (size_t worker = 0; worker < hosting.size() && !context_.takeover_time; ++worker) {
    WorkerModel& model = cluster.workers[worker];
    if (!model.home_stage) continue;
    model.max_stage_count =
        std::max(model.max_stage_count - static_cast<int>(workers.standbys[worker].size()),
                 std::min(model.max_stage_count, static_cast<int>(hosting[worker].size())));
  }
  return false;
}

void TakeoverPlanner::AddSecondMachines(const std::vector<const WorkerInfo*>& workers,
                                        const Hosting& hosted, Hosting& ordered) const {
  if (!IsEnabled()) return;
  const std::set<int> stages = ListTakenOverStages(workers, ordered);
  const bool covers_all = !stages.empty() && LacksMajority(context_, membership_, workers);
  for (int stage = 0; stage < context_.GetStageCount(); ++stage) {
    if (!covers_all && !stages.contains(stage)) continue;
    AddAuditorHosts(membership_.ListReplicas(Stage(stage)), workers, hosted, stage,
                    /*machine_count=*/2, ordered);
  }
}

}  // namespace farpipe
