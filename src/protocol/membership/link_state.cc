#include "protocol/membership/link_state.h"

#include "base/random.h"
#include "data/dataset.h"
#include "protocol/membership/message_validation.h"

namespace farpipe {
namespace {

constexpr size_t kMinAdvertisedSessions = 6;
constexpr size_t kMaxFloodPeers = 12;
// A membership digest that differs this often in a row is not explained by a flood in progress.
constexpr int kMaxMismatchCount = 2;
constexpr Duration kRequestInterval = milliseconds(500);
constexpr ptrdiff_t kMaxRecordsPerUpdate = 256;
constexpr size_t kMaxUpdateBytes = kMaxFrameHeaderBytes / 4;  // Unless it has only one record.
// In a large cluster, changes are batched for this long per worker.
constexpr Duration kBatchingPerWorker = std::chrono::microseconds(250);
// While the rings form, each worker's sessions change dozens of times, and every new record costs
// every worker some time. So in a large cluster, changes that are not urgent wait this long per
// worker.
constexpr Duration kPublicationDelayPerWorker = milliseconds(4);

std::vector<RetentionReport> CreateRetentionReports(const Context& context) {
  RetentionReport report{.absent_rules = context.absent_rules,
                         .unlisted_steps = context.unlisted_steps};
  if (const RetentionRule rule = context.own_retention.GetRule(); rule != context.default_rule) {
    report.rule = rule;
  }
  if (report == RetentionReport()) return {};
  return {std::move(report)};
}

std::optional<DirectoryReport> CreateDirectoryReport(const Context& context) {
  const DirectoryReport report{context.archive_claim, context.has_lost_roster,
                               context.options.may_have_missed_end};
  return report == DirectoryReport() ? std::nullopt : std::optional(report);
}

}  // namespace

LinkState::LinkState(Context& context, Membership& membership, Router& router)
    : context_(context),
      membership_(membership),
      router_(router),
      own_record_{.name = context.GetName(),
                  .incarnation = context.options.incarnation,
                  .stage = context.options.stage,
                  .site = context.options.site,
                  .address = context.options.address,
                  .has_home_stage = context.options.has_home_stage,
                  .hosted_stages = {context.hosted_stages.begin(), context.hosted_stages.end()},
                  .max_stage_count = context.options.max_stage_count,
                  .has_data = context.options.dataset != nullptr,
                  .train_token_count =
                      context.options.dataset ? context.options.dataset->train_token_count() : 0,
                  .is_paused = context.options.is_paused} {
  own_record_.machine_id = context.GetMachineId();
  own_record_.directory_report = CreateDirectoryReport(context);
  own_record_.retention_reports = CreateRetentionReports(context);
  PublishOwnRecord();
  membership_.Recompute(excluded_, context.now);
}

void LinkState::AddNeighbor(const WorkerName& peer) {
  neighbors_[peer] = {.session_id = router_.sessions().at(peer).id};
  AdvertiseSessions();
}

void LinkState::RemoveNeighbor(const WorkerName& peer) {
  flood_peers_.reset();
  const auto removed = neighbors_.extract(peer);
  if (removed && removed.mapped().is_published) own_record_changed_ = true;
}

void LinkState::OnUpdate(const WorkerName& peer, const WorkerInfoUpdate& update) {
  const Neighbor* neighbor = FindOrNull(neighbors_, peer);
  if (update.is_snapshot && neighbor != nullptr && !neighbor->has_snapshot) {
    SendReachableRecords(peer);
  }
  MergeRecords(peer, update.records);
}

void LinkState::OnRequest(const WorkerName& peer, const WorkerInfoRequest& request) {
  SendRecords(peer, membership_.ListMissingRecords(request.known_checksums), false);
}

void LinkState::MergeRecords(const WorkerName& peer, const std::vector<EncodedLinkState>& records) {
  const Neighbor* neighbor = FindOrNull(neighbors_, peer);
  const uint64_t session_id = neighbor != nullptr ? neighbor->session_id : 0;
  for (const EncodedLinkState& record : records) {
    if (record.name == context_.GetName()) {
      // A record of an earlier incarnation is superseded by outnumbering it; no clock is involved.
      if (record.incarnation != own_record_.incarnation &&
          record.sequence >= own_record_.sequence) {
        own_record_.sequence = record.sequence;
        own_record_changed_ = true;
      }
    } else if (membership_.IsNewer(record.name, record.sequence, record.incarnation)) {
      LinkStateRecord decoded = DecodeLinkState(context_, record);
      if (!file_lists_.CompleteRecord(peer, record, decoded)) continue;
      membership_.Merge(decoded);
      flood_peers_.reset();
      unflooded_records_[record.name] = {session_id};
      routes_outdated_ = true;
    } else if (const WorkerInfo* stored = membership_.FindRecord(record.name);
               stored->incarnation != record.incarnation) {
      // If the stored record is the obsolete one, it must travel to its worker to be superseded.
      SendRecords(peer, {stored}, false);
    } else if (auto* origins = FindOrNull(unflooded_records_, record.name);
               origins != nullptr && stored->sequence == record.sequence) {
      origins->push_back(session_id);
    }
  }
}

void LinkState::OnDigest(const WorkerName& peer, Digest digest) {
  Neighbor* neighbor = FindOrNull(neighbors_, peer);
  if (neighbor == nullptr) return;
  if (digest == membership_.GetDigest()) {
    neighbor->mismatch_count = 0;
  } else if (context_.now >= neighbor->last_mismatch_time + kRefreshInterval / 2) {
    neighbor->last_mismatch_time = context_.now;
    if (++neighbor->mismatch_count >= kMaxMismatchCount && context_.now >= next_request_time_) {
      neighbor->mismatch_count = 0;
      next_request_time_ = context_.now + kRequestInterval;
      router_.Send(peer, WorkerInfoRequest{membership_.ListChecksums()});
    }
  }
}

void LinkState::SendRecords(const WorkerName& peer, const std::vector<const WorkerInfo*>& records,
                            bool is_snapshot) {
  std::vector<EncodedLinkState> encoded;
  encoded.reserve(records.size());
  for (const WorkerInfo* record : records)
    encoded.push_back(membership_.EncodeRecord(record->name));
  SendEncodedRecords(peer, std::move(encoded), is_snapshot);
}

void LinkState::SendEncodedRecords(const WorkerName& peer, std::vector<EncodedLinkState> records,
                                   bool is_snapshot) {
  for (auto record = records.begin(); record != records.end();) {
    WorkerInfoUpdate update{.is_snapshot = is_snapshot};
    size_t size_bytes = 0;
    do {
      size_bytes += record->record.size();
      update.records.push_back(std::move(*record));
    } while (++record != records.end() && std::ssize(update.records) < kMaxRecordsPerUpdate &&
             size_bytes + record->record.size() <= kMaxUpdateBytes);
    router_.Send(peer, std::move(update));
  }
}

void LinkState::SendReachableRecords(const WorkerName& peer) {
  neighbors_.at(peer).has_snapshot = true;
  SendRecords(peer, membership_.ListReachable(), true);
}

void LinkState::SetOwnCondition(bool ready, const std::string& disk_error) {
  const std::vector<RetentionReport> retention_reports = CreateRetentionReports(context_);
  const std::set<Stage>& stages = context_.hosted_stages;
  const auto& dataset = context_.options.dataset;
  if (own_record_.ready == ready && own_record_.disk_error == disk_error &&
      own_record_.has_slow_cpu == context_.has_slow_cpu &&
      own_record_.max_stage_count == context_.options.max_stage_count &&
      own_record_.is_fetching_log == context_.is_fetching_log &&
      own_record_.is_crash_looping == context_.IsCrashLooping() &&
      own_record_.is_lagging == context_.is_lagging &&
      own_record_.is_reserve == context_.is_reserve &&
      own_record_.directory_report == CreateDirectoryReport(context_) &&
      own_record_.retention_reports == retention_reports &&
      own_record_.is_draining == context_.is_draining &&
      own_record_.evidence_version == context_.evidence_version &&
      own_record_.job_failure == context_.job_failure &&
      own_record_.has_data == (dataset != nullptr) &&
      own_record_.data_error == context_.data_error &&
      own_record_.lacks_initial_weights == context_.lacks_initial_weights &&
      std::ranges::equal(context_.standby_stages, own_record_.standby_stages) &&
      std::equal(stages.begin(), stages.end(), own_record_.hosted_stages.begin(),
                 own_record_.hosted_stages.end())) {
    return;
  }
  own_record_.stage = context_.options.stage;
  own_record_.hosted_stages.assign(stages.begin(), stages.end());
  own_record_.standby_stages.assign(context_.standby_stages.begin(), context_.standby_stages.end());
  own_record_.ready = ready;
  own_record_.has_slow_cpu = context_.has_slow_cpu;
  own_record_.disk_error = disk_error;
  own_record_.max_stage_count = context_.options.max_stage_count;
  own_record_.is_fetching_log = context_.is_fetching_log;
  own_record_.is_crash_looping = context_.IsCrashLooping();
  own_record_.is_lagging = context_.is_lagging;
  own_record_.is_reserve = context_.is_reserve;
  own_record_.directory_report = CreateDirectoryReport(context_);
  own_record_.retention_reports = retention_reports;
  own_record_.is_draining = context_.is_draining;
  own_record_.evidence_version = context_.evidence_version;
  own_record_.job_failure = context_.job_failure;
  own_record_.data_error = context_.data_error;
  own_record_.lacks_initial_weights = context_.lacks_initial_weights;
  own_record_.has_data = dataset != nullptr;
  own_record_.train_token_count = dataset ? dataset->train_token_count() : 0;
  own_record_changed_ = true;
}

void LinkState::SetNetworkCondition(LinkThroughputs throughputs, Responsiveness responsiveness) {
  own_record_changed_ |=
      std::exchange(own_record_.responsiveness, responsiveness) != responsiveness;
  own_record_changed_ |= own_record_.link_throughputs != throughputs;
  own_record_.link_throughputs = std::move(throughputs);
}

void LinkState::SetHostCondition(float speed, const std::map<Stage, std::string>& creep) {
  own_record_changed_ |= std::exchange(own_record_.boundary_creep, creep) != creep;
  own_record_changed_ |= std::exchange(own_record_.relative_speed, speed) != speed;
}

void LinkState::SetSharedFiles(const SharedFileList& files) {
  if (*own_record_.shared_files == files) return;
  own_record_.shared_files = SharedValue(files);
  own_record_changed_ = true;
}

void LinkState::SetExcluded(std::set<WorkerName> excluded) {
  excluded_ = std::move(excluded);
  routes_outdated_ = true;
}

Duration LinkState::ScaleByWorkerCount(Duration delay_per_worker) const {
  const size_t worker_count = membership_.ListReachable().size();
  const bool is_large = worker_count > context_.options.thresholds.max_small_cluster_workers;
  return delay_per_worker * static_cast<int64_t>(is_large ? worker_count : 0);
}

// Every change of a record is flooded to all workers, and data sessions come and go with the plans.
// So a session is advertised only if the overlay may need it.
void LinkState::AdvertiseSessions() {
  flood_peers_.reset();
  size_t advertised_count = CountAdvertisedSessions();
  for (auto& [peer, neighbor] : neighbors_) {
    const WorkerInfo* record = membership_.FindReachable(peer);
    const bool is_needed = record == nullptr || ContainsValue(ring_.neighbors, peer) ||
                           (!ring_.is_sufficient &&
                            (neighbor.is_advertised || advertised_count < kMinAdvertisedSessions ||
                             membership_.HasNeighbor(peer, own_record_.name)));
    own_record_changed_ |= record == nullptr && !neighbor.is_published;
    if (std::exchange(neighbor.is_advertised, is_needed) == is_needed) continue;
    advertised_count += is_needed ? 1 : 0;
    const Duration delay = ScaleByWorkerCount(kPublicationDelayPerWorker);
    if (!publication_time_) publication_time_ = context_.now + delay;
    own_record_changed_ |= delay == Duration();
  }
}

void LinkState::PublishOwnRecord() {
  own_record_changed_ = false;
  publication_time_.reset();
  ++own_record_.sequence;
  LinkStateRecord record{own_record_};
  for (auto& [peer, neighbor] : neighbors_) {
    neighbor.is_published = neighbor.is_advertised;
    if (neighbor.is_advertised) record.neighbors.push_back(peer);
  }
  membership_.Merge(record);
  unflooded_records_[own_record_.name] = {};
  routes_outdated_ = true;
}

void LinkState::FloodRecords() {
  std::vector<EncodedLinkState> records;
  records.reserve(unflooded_records_.size());
  for (const auto& entry : unflooded_records_) {
    records.push_back(membership_.EncodeRecord(entry.first));
  }
  for (const WorkerName& peer : ListFloodPeers()) {
    const uint64_t session_id = neighbors_.at(peer).session_id;
    std::vector<EncodedLinkState> unknown_records;
    auto record = records.begin();
    for (const auto& [name, origins] : unflooded_records_) {
      if (!ContainsValue(origins, session_id)) unknown_records.push_back(*record);
      ++record;
    }
    SendEncodedRecords(peer, std::move(unknown_records), false);
  }
  unflooded_records_.clear();
  for (auto& [peer, neighbor] : neighbors_) {
    if (!neighbor.is_advertised || !std::exchange(neighbor.is_new, false)) continue;
    // A peer that was reachable already has received the floods.
    if (membership_.FindReachable(peer) == nullptr && !neighbor.has_snapshot) {
      SendReachableRecords(peer);
    } else {
      SendRecords(peer, {&own_record_}, false);
    }
  }
}

const std::vector<WorkerName>& LinkState::ListFloodPeers() const {
  if (!flood_peers_) flood_peers_ = SelectFloodPeers();
  return *flood_peers_;
}

// The rings keep the flood graph connected. Until they are complete, a fixed random sample of the
// other sessions adds to them, without the workers that many have joined through: those would
// receive each record from everyone.
std::vector<WorkerName> LinkState::SelectFloodPeers() const {
  const RandomStream random{context_.options.incarnation};
  std::vector<std::pair<uint64_t, const WorkerName*>> ranking;
  std::vector<const WorkerName*> hubs;
  for (const auto& [peer, neighbor] : neighbors_) {
    if (!neighbor.is_advertised) continue;
    const WorkerInfo* record = membership_.FindRecord(peer);
    if (ContainsValue(ring_.neighbors, peer)) {
      ranking.emplace_back(neighbor.session_id, &peer);
    } else if (record != nullptr && membership_.CountNeighbors(peer) >=
                                        context_.options.thresholds.max_small_cluster_workers) {
      hubs.push_back(&peer);
    } else {
      ranking.emplace_back(random.GetBits(neighbor.session_id), &peer);
    }
  }
  if (ranking.empty() && !hubs.empty()) return {*hubs.front()};
  std::sort(ranking.begin(), ranking.end());
  ranking.resize(std::min(ranking.size(), kMaxFloodPeers));
  std::vector<WorkerName> peers;
  peers.reserve(ranking.size());
  for (const auto& entry : ranking) peers.push_back(*entry.second);
  return peers;
}

Time LinkState::FloodChanges() {
  file_lists_.DropIdleFetches();
  own_record_changed_ |= publication_time_ && context_.now >= *publication_time_;
  if ((own_record_changed_ || routes_outdated_) && context_.now >= next_recompute_time_) {
    if (own_record_changed_) PublishOwnRecord();
    FloodRecords();
    membership_.Recompute(excluded_, context_.now);
    routes_outdated_ = false;
    ring_ = FindRingPosition(context_, membership_);
    AdvertiseSessions();
    next_recompute_time_ = context_.now + ScaleByWorkerCount(kBatchingPerWorker);
  }
  return own_record_changed_ || routes_outdated_ ? next_recompute_time_
                                                 : publication_time_.value_or(Time::max());
}

size_t LinkState::CountAdvertisedSessions() const {
  return std::count_if(neighbors_.begin(), neighbors_.end(),
                       [](const auto& entry) { return entry.second.is_advertised; });
}

bool LinkState::NeedsSession(const WorkerName& peer) const {
  const Neighbor* neighbor = FindOrNull(neighbors_, peer);
  if (neighbor == nullptr) return false;
  // Closing a published session takes a record of its own.
  if (!neighbor->is_advertised) return neighbor->is_published;
  return CountAdvertisedSessions() <= kMaxFloodPeers || ContainsValue(ring_.neighbors, peer);
}

}  // namespace farpipe
