#pragma once

#include <limits>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/failure.h"
#include "config/config.h"
#include "config/run_history.h"
#include "protocol/host.h"
#include "protocol/membership/roster_report.h"
#include "protocol/scale_thresholds.h"
#include "protocol/status.h"
#include "store/pins.h"

namespace farpipe {

struct ArchiveClaim;
struct MemorySizes;
class Dataset;
struct RetentionRule;
struct RelayedQuery;
class SharedFiles;
struct RunDefinition;

struct NodeOptions {
  WorkerName name;
  // The home stage, which the worker always hosts. Without one, the node keeps it at its first
  // stage.
  Stage stage;
  bool has_home_stage = true;
  // The node hosts no stage, stores no copy, deletes no checkpoint, and ends only after a stop
  // request. It still serves its checkpoints, and follows the commit log and the pins.
  bool is_paused = false;
  // The other workers may have finished the run since this one's last commit.
  bool may_have_missed_end = true;
  std::string site;
  std::string machine;            // Equal for the workers of one machine; empty if it has no other.
  std::vector<LinkConfig> links;  // Those whose rates are configured.
  // By stage: the size of a sum that loads `links`, if it does not follow from `definition`.
  std::vector<double> sum_sizes_bytes;
  std::vector<double> state_sizes_bytes;  // The same for a state.
  std::string address;                    // Where other workers can connect to this one.
  std::vector<std::string> join_addresses;
  bool was_referred = false;  // Its first session is with another joiner, as they are crowded.
  // Differs between a state directory and its copies, which must not dial the stored addresses.
  Digest directory_id;
  // Whether the store will report a RosterLoss. Peers store a name before that store is open.
  bool has_lost_roster = false;
  uint64_t incarnation = 0;  // Random; distinguishes this process from earlier ones of its name.
  std::shared_ptr<const RunDefinition> definition;
  RunHistory history;  // Empty unless the run is a fork.
  // ReplayState::run_index. `definition` and `dataset` are then those of that run.
  std::optional<int> replayed_run_index;
  std::shared_ptr<const Dataset> dataset;  // Required to host stage 0.
  Digest run_id;
  RuntimeSettings settings;
  // The most jobs of the replica that are submitted to the host and not yet complete.
  int max_concurrent_jobs = 1;
  int max_stage_count = std::numeric_limits<int>::max();  // That the memory and the disk can hold.
  // The stages for whose snapshots the disk has room, including the hosted ones.
  int max_stored_stage_count = std::numeric_limits<int>::max();
  std::shared_ptr<SharedFiles> shared_files;  // May be null.
  // Whether a client's lease forbids deleting the checkpoints of a step, in any run.
  std::function<bool(Step)> is_leased = [](Step /*step*/) { return false; };
  // Whether the host has uploads left, for which the node of a finished run keeps serving.
  std::function<bool()> is_archiving = [] { return false; };
  size_t memory_bytes = size_t{1} << 50;  // See MemoryBudget.
  // For the boundary messages of all hosted stages, beyond those of their smallest windows.
  size_t max_message_bytes = size_t{1} << 50;
  // For a simulation, by stage: the replicas' buffers count as used memory, with these sizes.
  std::shared_ptr<const std::vector<MemorySizes>> modeled_sizes;
  std::optional<int>
      modeled_token_count;  // For a simulation: of the microbatch that it stands for.
  ScaleThresholds thresholds;
  // The most bytes of a state that one disk job moves. The simulator lowers it to fit its states.
  size_t disk_block_bytes = size_t{32} << 20;

  // Returns null unless the link between the two sites is configured.
  const LinkConfig* FindLink(const std::string& first_site, const std::string& second_site) const;
  // The unit in which a state moves between the disk and the network.
  size_t GetTransferBlockBytes() const { return disk_block_bytes / 8; }
};

// Why a node has ended. The host flushes its sessions and exits.
struct NodeOutcome {
  enum class Kind : uint8_t { kFinished, kStopped, kFailed };
  Kind kind = Kind::kFinished;
  std::string message;
  FailureKind failure_kind = FailureKind::kOther;
  // With kFinished: releasing a site may lose a retained step, or nobody has checked the copies.
  bool is_unmirrored = false;
  size_t site_count = 0;      // With kFinished: those known to hold the final step.
  PinSet pins;                // With kFinished: all that the worker knows.
  std::set<Step> lost_steps;  // With kFinished: see MirrorCheck.
};

// One worker's whole protocol: a state machine with no I/O, threads or clock. The host delivers
// inputs and completions, then calls ProcessInputs. Not thread-safe.
class Node {
 public:
  // The node opens its store with its first disk job.
  Node(NodeOptions options, Host& host);
  ~Node();

  // A session is a two-way channel. Per peer, opened and closed alternate.
  void OnSessionOpened(const WorkerName& peer);
  void OnSessionClosed(const WorkerName& peer);
  void OnConnectFailed(const std::string& address, const std::string& reason);
  // A malformed frame closes the session.
  void OnFrame(const WorkerName& peer, const Frame& frame);

  // Acts on all inputs so far. Returns the time of the next call if no input comes first.
  Time ProcessInputs(Time now);

  // Ends the run on every reachable worker, once the steps computed so far are committed or cannot
  // be. A second call does not wait for that.
  void RequestStop();
  // Ends only this worker, with kStopped, within runtime.grace_period_ms. See Drainer.
  void RequestDrain();
  // Ends the alerts about an unreachable worker until it returns.
  void ForgetWorker(const WorkerName& name);
  // See Context::lacks_initial_weights.
  bool LacksInitialWeights() const;
  // Leaves RosterReport::is_advancing unset.
  RosterReport CreateRosterReport() const;
  // Whether this or a reachable worker was asked to stop, or the run has failed.
  bool IsStopping() const;
  // The neighbours that have announced their exit.
  const std::set<WorkerName>& GetStoppedPeers() const;
  // Best effort. Returns false if `destination` is unreachable.
  bool SendRelayedQuery(const WorkerName& destination, RelayedQuery message);
  // `handler` gets the source and the message, and must not call the node.
  void SetRelayedQueryHandler(std::function<void(const WorkerName&, const RelayedQuery&)> handler);
  // Stores and spreads `pins`. No deletion that begins after this call affects their steps.
  void AddPins(const PinSet& pins);
  // See RetentionPolicy::peer_rules.
  const std::set<RetentionRule>& GetPeerRules() const;
  // The snapshots, origins and pins of the current lineage that the cluster should have by now.
  std::set<Step> ListRetainedSteps() const;
  // Publishes the claim of this worker's directory.
  void SetArchiveClaim(const ArchiveClaim& claim);
  // Combines the claims of the other workers to the archive whose location has the digest
  // `archive_id`. A copy counts unless it owns that archive, also if it is no longer reachable.
  ArchiveClaim CombinePeerClaims(Digest archive_id) const;
  // Raises NodeOptions::max_stage_count, after disk space has been freed.
  void RaiseMaxStageCount(int count);
  // For a node that started without NodeOptions::dataset. `error` says why `dataset` is null.
  void SetDataset(std::shared_ptr<const Dataset> dataset, std::string error);
  // The index of the run that the workers must restart in, if it is not the one that they compute:
  // an earlier run if a fork's origin is lost, or a later one once that origin has been replayed.
  // Only the leader of stage 0 returns one.
  std::optional<int> FindRequiredRun() const;

  // The step from which `stage` is being replayed. Only that stage's leader returns one.
  std::optional<Step> FindReplayStep(Stage stage) const;
  // Makes the node use a checkpoint file that the host has added to its store.
  void AddCheckpointFile(const std::string& path);

  // The status of other stages is requested on demand, so it is complete from about one round trip
  // after the first call, and stays current while calls are at most 10 s apart.
  // Without `polls_leaders` it costs no traffic, and lacks the progress of stages and workers.
  RunStatus GetStatus(bool polls_leaders = true);
  const std::set<Stage>& GetHostedStages() const;
  const TrafficCounters& GetSentBytes() const;
  const std::map<Stage, StageCounters>& GetStageCounters() const;
  // Describes the newest state of `stage` in memory; null if there is none.
  const StateInfo* FindNewestStateInfo(Stage stage) const;
  Step GetCommittedStep() const;
  // The newest commit records that this node knows to be durable on some worker, in order.
  std::vector<CommitRecord> GetCommitsAfter(Step step) const;
  // The same for the steps on which the stages have agreed, but which are not committed yet.
  std::vector<CommitRecord> GetUncommittedAfter(Step step) const;
  std::optional<NodeOutcome> GetOutcome() const;

 private:
  struct Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace farpipe
