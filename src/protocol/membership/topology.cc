#include "protocol/membership/topology.h"

#include <bit>
#include <span>

namespace farpipe {
namespace {

constexpr size_t kRingDegree = 2;
// Each rotation of the random incarnations orders one ring of shortcuts.
constexpr std::array kShortcutRotations = {0, 32};

using Records = std::span<const WorkerInfo* const>;

// `records` is sorted by site.
Records FindSite(Records records, const std::string& site) {
  const auto begin =
      std::partition_point(records.begin(), records.end(),
                           [&](const WorkerInfo* record) { return record->site < site; });
  return {begin, std::partition_point(begin, records.end(), [&](const WorkerInfo* record) {
            return record->site == site;
          })};
}

void AddShortcuts(Records site, const WorkerInfo& own, int rotation, RingPosition& position) {
  // Subtraction wraps around, so this worker is at 0 and its predecessor is the farthest.
  const auto get_distance = [&](const WorkerInfo* record) {
    return std::rotl(record->incarnation, rotation) - std::rotl(own.incarnation, rotation);
  };
  const WorkerInfo* successor = nullptr;
  const WorkerInfo* predecessor = nullptr;
  for (const WorkerInfo* record : site) {
    if (record == &own) continue;
    if (successor == nullptr || get_distance(record) < get_distance(successor)) successor = record;
    if (predecessor == nullptr || get_distance(record) > get_distance(predecessor)) {
      predecessor = record;
    }
  }
  if (successor == nullptr) return;
  position.successors.push_back(successor->name);
  position.neighbors.insert(position.neighbors.end(), {successor->name, predecessor->name});
}

}  // namespace

RingPosition FindRingPosition(const Context& context, const Membership& membership) {
  const Records ring = membership.ListReachable();
  const WorkerInfo* own = membership.FindRecord(context.GetName());
  const size_t own_index = std::find(ring.begin(), ring.end(), own) - ring.begin();
  RingPosition position;
  for (size_t distance = 1; distance <= std::min(kRingDegree, ring.size() - 1); ++distance) {
    position.successors.push_back(ring[(own_index + distance) % ring.size()]->name);
    position.neighbors.push_back(position.successors.back());
    position.neighbors.push_back(ring[(own_index + ring.size() - distance) % ring.size()]->name);
  }
  if (ring.size() <= context.options.thresholds.max_small_cluster_workers) return position;
  for (const int rotation : kShortcutRotations) {
    AddShortcuts(FindSite(ring, own->site), *own, rotation, position);
  }
  position.is_sufficient = membership.IsRingClosed();
  return position;
}

std::vector<WorkerName> ListWaypoints(const Context& context, const Membership& membership,
                                      Stage stage, const WorkerName& destination) {
  const Records replicas = membership.ListReplicas(stage);
  if (replicas.size() <= context.options.thresholds.max_small_stage_replicas) return {};
  const WorkerInfo* leader = membership.FindLeader(stage);
  const bool is_leader = leader->name == context.GetName();
  if (!is_leader && leader->name != destination) return {};
  const WorkerInfo* replica = membership.FindRecord(is_leader ? destination : context.GetName());
  if (replica == nullptr) return {};
  // Workers that are not ready count too. During a start, each replica knows that it is ready
  // before it knows that of the others, and would take itself for its site's root.
  std::vector<const WorkerInfo*> site;
  for (const WorkerInfo* worker : FindSite(membership.ListReachable(), replica->site)) {
    if (ContainsValue(worker->hosted_stages, stage)) site.push_back(worker);
  }
  std::stable_partition(site.begin(), site.end(),
                        [&](const WorkerInfo* worker) { return worker->stage == stage; });
  size_t index = std::find(site.begin(), site.end(), replica) - site.begin();
  if (index == site.size()) return {};
  std::vector<WorkerName> waypoints;
  while (index > 0) {
    index = (index - 1) / kTreeFanIn;
    if (site[index] == leader) break;
    waypoints.push_back(site[index]->name);
  }
  if (is_leader) std::reverse(waypoints.begin(), waypoints.end());
  return waypoints;
}

}  // namespace farpipe
