#pragma once

// Everything that workers say to each other. Except for chunks and commit records, a message states
// the sender's whole current value and replaces the previous one, so loss only costs time.

#include <map>
#include <optional>
#include <set>
#include <string>
#include <variant>
#include <vector>

#include "base/fields.h"
#include "base/microbatch_set.h"
#include "protocol/host.h"
#include "protocol/status.h"
#include "stage/state_info.h"
#include "store/checkpoint_file.h"

#define FARPIPE_MESSAGE(Type, ...) \
  FARPIPE_FIELDS(__VA_ARGS__)      \
  bool operator==(const Type&) const = default;

namespace farpipe {

// Between neighbours.

// What every worker knows about each worker.
struct Presence {
  WorkerName name;
  uint64_t sequence = 0;
  uint64_t incarnation = 0;
  Stage stage;
  std::string site;
  std::string address;
  bool ready = false;  // It knows what its disk holds, or that the disk has failed.
  std::string disk_error;
  bool has_data = false;  // It could serve stage 0.
  FARPIPE_MESSAGE(Presence, name, sequence, incarnation, stage, site, address, ready, disk_error,
                  has_data)
};

// Flooded to everyone when it changes.
struct LinkStateRecord {
  Presence presence;
  std::vector<WorkerName> neighbors;  // The peers of its advertised sessions, sorted.
  FARPIPE_MESSAGE(LinkStateRecord, presence, neighbors)
};

struct PresenceUpdate {
  std::vector<LinkStateRecord> records;
  // `records` is part of all that the sender can reach, and it expects the same in return.
  bool is_snapshot = false;
  FARPIPE_MESSAGE(PresenceUpdate, records, is_snapshot)
};

// Asks for the reachable records that the sender lacks.
struct PresenceRequest {
  std::vector<uint64_t> known_checksums;  // Of the records that the sender has.
  FARPIPE_MESSAGE(PresenceRequest, known_checksums)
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

// The finding that uncommitted work may be wrong. Each new verdict starts a new epoch.
struct Verdict {
  WorkerName excluded;  // Empty if the culprit is unknown and the work is only repeated.
  Step step;            // The first step that is repeated, if no worker is excluded.
  FARPIPE_MESSAGE(Verdict, excluded, step)
  bool operator<(const Verdict& other) const { return GetFields() < other.GetFields(); }
};

// Lets a neighbour find out what it has missed.
struct Gossip {
  Digest membership_digest;
  Step commit_step;
  std::set<Verdict> verdicts;
  FARPIPE_MESSAGE(Gossip, membership_digest, commit_step, verdicts)
};

// Consecutive records, each durable on some worker.
struct CommitUpdate {
  std::vector<CommitRecord> records;
  FARPIPE_MESSAGE(CommitUpdate, records)
};

struct CommitRequest {
  Step first_step;
  FARPIPE_MESSAGE(CommitRequest, first_step)
};

struct Shutdown {
  std::string failure;  // Empty if a user stopped the run.
  FARPIPE_MESSAGE(Shutdown, failure)
};

// Object transfer.

enum class ObjectKind : uint8_t {
  kCodec,
  kSum,
  kGradient,
  kValidation,
  kActivation,
  kFeedback,
  kState
};

// Names a value of the run. Whoever computes it gets the same value. Keys sort by urgency.
struct ObjectKey {
  Step step;  // For feedback, the step whose update needs it.
  ObjectKind kind = ObjectKind::kCodec;
  Stage stage;  // The boundary, or the stage of a sum or state.
  Microbatch microbatch;
  MicrobatchSet microbatches;    // Of a sum.
  std::optional<Digest> digest;  // Of a state.
  FARPIPE_MESSAGE(ObjectKey, step, kind, stage, microbatch, microbatches, digest)
  bool operator<(const ObjectKey& other) const { return GetFields() < other.GetFields(); }
};

struct ObjectRequest {
  uint64_t id = 0;
  ObjectKey key;
  uint64_t offset = 0;
  bool recompute = false;  // The previous copy was refused.
  FARPIPE_MESSAGE(ObjectRequest, id, key, offset, recompute)
};

// All that the sender asks of one source, to be sent as soon as it exists.
struct Subscription {
  uint64_t sequence = 0;
  uint64_t generation = 0;  // A new generation restarts both chunk streams.
  Digest epoch;
  std::vector<ObjectRequest> requests;
  FARPIPE_MESSAGE(Subscription, sequence, generation, epoch, requests)
};

// Describes the frame's payload. Without a payload it probes for lost chunks.
struct Chunk {
  uint64_t generation = 0;
  bool background = false;  // Selects the stream.
  uint64_t position = 0;    // Payload bytes sent earlier in this stream.
  uint64_t request_id = 0;
  uint64_t offset = 0;
  uint64_t object_size = 0;
  // Changes when the sender has forgotten the subscriber, and so counts positions from 0 again.
  uint64_t stream_id = 0;
  bool uses_credit = false;  // It occupies a link's window, and so is acknowledged at once.
  FARPIPE_MESSAGE(Chunk, generation, background, position, request_id, offset, object_size,
                  stream_id, uses_credit)
};

struct ChunkAck {
  uint64_t generation = 0;
  bool background = false;
  uint64_t position = 0;
  uint32_t receive_time_ms = 0;  // Only the difference between two has a meaning.
  FARPIPE_MESSAGE(ChunkAck, generation, background, position, receive_time_ms)
};

// The sender has background chunks in flight. As a control message it passes them, and so tells a
// congested link from a donor that sends nothing.
struct ChunkBacklog {
  uint64_t generation = 0;
  FARPIPE_MESSAGE(ChunkBacklog, generation)
};

// Between a worker and the arbiter of a link from its site to another.

// One of the two classes of chunks on the link to `site`.
struct LinkQueue {
  std::string site;
  bool background = false;
  FARPIPE_MESSAGE(LinkQueue, site, background)
  bool operator<(const LinkQueue& other) const { return GetFields() < other.GetFields(); }
};

struct PendingTransfer {
  int64_t deadline = 0;  // See ComputeDeadline.
  uint64_t size_bytes = 0;
  FARPIPE_MESSAGE(PendingTransfer, deadline, size_bytes)
};

// The delays of an acknowledged chunk.
struct DelaySample {
  uint32_t queueing_ms = 0;  // One way, above the least that was seen to the same worker.
  uint32_t round_trip_ms = 0;
  uint64_t size_bytes = 0;  // Of all credited chunks that the acknowledgement covers.
  FARPIPE_MESSAGE(DelaySample, queueing_ms, round_trip_ms, size_bytes)
};

struct LinkDemand {
  LinkQueue queue;
  uint64_t spent_bytes = 0;  // LinkGrant::total_bytes of the last grant that has arrived.
  uint64_t in_flight_bytes = 0;
  std::vector<PendingTransfer> pending;  // The most urgent ones, in order.
  std::optional<DelaySample> sample;
  FARPIPE_MESSAGE(LinkDemand, queue, spent_bytes, in_flight_bytes, pending, sample)
};

// Credit that is not spent on arrival is lost.
struct LinkGrant {
  LinkQueue queue;
  uint64_t total_bytes = 0;  // Cumulative, so that a later grant replaces a lost one.
  uint32_t window_bytes = 0;
  bool uses_gateways = false;  // The link is slow; see LinkCredit::ListGateways.
  FARPIPE_MESSAGE(LinkGrant, queue, total_bytes, window_bytes, uses_gateways)
};

// To a stage's leader.

struct HeldState {
  StateInfo info;
  bool computed = false;  // By this worker, rather than loaded.
  FARPIPE_MESSAGE(HeldState, info, computed)
};

// What a worker holds of the receiver's stage. Each checkpoint is a receipt.
struct Holdings {
  Stage stage;
  Digest epoch;
  Step commit_step;
  std::vector<CheckpointEntry> checkpoints;
  std::vector<HeldState> states;    // In memory, of consecutive steps.
  std::map<Step, uint64_t> totals;  // Complete update inputs, with the plan version that made them.
  std::vector<Digest> incoming_states;  // Those whose transfer to this worker is advancing.
  // It is a poor target for copies: it stores those of kMaxCopyStageCount nearer stages, or is
  // fetching its own state.
  bool is_overloaded = false;
  bool has_slow_copy = false;  // Its disk has held up a copy for runtime.disk_timeout_ms in all.
  // The last commit after which it was its stage's only reachable replica, in this epoch.
  std::optional<Step> solo_commit_step;
  FARPIPE_MESSAGE(Holdings, stage, epoch, commit_step, checkpoints, states, totals, incoming_states,
                  is_overloaded, has_slow_copy, solo_commit_step)
};

struct TaskCosts {
  int64_t forward_us = 0;
  int64_t backward_us = 0;
  int64_t weight_gradient_us = 0;
  FARPIPE_MESSAGE(TaskCosts, forward_us, backward_us, weight_gradient_us)
  int64_t GetTotal() const { return forward_us + backward_us + weight_gradient_us; }
};

struct TaskResult {
  Digest inputs;
  Digest outputs;
  FARPIPE_MESSAGE(TaskResult, inputs, outputs)
};

struct StepProgress {
  MicrobatchSet assigned;
  MicrobatchSet forward_started;
  MicrobatchSet backward_started;
  MicrobatchSet summed;
  MicrobatchSet inputs;           // Whose activation from the previous stage it holds.
  MicrobatchSet gradients;        // Whose gradient from the next stage it holds.
  MicrobatchSet outputs;          // Whose activation for the next stage it holds or is computing.
  MicrobatchSet input_gradients;  // Whose gradient for the previous stage it holds.
  std::optional<Microbatch> sample;          // The microbatch that it offers for audit.
  std::map<Microbatch, TaskResult> results;  // Of the sample and of the audits that it ran.
  std::map<Microbatch, int64_t> validation_losses;
  bool has_stopped = false;  // It knows that the stage has its total, and sums nothing more.
  FARPIPE_MESSAGE(StepProgress, assigned, forward_started, backward_started, summed, inputs,
                  gradients, outputs, input_gradients, sample, results, validation_losses,
                  has_stopped)
};

struct Progress {
  Digest epoch;
  TaskCosts costs;  // Zero until measured.
  std::map<Step, StepProgress> steps;
  Stage stage;
  FARPIPE_MESSAGE(Progress, epoch, costs, steps, stage)
};

struct Statistics {
  TrafficCounters sent_bytes;
  TaskCounts task_counts;
  FARPIPE_MESSAGE(Statistics, sent_bytes, task_counts)
};

// From a stage's leader.

// A microbatch and the replicas of the neighbouring stages that own it; empty while unknown.
struct Route {
  Microbatch microbatch;
  WorkerName upstream;
  WorkerName downstream;
  FARPIPE_MESSAGE(Route, microbatch, upstream, downstream)
};

struct SumSource {
  WorkerName worker;
  MicrobatchSet microbatches;
  FARPIPE_MESSAGE(SumSource, worker, microbatches)
};

// One node of the reduction tree. It merges its own sum with its children's and serves the result.
// With its peers' sums, or with one peer's sum of all microbatches, it has the total.
struct ReductionOrders {
  uint64_t plan_version = 0;
  MicrobatchSet own;
  std::vector<SumSource> children;
  std::vector<SumSource> peers;
  bool compact = false;  // Its sum crosses a link between sites.
  WorkerName feedback_source;
  FARPIPE_MESSAGE(ReductionOrders, plan_version, own, children, peers, compact, feedback_source)
};

struct TaskOrders {
  // Whether the routes' gradients are still to be summed. Otherwise the stage has its total, and
  // they only say which messages to recompute if a neighbouring stage asks.
  bool contribute = false;
  std::vector<Route> routes;
  MicrobatchSet subtract;  // Summed here and by their owner too.
  std::vector<Route> audits;
  std::vector<Route> validation_routes;
  WorkerName codec_source;
  FARPIPE_MESSAGE(TaskOrders, contribute, routes, subtract, audits, validation_routes, codec_source)
};

struct StateSource {
  StateInfo info;
  std::vector<WorkerName> donors;  // Nearest first.
  FARPIPE_MESSAGE(StateSource, info, donors)
};

// How far every stage has come; a worker deletes no checkpoint that is still needed by this.
struct RetentionLimits {
  Step common_step;    // The newest committed step whose state every stage holds.
  Step mirrored_step;  // The newest snapshot that is mirrored for every stage.
  FARPIPE_MESSAGE(RetentionLimits, common_step, mirrored_step)
};

struct Orders {
  Digest epoch;
  Step base_step;  // Work continues from this state: the last commit, or an older one in replay.
  std::optional<StateSource> load;  // A state to load or fetch. State 0 is computed.
  std::map<Step, TaskOrders> tasks;
  std::map<Step, ReductionOrders> reductions;
  Step oldest_needed_total;
  std::optional<CommitRecord> proposal;  // Complete; whoever makes it durable announces it.
  RetentionLimits retention;
  std::optional<Stage> move_to;  // The worker has no work left here, and serves this stage next.
  Stage stage;                   // Sender and receiver may both have moved since.
  FARPIPE_MESSAGE(Orders, epoch, base_step, load, tasks, reductions, oldest_needed_total, proposal,
                  retention, move_to, stage)
};

// Asks a worker of any stage to store states of the sender's stage.
struct CopyOrders {
  Stage stage;
  Digest epoch;
  std::vector<StateSource> states;
  FARPIPE_MESSAGE(CopyOrders, stage, epoch, states)
};

// Between leaders.

// How many microbatches of a step stay in each site through all stages; empty if none do.
using SiteShares = std::map<std::string, int>;
// The microbatches that have moved to each site since.
using LaneMoves = std::map<std::string, MicrobatchSet>;

struct SiteLanes {
  SiteShares shares;
  LaneMoves moves;
  FARPIPE_MESSAGE(SiteLanes, shares, moves)
};

// Which replica sends each microbatch's message to the neighbouring stage that receives this.
struct Placement {
  std::vector<WorkerName> members;
  std::vector<uint16_t> owners;  // For each microbatch, an index into `members`.
  FARPIPE_MESSAGE(Placement, members, owners)
};

// A stage's part of a commit: the state is audited and on enough disks.
struct StageReceipt {
  StateInfo info;
  std::optional<double> validation_loss;
  FARPIPE_MESSAGE(StageReceipt, info, validation_loss)
};

// The current replicas of one stage in one site.
struct SiteCapacity {
  int replica_count = 0;
  float microbatches_per_second = 0;
  FARPIPE_MESSAGE(SiteCapacity, replica_count, microbatches_per_second)
};
using Capacities = std::map<std::string, SiteCapacity>;

// A replica that its stage would give up first.
struct SpareReplica {
  WorkerName name;
  float microbatches_per_second = 0;
  FARPIPE_MESSAGE(SpareReplica, name, microbatches_per_second)
};
// The new stage of each worker that is to move.
using StageMoves = std::map<WorkerName, Stage>;

struct StageSummary {
  Stage stage;
  Digest epoch;
  Step commit_step;
  bool replaying = false;
  std::set<Step> available_steps;
  std::set<Step> mirrored_steps;
  std::map<Step, StageReceipt> receipts;
  std::map<Step, Placement> placements;  // Only for the neighbouring stages.
  Capacities capacities;
  std::map<Step, SiteLanes> lanes;           // Only from stage 0.
  std::vector<SpareReplica> spare_replicas;  // Only for stage 0.
  StageMoves moves;                          // Only from stage 0.
  FARPIPE_MESSAGE(StageSummary, stage, epoch, commit_step, replaying, available_steps,
                  mirrored_steps, receipts, placements, capacities, lanes, spare_replicas, moves)
};

// Status.

struct StatusRequest {
  Stage stage;
  FARPIPE_MESSAGE(StatusRequest, stage)
};

struct StatusReply {
  StageStatus stage;
  Step base_step;
  bool is_replaying = false;
  bool is_blocked = false;  // The stage waits for something other than computation.
  std::vector<WorkerStatus> workers;
  FARPIPE_MESSAGE(StatusReply, stage, base_step, is_replaying, is_blocked, workers)
};

// Any level-triggered message, compressed against the previous one of its type.
struct Delta {
  size_t type = 0;             // The index in Message.
  uint64_t base_checksum = 0;  // 0 if it needs no previous message.
  Bytes bytes;
  FARPIPE_MESSAGE(Delta, type, base_checksum, bytes)
};

// The sender lacks the base of a delta, and needs the whole message.
struct DeltaRefusal {
  size_t type = 0;
  FARPIPE_MESSAGE(DeltaRefusal, type)
};

// Packets that share a hop, compressed against the earlier bundles of the session.
struct Bundle {
  uint64_t position = 0;  // The size of those bundles before compression.
  Bytes bytes;
  FARPIPE_MESSAGE(Bundle, position, bytes)
};

using Message =
    std::variant<PresenceUpdate, Gossip, CommitUpdate, CommitRequest, Shutdown, Subscription, Chunk,
                 ChunkAck, Holdings, Progress, Statistics, Orders, CopyOrders, StageSummary,
                 StatusRequest, StatusReply, ChunkBacklog, PresenceRequest, Delta, DeltaRefusal,
                 LinkDemand, LinkGrant, JoinRequest, Referral, Bundle>;

template <typename... Types>
bool HoldsAnyOf(const Message& message) {
  return (std::holds_alternative<Types>(message) || ...);
}

// The header of a frame.
struct Packet {
  WorkerName source;
  uint64_t incarnation = 0;
  WorkerName destination;
  int hop_count = 0;
  Message message;
  std::vector<WorkerName> waypoints;  // To pass on the way, in order, as far as they are reachable.
  FARPIPE_FIELDS(source, incarnation, destination, hop_count, message, waypoints)
};

}  // namespace farpipe
