#pragma once

// Messages that establish which workers exist and how they are connected.

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/shared_value.h"
#include "config/run_history.h"
#include "protocol/host.h"
#include "protocol/messages/message_fields.h"
#include "protocol/messages/shared_files.h"
#include "store/retention_history.h"

namespace farpipe {

// Payload bytes per second, by destination site.
using LinkThroughputs = std::map<std::string, float>;

// Equal for the workers of one machine, which count as one copy of a state and as one auditor.
using MachineId = uint64_t;
inline constexpr MachineId kUnsharedMachine = 0;

// A compute job that has failed twice on one worker, or does not return. See FailureHandler.
struct JobFailure {
  enum class Kind : uint8_t { kHung, kReadError, kNonFinite, kOther };

  Kind kind = Kind::kOther;
  Stage stage;
  Step step;
  std::string message;
  FARPIPE_MESSAGE(JobFailure, kind, stage, step, message)

  // A hung job blocks the updates of all of its worker's stages.
  bool AffectsStage(Stage other) const { return kind == Kind::kHung || other == stage; }
};

// A step of one run of the history.
struct RunStep {
  int run_index = 0;
  Step step;
  FARPIPE_MESSAGE(RunStep, run_index, step)
  bool operator<(const RunStep& other) const { return GetFields() < other.GetFields(); }
};

// By machine and run index: the first committed step that includes a result of that machine which
// no other machine has confirmed. The keys are results of GetMachineKey.
using UnauditedSteps = std::map<MachineId, std::map<int, Step>>;

// WorkerInfo::disk_error of a paused worker whose disk works. No commit waits for such a disk.
inline constexpr std::string_view kPausedDiskError = "it is paused";

// How one worker's retention differs from the default.
struct RetentionReport {
  std::optional<RetentionRule> rule;     // Its own, unless that is Context::default_rule.
  std::set<RetentionRule> absent_rules;  // See Context::absent_rules.
  std::set<StepId> unlisted_steps;       // See Context::unlisted_steps.
  FARPIPE_MESSAGE(RetentionReport, rule, absent_rules, unlisted_steps)
};

enum class Responsiveness : uint8_t {
  kNormal,
  kSlowNetwork,     // See NetworkProber.
  kFrequentStalls,  // See StallDetector.
};

// What a state directory, or the most trusted of several, may do to an archive. See ArchiveRole.
struct ArchiveClaim {
  std::optional<Digest> owned_archive;  // The digest of the location to which it may add forks.
  bool is_confirmed = false;            // It is known not to have been added to a copy.
  bool is_copy = false;                 // For every archive other than `owned_archive`.
  FARPIPE_MESSAGE(ArchiveClaim, owned_archive, is_confirmed, is_copy)
};

// What a worker's state directory implies for the others.
struct DirectoryReport {
  ArchiveClaim archive_claim;
  bool has_lost_roster = false;     // See Context::has_lost_roster.
  bool may_have_missed_end = true;  // See NodeOptions::may_have_missed_end.
  FARPIPE_MESSAGE(DirectoryReport, archive_claim, has_lost_roster, may_have_missed_end)
};

// What every worker knows about each worker. Each stores all of them, so the fields avoid padding.
struct WorkerInfo {
  WorkerName name;
  uint64_t sequence = 0;
  uint64_t incarnation = 0;
  Stage stage;  // Its home stage, or else the first that it hosts.
  std::string site;
  std::string address;
  bool has_home_stage = true;
  float relative_speed = 1;  // See Host::GetRelativeSpeed.
  std::vector<Stage> hosted_stages;
  int max_stage_count = 1;  // That its memory and disk can hold.
  bool ready = false;       // It knows what its disk holds, or that the disk has failed.
  bool has_data = false;    // It could serve stage 0.
  std::string disk_error;
  LinkThroughputs link_throughputs;             // Measured as the gateway of these links.
  std::map<Stage, std::string> boundary_creep;  // See Host::DescribeBoundaryCreep.
  int64_t train_token_count = 0;                // Of its data; 0 without data.
  MachineId machine_id = kUnsharedMachine;
  std::optional<JobFailure> job_failure;
  std::string data_error;                    // See Context::data_error.
  SharedValue<SharedFileList> shared_files;  // On its disk. Equal long lists are stored once.
  std::vector<Stage> standby_stages;         // See Context::standby_stages.
  // At most one, and none if it would be empty, which saves its size in most records.
  std::vector<RetentionReport> retention_reports;
  uint32_t evidence_version = 0;  // See Context::evidence_version.
  Responsiveness responsiveness = Responsiveness::kNormal;
  bool has_slow_cpu = false;           // See Context::has_slow_cpu.
  bool lacks_initial_weights = false;  // See Context::lacks_initial_weights.
  bool is_fetching_log = false;        // See Context::is_fetching_log.
  bool is_crash_looping = false;       // See Context::interrupted_process_count.
  bool is_paused = false;              // See NodeOptions::is_paused.
  bool is_draining = false;  // See Drainer. Once it is unreachable, it has left the cluster.
  bool is_lagging = false;   // See Context::is_lagging.
  bool is_reserve = false;   // See Context::is_reserve.
  std::optional<DirectoryReport> directory_report;  // Unset if it has the default values.
  FARPIPE_MESSAGE(WorkerInfo, directory_report, is_reserve, is_paused, is_draining, is_lagging,
                  name, sequence, incarnation, stage, site, address, has_home_stage, hosted_stages,
                  max_stage_count, ready, disk_error, has_data, link_throughputs, relative_speed,
                  boundary_creep, train_token_count, machine_id, responsiveness, has_slow_cpu,
                  job_failure, is_fetching_log, data_error, lacks_initial_weights, shared_files,
                  is_crash_looping, standby_stages, evidence_version, retention_reports)

  const RetentionReport& GetRetentionReport() const {
    static const RetentionReport kEmptyReport;
    return retention_reports.empty() ? kEmptyReport : retention_reports.front();
  }
  DirectoryReport GetDirectoryReport() const {
    return directory_report.value_or(DirectoryReport());
  }
  // Such a worker gives up its stages if others can host them. See Withdrawal.
  bool DelaysCommits() const { return is_lagging || is_crash_looping; }
  // However fast its tasks are, their results arrive late. Such a worker gets no microbatch, audit
  // or transfer that others can take.
  bool RespondsSlowly() const { return responsiveness != Responsiveness::kNormal; }
  bool HasSlowNetwork() const { return responsiveness == Responsiveness::kSlowNetwork; }
  bool HasFrequentStalls() const { return responsiveness == Responsiveness::kFrequentStalls; }
  // Such a worker gets a role only if no other can take them.
  bool IsSlow() const { return RespondsSlowly() || has_slow_cpu || DelaysCommits() || is_draining; }
  bool CanCompute(Stage hosted) const { return !job_failure || !job_failure->AffectsStage(hosted); }
};

inline bool AreOnOneMachine(const WorkerInfo& left, const WorkerInfo& right) {
  return left.name == right.name ||
         (left.machine_id != kUnsharedMachine && left.machine_id == right.machine_id);
}

// Flooded to everyone when it changes.
struct LinkStateRecord {
  WorkerInfo worker_info;
  std::vector<WorkerName> neighbors;  // The peers of its advertised sessions, sorted.
  FARPIPE_MESSAGE(LinkStateRecord, worker_info, neighbors)
};

// A flood delivers a record once per neighbour, so only its version is decoded at first.
struct EncodedLinkState {
  WorkerName name;
  uint64_t sequence = 0;
  uint64_t incarnation = 0;
  Bytes record;  // A LinkStateRecord with the same three values.
  FARPIPE_MESSAGE(EncodedLinkState, name, sequence, incarnation, record)
};

struct WorkerInfoUpdate {
  std::vector<EncodedLinkState> records;
  // `records` is part of all that the sender can reach, and it expects the same in return.
  bool is_snapshot = false;
  FARPIPE_MESSAGE(WorkerInfoUpdate, records, is_snapshot)
};

// Asks for the reachable records that the sender lacks.
struct WorkerInfoRequest {
  std::vector<uint64_t> known_checksums;  // Of the records that the sender has.
  FARPIPE_MESSAGE(WorkerInfoRequest, known_checksums)
};

// See FileListFetcher.
struct FileListRequest {
  Digest digest;  // Of a serialized SharedFileList.
  uint64_t offset = 0;
  FARPIPE_MESSAGE(FileListRequest, digest, offset)
};

struct FileListBlock {
  Digest digest;
  uint64_t offset = 0;
  Bytes bytes;
  FARPIPE_MESSAGE(FileListBlock, digest, offset, bytes)
};

// See WorkerRoster.
struct RosterEntry {
  WorkerName name;
  Stage stage;
  std::string site;
  std::string address;
  std::vector<Stage> hosted_stages;  // Not stored, because they change often.
  int64_t absence_ms = 0;            // At least; the time between two processes does not count.
  bool has_left = false;             // It has drained, or an operator has had it forgotten.
  bool is_second_hand = false;       // No process of this directory has met it.
  // With `has_left`: it may still have been draining when this worker began to drain, so its own
  // roster may say that this worker has left. It is not sent, and is stored beside the entries.
  bool has_left_concurrently = false;
  FARPIPE_MESSAGE(RosterEntry, name, stage, site, address, hosted_stages, absence_ms, has_left,
                  is_second_hand)
};

// Worker `name` has commits, but has lost its stored roster. See RosterLossTracker.
struct RosterLoss {
  WorkerName name;
  int64_t age_ms = 0;        // At least; the time between two processes does not count.
  bool is_repaired = false;  // A worker that knew it before the loss has sent its own roster.
  FARPIPE_MESSAGE(RosterLoss, name, age_ms, is_repaired)
};

// Asks a neighbour for the workers that it cannot reach.
struct RosterRequest {
  bool includes_restored = false;  // Also those that the neighbour's process has never seen.
  FARPIPE_MESSAGE(RosterRequest, includes_restored)
};

// What every worker passes on to every other.
struct RosterHistory {
  std::set<RetentionChange> retention_changes;
  std::vector<RosterLoss> losses;
  FARPIPE_MESSAGE(RosterHistory, retention_changes, losses)
};

struct RosterUpdate {
  std::vector<RosterEntry> entries;
  // Of `entries`. See Context::differing_rules. That of a forgotten worker is invalid.
  std::map<WorkerName, RetentionRule> rules;
  std::optional<RetentionRule> sender_rule;  // That of the other `entries`, if there are any.
  std::optional<RosterHistory> history;      // Unset if it would be empty.
  FARPIPE_MESSAGE(RosterUpdate, entries, rules, sender_rule, history)
};

// Describes a payload that the receiver returns at once. See NetworkProber.
struct NetworkProbe {
  uint64_t id = 0;
  bool is_echo = false;
  bool is_sender_fast = false;  // In an echo: one of its sender's own last probes was fast.
  FARPIPE_MESSAGE(NetworkProbe, id, is_echo, is_sender_fast)
};

// The first message on a session through which a new worker joins. It accepts a referral.
struct JoinRequest {
  std::string address;  // The sender's.
  FARPIPE_MESSAGE(JoinRequest, address)
};

// The sender ignores this session. The receiver closes it, and joins through `member`.
struct Referral {
  WorkerName member;
  std::string address;
  FARPIPE_MESSAGE(Referral, member, address)
};

}  // namespace farpipe
