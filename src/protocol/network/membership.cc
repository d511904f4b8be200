#include "protocol/network/membership.h"

#include <algorithm>
#include <queue>
#include <tuple>

#include "base/serialize.h"
#include "protocol/context.h"

namespace farpipe {
namespace {

constexpr int kCrossSiteHopCost = 16;
constexpr size_t kMinRememberedCount = 128;
constexpr Duration kMinRememberedTime = std::chrono::minutes(10);

void SortRecords(std::vector<const Presence*>& records) {
  std::sort(records.begin(), records.end(), [](const Presence* left, const Presence* right) {
    return std::tie(left->site, left->stage, left->name) <
           std::tie(right->site, right->stage, right->name);
  });
}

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
  member.record = record;
  member.record_digest = ComputeDigest(Serialize(record));
  return true;
}

// Dijkstra's algorithm over the edges that both ends announce. This worker's own edges are open
// sessions, so they need no confirmation.
void Membership::ComputeRoutes(const std::set<WorkerName>& excluded) {
  for (auto& entry : members_) entry.second.next_hop = nullptr;
  struct Path {
    int cost;
    int order;  // Breaks ties independently of addresses.
    Member* member;
    const WorkerName* next_hop;
    bool operator<(const Path& other) const {
      return std::tie(cost, order) > std::tie(other.cost, other.order);
    }
  };
  Member& self = members_.at(own_name_);
  std::priority_queue<Path> frontier;
  int path_count = 0;
  frontier.push({0, path_count++, &self, &own_name_});
  while (!frontier.empty()) {
    const Path path = frontier.top();
    frontier.pop();
    if (path.member->next_hop != nullptr) continue;
    path.member->next_hop = path.next_hop;
    const Presence& from = path.member->record;
    for (const WorkerName& name : from.neighbors) {
      Member* neighbor = FindOrNull(members_, name);
      if (neighbor == nullptr || neighbor->next_hop != nullptr || excluded.contains(name)) continue;
      const Presence& to = neighbor->record;
      const bool is_first_hop = path.member == &self;
      if (is_first_hop || std::binary_search(to.neighbors.begin(), to.neighbors.end(), from.name)) {
        frontier.push({path.cost + (to.site == from.site ? 1 : kCrossSiteHopCost), path_count++,
                       neighbor, is_first_hop ? &to.name : path.next_hop});
      }
    }
  }
}

// Unreachable workers are remembered in order to dial them, but a run of weeks must not grow.
void Membership::EvictUnreachable(Time now) {
  std::vector<std::pair<Time, WorkerName>> candidates;
  for (const auto& [name, member] : members_) {
    if (now - member.last_reachable > kMinRememberedTime) {
      candidates.emplace_back(member.last_reachable, name);
    }
  }
  std::sort(candidates.rbegin(), candidates.rend());
  for (size_t index = kMinRememberedCount; index < candidates.size(); ++index) {
    members_.erase(candidates[index].second);
  }
}

void Membership::Recompute(const std::set<WorkerName>& excluded, Time now) {
  ++version_;
  ComputeRoutes(excluded);
  reachable_.clear();
  digest_ = {};
  for (auto& [name, member] : members_) {
    // A record that has just arrived may be ahead of the records that connect it.
    if (member.next_hop != nullptr || member.last_reachable == Time{}) member.last_reachable = now;
    if (member.next_hop == nullptr) continue;
    reachable_.push_back(&member.record);
    digest_ = digest_ + member.record_digest;
  }
  EvictUnreachable(now);
  unreachable_.clear();
  for (const auto& [name, member] : members_) {
    if (member.next_hop == nullptr) unreachable_.push_back(&member.record);
  }
  SortRecords(reachable_);
  SortRecords(unreachable_);
  for (auto& replicas : replicas_) replicas.clear();
  for (const Presence* record : reachable_) {
    if (record->ready) replicas_[record->stage.value()].push_back(record);
  }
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
