#pragma once

#include <set>
#include <string>
#include <vector>

#include "base/serialize.h"
#include "protocol/commit/invalidation_log.h"
#include "protocol/durability/site_tracker.h"
#include "protocol/membership/overlay.h"
#include "protocol/membership/worker_roster.h"
#include "protocol/storage/disk.h"

namespace farpipe {

// Keeps on disk what a worker must remember besides checkpoints and commits: the audit findings,
// the unaudited steps, its guest stages, the other workers and sites, and some addresses through
// which to rejoin after the workers in its `--join` list have left.
class NodeMetadata {
 public:
  NodeMetadata(Context& context, Overlay& overlay, Disk& disk, InvalidationLog& invalidations,
               WorkerRoster& roster, UnauditedStepLog& unaudited_steps, SiteTracker& sites)
      : context_(context),
        overlay_(overlay),
        disk_(disk),
        invalidations_(invalidations),
        roster_(roster),
        unaudited_steps_(unaudited_steps),
        sites_(sites) {}

  // Throws Error if `bytes` is malformed. See StoreContents::is_metadata_lost for `is_lost`.
  void OnStoreOpened(ByteSpan bytes, bool is_lost);
  const std::map<WorkerName, RetentionRule>& GetStoredRules() const {
    return saved_.differing_rules;
  }
  const RetentionHistory& GetStoredRetentionHistory() const { return saved_.retention_history; }
  // Without `is_urgent`, a change of only the roster or the addresses may wait for an interval.
  void SaveChanges(bool is_urgent = false);
  bool IsSaving() const { return is_saving_; }

  // Whether the stored roster may lack a member, and the disk can be expected to store it.
  bool HasUnsavedMember() const;
  // Whether the stored roster has `name`.
  bool IsMemberSaved(const WorkerName& name) const { return roster_.IsSaved(name); }
  bool HasSavedMember() const { return roster_.HasSavedEntry(); }

  // `bytes` is StoreMetadata::content. Throws Error if it is malformed.
  static std::vector<RosterEntry> ParseRoster(ByteSpan bytes, Digest directory_id) {
    return ParseContents(bytes, directory_id).roster;
  }
  static std::vector<RosterLoss> ParseRosterLosses(ByteSpan bytes) {
    return ParseContents(bytes, Digest()).roster_losses;
  }
  // Returns the worker's own site. It is empty in a run with one site, and in earlier releases.
  static std::string ParseSite(ByteSpan bytes) { return ParseContents(bytes, Digest()).site; }
  // See Context::has_lost_roster.
  static bool IsRosterLost(ByteSpan bytes) {
    return ParseContents(bytes, Digest()).roster_loss_age_ms.has_value();
  }

 private:
  // An entry's Invalidation::index is the number of equal entries before it.
  struct StoredInvalidation {
    WorkerName excluded;
    Step step;
    FARPIPE_MESSAGE(StoredInvalidation, excluded, step)
  };
  struct Contents {
    std::vector<StoredInvalidation> invalidations;  // Sorted.
    std::vector<std::string> addresses;             // The most recent neighbours first.
    Suspicions suspicions;
    std::set<Stage> guest_stages;
    std::vector<RosterEntry> roster;
    Digest directory_id;  // NodeOptions::directory_id of the worker that stored `addresses`.
    std::optional<RunStep> legacy_unaudited_step;  // Of its machine, before release 0.4.0.
    std::string hung_job_name;
    int interrupted_process_count = 0;
    UnauditedSteps unaudited_steps;
    MachineId machine_key = kUnsharedMachine;  // Of the process that stored them.
    std::set<std::string> known_sites;         // Empty while the run has had only one.
    std::map<WorkerName, RetentionRule> differing_rules;
    std::optional<int64_t> roster_loss_age_ms;  // Set with Context::has_lost_roster.
    RetentionHistory retention_history;
    std::optional<RetentionChange> absence_start;  // See Context::absence_start.
    std::vector<RosterLoss> roster_losses;
    std::set<WorkerName> concurrently_left_names;  // See RosterEntry::has_left_concurrently.
    std::string site;                              // This worker's, if `known_sites` is not empty.
    FARPIPE_MESSAGE(Contents, invalidations, addresses, suspicions, guest_stages, roster,
                    directory_id, legacy_unaudited_step, hung_job_name, interrupted_process_count,
                    unaudited_steps, machine_key, known_sites, differing_rules, roster_loss_age_ms,
                    retention_history, absence_start, roster_losses, concurrently_left_names, site)
  };

  // Omits the addresses, also in the roster, if they were stored under another `directory_id`.
  static Contents ParseContents(ByteSpan bytes, Digest directory_id);
  MachineId GetOwnMachineKey() const {
    return GetMachineKey(context_.GetName(), context_.GetMachineId());
  }
  // Moves the unaudited steps of earlier releases out of `saved_.suspicions`.
  void RestoreUnauditedSteps();
  // A suspicion from before the reboot may be known only to the peers, so each round calls it.
  void ExtendSuspicions();

  Context& context_;
  Overlay& overlay_;
  Disk& disk_;
  InvalidationLog& invalidations_;
  WorkerRoster& roster_;
  UnauditedStepLog& unaudited_steps_;
  SiteTracker& sites_;
  Contents saved_;  // Without its roster, which grows with the cluster.
  Digest saved_roster_digest_ = ComputeDigest(Serialize(std::vector<RosterEntry>()));
  std::optional<MachineId> earlier_machine_id_;  // Of this machine, before its last reboot.
  uint64_t member_version_ = 0;  // Membership::member_version of the last attempt that has ended.
  uint64_t merge_version_ = 0;   // WorkerRoster::merge_version of the last attempt.
  bool is_saving_ = false;
  Time next_address_time_ = Time::min();
};

}  // namespace farpipe
