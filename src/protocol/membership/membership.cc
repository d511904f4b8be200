#include "protocol/membership/membership.h"

#include <algorithm>
#include <limits>
#include <queue>
#include <tuple>

#include "base/serialize.h"
#include "protocol/context.h"

namespace farpipe {
namespace {

constexpr int kCrossSiteHopCost = 16;
// Worth a detour within the site, but not one through another site.
constexpr int kSlowRelayCost = kCrossSiteHopCost;
constexpr size_t kMinRememberedCount = 128;
constexpr Duration kMinRememberedTime = std::chrono::minutes(10);

int GetHopCost(const WorkerInfo& from, const WorkerInfo& to) {
  return (from.site == to.site ? 1 : kCrossSiteHopCost) +
         (from.RespondsSlowly() ? kSlowRelayCost : 0);
}

auto GetSortKey(const WorkerInfo& record) {
  return std::tie(record.site, record.stage, record.name);
}

}  // namespace

Membership::Membership(WorkerName own_name, int stage_count)
    : own_name_(std::move(own_name)),
      replicas_(stage_count),
      standbys_(stage_count),
      leaders_(stage_count) {}

Membership::Member* Membership::FindMember(std::string_view name) const {
  const auto* member = FindOrNull(members_, name);
  return member != nullptr ? member->get() : nullptr;
}

Membership::Member& Membership::InternMember(const WorkerName& name) {
  if (Member* member = FindMember(name)) return *member;
  auto member = std::make_unique<Member>(Member{.record = {.name = name}});
  const std::string_view key = member->record.name;
  return *members_.emplace(key, std::move(member)).first->second;
}

bool Membership::IsNewer(const WorkerName& name, uint64_t sequence, uint64_t incarnation) const {
  const WorkerInfo* stored = FindRecord(name);
  return stored == nullptr ||
         std::tie(sequence, incarnation) > std::tie(stored->sequence, stored->incarnation);
}

bool Membership::Merge(const LinkStateRecord& link_state) {
  const WorkerInfo& record = link_state.worker_info;
  if (!IsNewer(record.name, record.sequence, record.incarnation)) return false;
  Member& member = InternMember(record.name);
  if (!member.has_record || GetSortKey(record) != GetSortKey(member.record)) {
    if (member.has_record) std::erase(sorted_members_, &member);
    const auto is_earlier = [&](const Member* other) {
      return GetSortKey(other->record) < GetSortKey(record);
    };
    sorted_members_.insert(
        std::partition_point(sorted_members_.begin(), sorted_members_.end(), is_earlier), &member);
  }
  // The assignment may move the characters that the key refers to.
  auto entry = members_.extract(record.name);
  member.record = record;
  entry.key() = member.record.name;
  members_.insert(std::move(entry));
  has_new_member_ |= !std::exchange(member.has_record, true);
  AbridgeRecord(link_state, member);
  ReplaceEdges(member, link_state.neighbors);
  return true;
}

std::shared_ptr<const Membership::LongFileList> Membership::InternFileList(
    const SharedValue<SharedFileList>& list) const {
  for (const auto& [name, abridged] : abridged_records_) {
    if (&*abridged.file_list->list == &*list) return abridged.file_list;
  }
  Bytes encoding = Serialize(list);
  const Digest digest = ComputeDigest(encoding);
  if (auto known = FindFileList(digest)) return known;
  return std::make_shared<const LongFileList>(LongFileList{list, std::move(encoding), digest});
}

void Membership::AbridgeRecord(const LinkStateRecord& link_state, Member& member) {
  constexpr size_t kMaxFloodedFileCount = 64;
  const SharedValue<SharedFileList>& list = link_state.worker_info.shared_files;
  if (list->inputs.size() + list->keys.size() + list->pending_pins.size() <= kMaxFloodedFileCount) {
    abridged_records_.erase(member.record.name);
    member.record_digest = ComputeDigest(Serialize(link_state));
    return;
  }
  const std::shared_ptr<const LongFileList> file_list = InternFileList(list);
  member.record.shared_files = file_list->list;
  const SharedFileKey key{.kind = SharedFileKind::kList,
                          .digest = file_list->digest,
                          .size_bytes = file_list->encoding.size()};
  LinkStateRecord abridged = link_state;
  abridged.worker_info.shared_files = SharedValue(SharedFileList{.keys = {key}});
  Bytes encoding = Serialize(abridged);
  member.record_digest = ComputeDigest(encoding);
  abridged_records_[member.record.name] = {file_list, std::move(encoding)};
}

std::shared_ptr<const Membership::LongFileList> Membership::FindFileList(Digest digest) const {
  for (const auto& [name, abridged] : abridged_records_) {
    if (abridged.file_list->digest == digest) return abridged.file_list;
  }
  return nullptr;
}

void Membership::ReplaceEdges(Member& member, const std::vector<WorkerName>& names) {
  const auto get_name = [](const Member* edge) -> const WorkerName& { return edge->record.name; };
  if (std::ranges::equal(member.edges, names, {}, get_name)) return;
  // A new vector, because the sessions of a start would leave the old one with twice the capacity.
  std::vector<Member*> edges;
  edges.reserve(names.size());
  for (const WorkerName& name : names) edges.push_back(&InternMember(name));
  member.edges = std::move(edges);
}

// Dijkstra's algorithm. This worker's own edges are open sessions, so they need no confirmation.
void Membership::ComputeRoutes(const std::set<WorkerName>& excluded) {
  for (Member* member : sorted_members_) {
    member->next_hop = nullptr;
    member->path_cost = std::numeric_limits<int>::max();
  }
  for (const WorkerName& name : excluded) {
    if (Member* member = FindMember(name)) member->path_cost = 0;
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
  Member& self = *members_.at(own_name_);
  self.path_cost = 0;
  self.next_hop = &own_name_;
  for (Member* neighbor : self.edges) {
    if (neighbor->has_record) {
      relax(*neighbor, GetHopCost(self.record, neighbor->record), &neighbor->record.name);
    }
  }
  while (!frontier.empty()) {
    const auto [cost, order, member] = frontier.top();
    frontier.pop();
    if (cost > member->path_cost) continue;
    for (Member* neighbor : member->edges) {
      if (cost + 1 < neighbor->path_cost && ContainsValue(neighbor->edges, member)) {
        relax(*neighbor, cost + GetHopCost(member->record, neighbor->record), member->next_hop);
      }
    }
  }
}

// Unreachable workers are remembered in order to dial them, but a run of weeks must not grow.
void Membership::EvictUnreachable(Time now) {
  std::erase_if(loss_times_, [&](const auto& entry) { return FindReachable(entry.first); });
  std::vector<std::pair<Time, WorkerName>> candidates;
  for (const Member* member : sorted_members_) {
    if (member->next_hop != nullptr) continue;
    // A record that has just arrived may be ahead of the records that connect it.
    const auto& [name, loss_time] = *loss_times_.try_emplace(member->record.name, now).first;
    if (now - loss_time > kMinRememberedTime) candidates.emplace_back(loss_time, name);
  }
  std::sort(candidates.rbegin(), candidates.rend());
  for (size_t index = kMinRememberedCount; index < candidates.size(); ++index) {
    Member& member = *members_.at(candidates[index].second);
    ReplaceEdges(member, {});
    std::erase(sorted_members_, &member);
    abridged_records_.erase(member.record.name);
    member.has_record = false;
    loss_times_.erase(member.record.name);
  }
}

void Membership::DropUnusedNames() {
  if (members_.size() <= 2 * sorted_members_.size()) return;
  std::set<const Member*> used(sorted_members_.begin(), sorted_members_.end());
  for (const Member* member : sorted_members_) {
    used.insert(member->edges.begin(), member->edges.end());
  }
  std::erase_if(members_, [&](const auto& entry) { return !used.contains(entry.second.get()); });
}

bool Membership::CheckRing() const {
  const Member* previous = FindMember(reachable_.back()->name);
  for (const Member* member : sorted_members_) {
    if (member->next_hop == nullptr) continue;
    if (!ContainsValue(member->edges, previous) || !ContainsValue(previous->edges, member)) {
      return false;
    }
    previous = member;
  }
  return true;
}

void Membership::Recompute(const std::set<WorkerName>& excluded, Time now) {
  ++version_;
  if (std::exchange(has_new_member_, false)) ++member_version_;
  ComputeRoutes(excluded);
  EvictUnreachable(now);
  DropUnusedNames();
  reachable_.clear();
  unreachable_.clear();
  for (auto& replicas : replicas_) replicas.clear();
  for (auto& standbys : standbys_) standbys.clear();
  std::fill(leaders_.begin(), leaders_.end(), nullptr);
  max_replica_count_ = 0;
  digest_ = {};
  link_throughputs_.clear();
  fast_majorities_.clear();
  for (const Member* member : sorted_members_) {
    const WorkerInfo& record = member->record;
    if (member->next_hop == nullptr) {
      unreachable_.push_back(&record);
      continue;
    }
    reachable_.push_back(&record);
    if (record.ready) fast_majorities_[record.site] += record.IsSlow() ? -1 : 1;
    for (const Stage stage : record.hosted_stages) {
      if (!record.ready) break;
      replicas_[stage.value()].push_back(&record);
      max_replica_count_ = std::max(max_replica_count_, replicas_[stage.value()].size());
      const WorkerInfo*& leader = leaders_[stage.value()];
      const auto get_rank = [&](const WorkerInfo& replica) {
        return std::tuple(replica.is_fetching_log, replica.IsSlow(), replica.stage != stage);
      };
      if (leader == nullptr || get_rank(record) < get_rank(*leader)) leader = &record;
    }
    for (const Stage stage : record.standby_stages) {
      if (record.ready) standbys_[stage.value()].push_back(&record);
    }
    digest_ = digest_ + member->record_digest;
    for (const auto& [site, throughput] : record.link_throughputs) {
      link_throughputs_[{record.site, site}] = throughput;
    }
  }
  coordinator_ = SelectCoordinator();
  is_ring_closed_ = CheckRing();
  has_draining_worker_ = std::ranges::any_of(reachable_, &WorkerInfo::is_draining);
  if (const WorkerInfo* own_record = FindRecord(own_name_)) gateways_ = {*own_record, reachable_};
}

std::optional<double> Membership::FindLinkThroughput(const std::string& source_site,
                                                     const std::string& destination_site) const {
  const auto entry = link_throughputs_.find({source_site, destination_site});
  return entry != link_throughputs_.end() ? std::optional(entry->second) : std::nullopt;
}

std::vector<uint64_t> Membership::ListChecksums() const {
  std::vector<uint64_t> checksums;
  checksums.reserve(sorted_members_.size());
  for (const Member* member : sorted_members_) checksums.push_back(member->record_digest.low);
  return checksums;
}

std::vector<const WorkerInfo*> Membership::ListMissingRecords(
    std::vector<uint64_t> known_checksums) const {
  std::sort(known_checksums.begin(), known_checksums.end());
  std::vector<const WorkerInfo*> records;
  for (const Member* member : sorted_members_) {
    if (member->next_hop != nullptr &&
        !std::binary_search(known_checksums.begin(), known_checksums.end(),
                            member->record_digest.low)) {
      records.push_back(&member->record);
    }
  }
  return records;
}

const WorkerInfo* Membership::FindRecord(const WorkerName& name) const {
  const Member* member = FindMember(name);
  return member != nullptr && member->has_record ? &member->record : nullptr;
}

EncodedLinkState Membership::EncodeRecord(const WorkerName& name) const {
  const Member& member = *members_.at(name);
  if (const auto abridged = abridged_records_.find(name); abridged != abridged_records_.end()) {
    return {name, member.record.sequence, member.record.incarnation, abridged->second.record};
  }
  std::vector<std::string_view> neighbors;
  neighbors.reserve(member.edges.size());
  for (const Member* neighbor : member.edges) neighbors.push_back(neighbor->record.name);
  // The fields of a LinkStateRecord, without a copy.
  return {name, member.record.sequence, member.record.incarnation,
          Serialize(std::tie(member.record, neighbors))};
}

bool Membership::HasNeighbor(const WorkerName& name, const WorkerName& neighbor) const {
  return ContainsValue(members_.at(name)->edges, FindMember(neighbor));
}

const WorkerInfo* Membership::FindReachable(const WorkerName& name) const {
  const Member* member = FindMember(name);
  return member != nullptr && member->next_hop != nullptr ? &member->record : nullptr;
}

const WorkerName* Membership::FindNextHop(const WorkerName& name) const {
  const Member* member = FindMember(name);
  return member != nullptr ? member->next_hop : nullptr;
}

const std::vector<const WorkerInfo*>& Membership::ListReplicas(Stage stage) const {
  return replicas_.at(stage.value());
}

// The coordinator's assignments change WorkerInfo::stage of a worker without a home stage, so that
// must not affect the choice: two such workers could displace each other without end.
bool Membership::IsDispensable(const WorkerInfo& worker) const {
  if (!worker.IsSlow()) return false;
  const int* fast_majority = FindOrNull(fast_majorities_, worker.site);
  const WorkerInfo* leader = FindLeader(worker.stage);
  const bool has_stable_leader = leader != nullptr && !leader->IsSlow();
  // The others could not take the work of more than half of a stage.
  const std::vector<const WorkerInfo*>& replicas = ListReplicas(worker.stage);
  const bool stalls_in_minority =
      worker.HasFrequentStalls() &&
      2 * std::ranges::count_if(replicas, &WorkerInfo::HasFrequentStalls) <= std::ssize(replicas);
  return ((fast_majority != nullptr && *fast_majority > 0) ||
          ((worker.DelaysCommits() || worker.is_draining || stalls_in_minority) &&
           has_stable_leader)) &&
         std::all_of(worker.hosted_stages.begin(), worker.hosted_stages.end(), [&](Stage stage) {
           return FindLeader(stage) != nullptr && !FindLeader(stage)->IsSlow();
         });
}

const WorkerInfo* Membership::FindCopyPlanner(Stage stage) const {
  const WorkerInfo* leader = FindLeader(stage);
  return leader == nullptr && has_draining_worker_ ? FindCoordinator() : leader;
}

const WorkerInfo* Membership::SelectCoordinator() const {
  const WorkerInfo* coordinator = nullptr;
  for (auto entry = reachable_.rbegin(); entry != reachable_.rend(); ++entry) {
    const WorkerInfo* worker = *entry;
    if (coordinator != nullptr && worker->site != coordinator->site) break;
    if (!worker->ready || worker->is_paused || IsDispensable(*worker)) continue;
    if (worker->has_home_stage) return worker;
    if (coordinator == nullptr || worker->name > coordinator->name) coordinator = worker;
  }
  return coordinator;
}

}  // namespace farpipe
