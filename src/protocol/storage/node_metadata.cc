#include "protocol/storage/node_metadata.h"

#include <algorithm>

#include "base/serialize.h"
#include "store/store.h"

namespace farpipe {
namespace {

constexpr size_t kMaxAddressCount = 32;
constexpr Duration kAddressInterval = milliseconds(500);
constexpr Duration kIntervalPerWorker = milliseconds(10);  // Bounds the CPU time for the roster.

}  // namespace

NodeMetadata::Contents NodeMetadata::ParseContents(ByteSpan bytes, Digest directory_id) {
  if (bytes.empty()) return {};
  auto contents = Deserialize<Contents>(bytes, "worker metadata");
  if (contents.directory_id != directory_id) {
    contents.addresses.clear();
    // The names remain, because `fork` must know which workers may have a later history.
    for (RosterEntry& entry : contents.roster) entry.address.clear();
  }
  for (RosterEntry& entry : contents.roster) {
    entry.has_left_concurrently = contents.concurrently_left_names.contains(entry.name);
  }
  return contents;
}

bool NodeMetadata::HasUnsavedMember() const {
  return member_version_ != overlay_.membership().member_version() && disk_.IsOpen() &&
         disk_.IsRetryDue() && !disk_.IsHung();
}

void NodeMetadata::RestoreUnauditedSteps() {
  const bool was_saved = unaudited_steps_.IsSaved();
  unaudited_steps_.MergeSteps(saved_.unaudited_steps);
  if (was_saved) unaudited_steps_.ReportSavedVersion(unaudited_steps_.version());
  // A reboot gives the machine another ID.
  if (const auto* own_steps = FindOrNull(saved_.unaudited_steps, saved_.machine_key)) {
    unaudited_steps_.MergeSteps({{GetOwnMachineKey(), *own_steps}});
  }
  const auto add_step = [&](MachineId machine, const RunStep& first) {
    unaudited_steps_.MergeSteps({{machine, {{first.run_index, first.step}}}});
  };
  if (saved_.machine_key == kUnsharedMachine) {  // Releases before 0.4.0 stored no key.
    for (int index = 0; index <= GetCurrentRunIndex(context_.options.history); ++index) {
      add_step(kUnrecordedMachines, {index, Step(1)});
    }
  }
  if (saved_.legacy_unaudited_step) add_step(GetOwnMachineKey(), *saved_.legacy_unaudited_step);
  for (auto& [worker, suspicion] : saved_.suspicions) {
    const std::optional<RunStep> first = std::exchange(suspicion.legacy_unaudited_step, {});
    if (!first) continue;
    suspicion.exclusion_run_index = first->run_index;
    for (const MachineId machine : ListMachineKeys(worker, suspicion)) add_step(machine, *first);
  }
}

void NodeMetadata::OnStoreOpened(ByteSpan bytes, bool is_lost) {
  if (is_lost) roster_.losses().RestoreOwnLoss(0);
  if (bytes.empty()) return;
  saved_ = ParseContents(bytes, context_.options.directory_id);
  RestoreUnauditedSteps();
  // Under another name, address or path, the directory may have moved to a replacement.
  if (context_.GetMachineId() != kUnsharedMachine && saved_.machine_key != kUnsharedMachine &&
      saved_.machine_key != GetOwnMachineKey() &&
      saved_.directory_id == context_.options.directory_id) {
    earlier_machine_id_ = saved_.machine_key;
  }
  sites_.AddSites(saved_.known_sites);
  // Releases before 0.4.0 stored the sites only there.
  for (const RosterEntry& entry : saved_.roster) sites_.AddSites({entry.site});
  invalidations_.MergeSuspicions(saved_.suspicions);
  ExtendSuspicions();
  std::set<Invalidation> stored;
  for (const auto& [excluded, step] : saved_.invalidations) {
    Invalidation invalidation{excluded, step};
    while (!stored.insert(invalidation).second) ++invalidation.index;
  }
  invalidations_.Merge(stored);
  if (context_.hung_job_name.empty()) context_.hung_job_name = saved_.hung_job_name;
  context_.interrupted_process_count =
      std::clamp(saved_.interrupted_process_count, 0, kMinCrashLoopProcessCount);
  context_.resumed_stages = saved_.guest_stages;
  // If a reachable worker has another rule by now, PolicyMerger must see that change.
  for (const auto& [name, rule] : saved_.differing_rules) context_.differing_rules[name] = rule;
  context_.absence_start = saved_.absence_start;
  if (saved_.roster_loss_age_ms) roster_.losses().RestoreOwnLoss(*saved_.roster_loss_age_ms);
  roster_.losses().RestoreLosses(saved_.roster_losses);
  roster_.RestoreEntries(std::exchange(saved_.roster, {}));
  overlay_.dialer().AddSeedAddresses(saved_.addresses);
}

void NodeMetadata::ExtendSuspicions() {
  if (earlier_machine_id_)
    invalidations_.ExtendSuspicions(*earlier_machine_id_, GetOwnMachineKey());
}

void NodeMetadata::SaveChanges(bool is_urgent) {
  ExtendSuspicions();
  if (!disk_.IsOpen() || is_saving_ || !disk_.IsRetryDue()) return;
  Contents contents{.suspicions = invalidations_.suspicions(),
                    .directory_id = context_.options.directory_id,
                    .hung_job_name = context_.hung_job_name,
                    .interrupted_process_count = context_.interrupted_process_count +
                                                 (context_.is_first_microbatch_pending ? 1 : 0)};
  if (sites_.known_sites().size() > 1) {
    contents.known_sites = sites_.known_sites();
    contents.site = context_.options.site;
  }
  for (const Invalidation& invalidation : invalidations_.List()) {
    contents.invalidations.push_back({invalidation.excluded, invalidation.step});
  }
  contents.differing_rules = context_.differing_rules;
  roster_.losses().TrackRecords();  // A name must not be stored without its loss.
  contents.roster_losses = roster_.ListLossesToStore();
  for (const RosterLoss& loss : contents.roster_losses) {
    if (context_.has_lost_roster && loss.name == context_.GetName()) {
      contents.roster_loss_age_ms = loss.age_ms;
    }
  }
  contents.retention_history = context_.retention_history.value_or(RetentionHistory());
  contents.absence_start = context_.absence_start;
  // A worker's first rule needs no write of its own.
  const bool is_history_saved = contents.retention_history == saved_.retention_history ||
                                contents.retention_history.known_rules.size() == 1;
  const bool is_loss_saved = contents.roster_losses == saved_.roster_losses;
  is_urgent |= std::exchange(merge_version_, roster_.merge_version()) != roster_.merge_version();
  if (context_.options.is_paused) contents.guest_stages = saved_.guest_stages;
  if (context_.options.has_home_stage) {
    contents.guest_stages = context_.resumed_stages;
    contents.guest_stages.insert(context_.hosted_stages.begin(), context_.hosted_stages.end());
    contents.guest_stages.erase(context_.options.stage);
  }
  const bool are_findings_saved =
      is_history_saved && is_loss_saved && contents.guest_stages == saved_.guest_stages &&
      contents.differing_rules == saved_.differing_rules &&
      contents.absence_start == saved_.absence_start &&
      contents.invalidations == saved_.invalidations && contents.suspicions == saved_.suspicions &&
      contents.interrupted_process_count == saved_.interrupted_process_count &&
      contents.hung_job_name == saved_.hung_job_name && contents.site == saved_.site &&
      contents.known_sites == saved_.known_sites && unaudited_steps_.IsSaved() &&
      (!earlier_machine_id_ || saved_.machine_key == GetOwnMachineKey());
  if (context_.now < next_address_time_ && are_findings_saved && !is_urgent) return;
  const uint64_t member_version = overlay_.membership().member_version();
  next_address_time_ =
      context_.now +
      std::max<Duration>(kAddressInterval,
                         kIntervalPerWorker * overlay_.membership().ListReachable().size());
  contents.roster = roster_.ListEntriesToStore();
  for (const RosterEntry& entry : contents.roster) {
    if (entry.has_left_concurrently) contents.concurrently_left_names.insert(entry.name);
  }
  const Digest roster_digest = ComputeDigest(Serialize(contents.roster));
  const bool is_roster_saved = roster_digest == saved_roster_digest_ &&
                               contents.concurrently_left_names == saved_.concurrently_left_names;
  for (const WorkerName& peer : overlay_.ListFloodPeers()) {
    if (const WorkerInfo* record = overlay_.membership().FindRecord(peer)) {
      contents.addresses.push_back(record->address);
    }
  }
  const auto is_saved = [&](const auto& address) {
    return ContainsValue(saved_.addresses, address);
  };
  if (are_findings_saved && is_roster_saved &&
      std::all_of(contents.addresses.begin(), contents.addresses.end(), is_saved)) {
    member_version_ = member_version;
    return;
  }
  for (const std::string& address : saved_.addresses) {
    if (contents.addresses.size() < kMaxAddressCount &&
        !ContainsValue(contents.addresses, address)) {
      contents.addresses.push_back(address);
    }
  }
  contents.unaudited_steps = unaudited_steps_.steps();
  contents.machine_key = GetOwnMachineKey();
  is_saving_ = true;
  // Without its roster, a worker with damaged metadata could be forked alone.
  const bool needs_copy =
      !is_history_saved || !is_loss_saved || !contents.invalidations.empty() ||
      !contents.suspicions.empty() || contents.suspicions != saved_.suspicions ||
      contents.known_sites != saved_.known_sites || !unaudited_steps_.IsSaved() || !is_roster_saved;
  disk_.Submit(
      [this, contents, roster_digest, needs_copy, member_version,
       version = unaudited_steps_.version()](Store& store) -> Completion {
        store.SaveMetadata(Serialize(contents), needs_copy);
        return [this, contents, roster_digest, member_version, version] {
          member_version_ = member_version;
          unaudited_steps_.ReportSavedVersion(version);
          is_saving_ = false;
          saved_ = contents;
          saved_.roster = std::vector<RosterEntry>();
          saved_roster_digest_ = roster_digest;
          roster_.RecordSavedEntries(contents.roster);
        };
      },
      [this, member_version](const std::string& error) {
        member_version_ = member_version;
        is_saving_ = false;
        disk_.ReportWriteError(error);
      });
}

}  // namespace farpipe
