#include "protocol/network/membership.h"

#include <algorithm>
#include <limits>
#include <queue>
#include <tuple>

#include "base/serialize.h"
#include "protocol/context.h"

namespace farpipe {
namespace {

constexpr int kCrossSiteHopCost = 16;
constexpr size_t kMinRememberedCount = 128;
constexpr Duration kMinRememberedTime = std::chrono::minutes(10);

int GetHopCost(const Presence& from, const Presence& to) {
  return from.site == to.site ? 1 : kCrossSiteHopCost;
}

// Both lists are sorted.
std::vector<WorkerName> ListDifference(const std::vector<WorkerName>& names,
                                       const std::vector<WorkerName>& removed) {
  std::vector<WorkerName> difference;
  std::set_difference(names.begin(), names.end(), removed.begin(), removed.end(),
                      std::back_inserter(difference));
  return difference;
}

auto GetSortKey(const Presence& record) { return std::tie(record.site, record.stage, record.name); }

}  // namespace

Membership::Membership(WorkerName own_name, int stage_count)
    : own_name_(std::move(own_name)), replicas_(stage_count) {}

bool Membership::Merge(const Presence& record) {
  const auto [entry, inserted] = members_.try_emplace(record.name);
  Member& member = entry->second;
  if (!inserted && std::tie(record.sequence, record.incarnation) <=
                       std::tie(member.record.sequence, member.record.incarnation)) {
    return false;
  }
  if (inserted || GetSortKey(record) != GetSortKey(member.record)) {
    if (!inserted) std::erase(sorted_members_, &member);
    const auto is_earlier = [&](const Member* other) {
      return GetSortKey(other->record) < GetSortKey(record);
    };
    sorted_members_.insert(
        std::partition_point(sorted_members_.begin(), sorted_members_.end(), is_earlier), &member);
  }
  if (record.site != member.record.site)
    RemoveEdges(member, std::exchange(member.record.neighbors, {}));
  RemoveEdges(member, ListDifference(member.record.neighbors, record.neighbors));
  const std::vector<WorkerName> added = ListDifference(record.neighbors, member.record.neighbors);
  member.record = record;
  member.record_digest = ComputeDigest(Serialize(record));
  AddEdges(member, added);
  return true;
}

void Membership::RemoveEdges(Member& member, const std::vector<WorkerName>& names) {
  for (const WorkerName& name : names) {
    Member* neighbor = FindOrNull(members_, name);
    if (neighbor == nullptr) continue;
    std::erase_if(member.edges, [&](const Edge& edge) { return edge.target == neighbor; });
    std::erase_if(neighbor->edges, [&](const Edge& edge) { return edge.target == &member; });
  }
}

void Membership::AddEdges(Member& member, const std::vector<WorkerName>& names) {
  for (const WorkerName& name : names) {
    Member* neighbor = FindOrNull(members_, name);
    if (neighbor == nullptr || neighbor == &member) continue;
    const std::vector<WorkerName>& confirmed = neighbor->record.neighbors;
    if (!std::binary_search(confirmed.begin(), confirmed.end(), member.record.name)) continue;
    const int cost = GetHopCost(member.record, neighbor->record);
    member.edges.push_back({neighbor, cost});
    neighbor->edges.push_back({&member, cost});
  }
}

// Dijkstra's algorithm. This worker's own edges are open sessions, so they need no confirmation.
void Membership::ComputeRoutes(const std::set<WorkerName>& excluded) {
  for (Member* member : sorted_members_) {
    member->next_hop = nullptr;
    member->path_cost = std::numeric_limits<int>::max();
  }
  for (const WorkerName& name : excluded) {
    if (Member* member = FindOrNull(members_, name)) member->path_cost = 0;
  }
  // The cost, a sequence number that breaks ties independently of addresses, and the path's end.
  using Path = std::tuple<int, int, const Member*>;
  std::priority_queue<Path, std::vector<Path>, std::greater<>> frontier;
  int path_count = 0;
  const auto relax = [&](Member& member, int cost, const WorkerName* next_hop) {
    if (cost >= member.path_cost) return;
    member.path_cost = cost;
    member.next_hop = next_hop;
    frontier.emplace(cost, path_count++, &member);
  };
  Member& self = members_.at(own_name_);
  self.path_cost = 0;
  self.next_hop = &own_name_;
  for (const WorkerName& name : self.record.neighbors) {
    if (Member* neighbor = FindOrNull(members_, name)) {
      relax(*neighbor, GetHopCost(self.record, neighbor->record), &neighbor->record.name);
    }
  }
  while (!frontier.empty()) {
    const auto [cost, order, member] = frontier.top();
    frontier.pop();
    if (cost > member->path_cost) continue;
    for (const Edge& edge : member->edges) relax(*edge.target, cost + edge.cost, member->next_hop);
  }
}

// Unreachable workers are remembered in order to dial them, but a run of weeks must not grow.
void Membership::EvictUnreachable(Time now) {
  std::vector<std::pair<Time, WorkerName>> candidates;
  for (Member* member : sorted_members_) {
    // A record that has just arrived may be ahead of the records that connect it.
    if (member->next_hop != nullptr || member->last_reachable == Time{})
      member->last_reachable = now;
    if (now - member->last_reachable > kMinRememberedTime) {
      candidates.emplace_back(member->last_reachable, member->record.name);
    }
  }
  std::sort(candidates.rbegin(), candidates.rend());
  for (size_t index = kMinRememberedCount; index < candidates.size(); ++index) {
    Member& member = members_.at(candidates[index].second);
    RemoveEdges(member, member.record.neighbors);
    std::erase(sorted_members_, &member);
    members_.erase(candidates[index].second);
  }
}

bool Membership::CheckRing() const {
  const Presence* previous = reachable_.back();
  for (const Member* member : sorted_members_) {
    if (member->next_hop == nullptr) continue;
    const auto leads_back = [&](const Edge& edge) { return &edge.target->record == previous; };
    if (std::none_of(member->edges.begin(), member->edges.end(), leads_back)) return false;
    previous = &member->record;
  }
  return true;
}

void Membership::Recompute(const std::set<WorkerName>& excluded, Time now) {
  ++version_;
  ComputeRoutes(excluded);
  EvictUnreachable(now);
  reachable_.clear();
  unreachable_.clear();
  for (auto& replicas : replicas_) replicas.clear();
  digest_ = {};
  for (const Member* member : sorted_members_) {
    const Presence& record = member->record;
    if (member->next_hop == nullptr) {
      unreachable_.push_back(&record);
      continue;
    }
    reachable_.push_back(&record);
    if (record.ready) replicas_[record.stage.value()].push_back(&record);
    digest_ = digest_ + member->record_digest;
  }
  is_ring_closed_ = CheckRing();
}

std::vector<uint64_t> Membership::ListChecksums() const {
  std::vector<uint64_t> checksums;
  checksums.reserve(sorted_members_.size());
  for (const Member* member : sorted_members_) checksums.push_back(member->record_digest.low);
  return checksums;
}

std::vector<const Presence*> Membership::ListMissingRecords(
    std::vector<uint64_t> known_checksums) const {
  std::sort(known_checksums.begin(), known_checksums.end());
  std::vector<const Presence*> records;
  for (const Member* member : sorted_members_) {
    if (member->next_hop != nullptr &&
        !std::binary_search(known_checksums.begin(), known_checksums.end(),
                            member->record_digest.low)) {
      records.push_back(&member->record);
    }
  }
  return records;
}

const Presence* Membership::FindRecord(const WorkerName& name) const {
  const Member* member = FindOrNull(members_, name);
  return member != nullptr ? &member->record : nullptr;
}

const Presence* Membership::FindReachable(const WorkerName& name) const {
  const Member* member = FindOrNull(members_, name);
  return member != nullptr && member->next_hop != nullptr ? &member->record : nullptr;
}

const WorkerName* Membership::FindNextHop(const WorkerName& name) const {
  const Member* member = FindOrNull(members_, name);
  return member != nullptr ? member->next_hop : nullptr;
}

const std::vector<const Presence*>& Membership::ListReplicas(Stage stage) const {
  return replicas_.at(stage.value());
}

const Presence* Membership::FindLeader(Stage stage) const {
  const std::vector<const Presence*>& replicas = ListReplicas(stage);
  return replicas.empty() ? nullptr : replicas.front();
}

}  // namespace farpipe
