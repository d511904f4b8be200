#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <unordered_map>
#include <vector>

#include "protocol/replica/codec_cache.h"
#include "protocol/replica/job_runner.h"
#include "protocol/replica/replica_context.h"
#include "protocol/replica/window_size.h"

namespace farpipe {

// The time of the tasks that a replica has still to run in a step.
struct RemainingWork {
  int64_t own_us = 0;
  int64_t audit_us = 0;
};

// One replica's microbatches of one step. It keeps every message that it has received or produced
// until the step commits or memory is short, and computes whatever its assignments or its
// subscribers lack.
class StepTasks {
 public:
  StepTasks(ReplicaContext& context, CodecCache& codecs, Step step)
      : context_(context), codecs_(codecs), step_(step) {}

  // `demand` holds the objects that subscribers are waiting for. The messages of
  // `max_window_size` unfinished microbatches fit in memory.
  void SetAssignment(const TaskAssignment& assignment, bool has_total,
                     const std::set<ObjectKey>& demand, int max_window_size);
  void AddRequests(ObjectSources& requests) const;
  void OnObject(const ReceivedObject& object);
  SharedBytes FindObject(const ObjectKey& key);
  // Forgets a message that a subscriber has refused, so that it is recomputed.
  void Discard(const ObjectKey& key);

  // Returns the most urgent task of a microbatch that has none running.
  // `free_slot_count` more activations fit in the memory budget.
  // `state` has the weights of the microbatches below `computable_end`.
  std::optional<ComputeJob> CreateJob(const StatePtr& state, Microbatch computable_end,
                                      int free_slot_count, const TaskCosts& costs);
  // Returns the next task of a stored microbatch that waits for no other stage. Requires that no
  // task is running, as does EvictActivations.
  std::optional<ComputeJob> CreateFinishingJob();
  // Drops the last stored microbatch that waits for its gradient. Returns whether there was one.
  bool EvictActivations();
  // Drops the messages of the finished microbatches, except the newest `max_count` of them and
  // those of audits. Returns how many remain.
  int EvictMessages(int max_count);
  // Whether it has yet to allocate its GradientSum.
  bool LacksSum() const { return contributes_ && assigned_count_ > 0 && sum_ == nullptr; }
  // See NodeOptions::modeled_sizes. A running job's buffers are in its reservation.
  size_t ModelUsedBytes(const MemorySizes& sizes) const;
  // Includes those of running tasks.
  int CountStoredActivations() const { return static_cast<int>(active_.size()); }
  int GetAssignedCount() const { return assigned_count_; }
  // Whether the stage's commit of this step may depend on this replica.
  bool IsNeeded() const { return !assigned_.empty() || !items_.empty() || !results_.empty(); }
  RemainingWork EstimateRemainingWork(const TaskCosts& costs) const;

  // Returns the sum if it holds exactly `microbatches`.
  std::optional<OwnSum> FindSum(const MicrobatchSet& microbatches) const;
  StepProgress GetProgress() const;

 private:
  // How far a microbatch must be taken.
  enum class Goal : uint8_t { kForward, kBackward, kAdd, kSubtract, kAudit };
  struct Work {
    SharedBytes input;
    SharedBytes output;
    SharedBytes output_gradient;
    SharedBytes input_gradient;
    std::shared_ptr<Activations> activations;
    bool backward_done = false;  // On `activations`.
    std::optional<TaskKind> running_task;
    std::optional<Time> start_time;  // Of its first forward task.
    Digest output_codec_digest;
    Digest inputs_digest;
    // A receiver has refused one of its messages, so the tasks check what they encode.
    bool was_refused = false;
    CodecPtr input_codec;  // That of `activations`. Only set if `was_refused`.
  };
  struct WorkItem {
    Route route;
    Goal goal = Goal::kAdd;
    Work* work = nullptr;
  };
  struct MicrobatchHash {
    size_t operator()(Microbatch microbatch) const noexcept { return microbatch.value(); }
  };
  struct RankInputs {
    bool has_free_slot;
    bool is_filling;
    bool needs_more_in_flight;
  };

  ObjectKey GetKey(ObjectKind kind, Stage boundary, Microbatch microbatch) const {
    return {step_, kind, boundary, microbatch};
  }
  SharedBytes& GetMessage(const ObjectKey& key);
  std::vector<Microbatch> ListWindow() const;
  int CountUnfinished() const;
  // Moves those that `previous_items` has, which saves their allocation and lookup.
  void AddWindowItems(const Routes& routes, std::map<Microbatch, WorkItem>& previous_items);
  void AddDemandedItems(const TaskAssignment& assignment, const std::set<ObjectKey>& demand);
  void AddSubtractions(const TaskAssignment& assignment);
  bool HasRunningTask() const;
  // Whether its next task is the forward task.
  static bool NeedsForward(const WorkItem& item);
  bool HasInput(const Work& work) const;
  bool HasGradient(const Work& work) const;
  bool NeedsMoreInFlight(Microbatch computable_end, const TaskCosts& costs) const;
  bool IsFilling() const;
  JobRank GetRank(const WorkItem& item, const RankInputs& inputs) const;
  ComputeJob CreateTaskJob(Microbatch microbatch, JobRank rank, const StatePtr& state,
                           const CodecPtr& codec);
  ComputeJob MarkRunning(ComputeJob job);
  ComputeJob CreateForwardJob(const StatePtr& state, const CodecPtr& codec, Microbatch microbatch,
                              bool stores);
  ComputeJob CreateBackwardJob(Microbatch microbatch);
  ComputeJob CreateWeightGradientJob(Microbatch microbatch, Goal goal);
  void OnWeightGradient(Microbatch microbatch, Goal goal, Digest digest);

  ReplicaContext& context_;
  CodecCache& codecs_;
  Step step_;
  MicrobatchSet assigned_;
  int assigned_count_ = 0;
  bool contributes_ = false;
  int max_window_size_ = 0;
  std::deque<Microbatch> finished_;  // Those that have left `items_` with messages, oldest first.
  std::map<Microbatch, WorkItem> items_;  // Bounded, however many microbatches are assigned.
  std::set<Microbatch> active_;           // With stored activations or a running task.
  // Each round looks up every item and subscription, among all microbatches of the step.
  std::unordered_map<Microbatch, Work, MicrobatchHash> work_;
  std::shared_ptr<GradientSum> sum_;
  MicrobatchSet summed_;
  Digest gradients_digest_;             // See SumProvenance.
  bool is_restart_pending_ = false;     // The sum is discarded once no task is running.
  std::optional<Duration> round_trip_;  // From a start_time to the arrival of the first gradient.
  WindowSize window_size_;
  std::optional<Microbatch> sample_;
  std::map<Microbatch, TaskResult> results_;
};

}  // namespace farpipe
