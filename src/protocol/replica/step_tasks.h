#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "protocol/replica/codec_cache.h"
#include "protocol/replica/job_runner.h"
#include "protocol/replica/replica_context.h"

namespace farpipe {

// Forward tasks precede backward tasks while fewer microbatches than this are between the two.
// `round_trip` is from the start of a forward task until its gradient arrives.
double ComputeInFlightTarget(Duration round_trip, const TaskCosts& costs);

// One replica's microbatches of one step. It keeps every message that it has received or produced
// until the step commits, and computes whatever its orders or its subscribers lack.
class StepTasks {
 public:
  StepTasks(ReplicaContext& context, CodecCache& codecs, Step step)
      : context_(context), codecs_(codecs), step_(step) {}

  // `demand` holds the objects that subscribers are waiting for.
  void SetOrders(const TaskOrders& orders, bool has_total, const std::set<ObjectKey>& demand);
  void AddRequests(ObjectSources& requests) const;
  void OnObject(const ReceivedObject& object);
  SharedBytes FindObject(const ObjectKey& key);
  // Forgets a message that a subscriber has refused, so that it is recomputed.
  void Discard(const ObjectKey& key);

  // Returns the most urgent task of a microbatch that has none running; the caller must start it.
  // `free_slot_count` more activations fit in the memory budget.
  std::optional<ComputeJob> CreateJob(const StatePtr& state, int free_slot_count,
                                      const TaskCosts& costs);
  // Includes those of running tasks.
  int CountStoredActivations() const;

  // Returns the sum if it holds exactly `microbatches`.
  std::optional<OwnSum> FindSum(const MicrobatchSet& microbatches) const;
  StepProgress GetProgress() const;

 private:
  // How far a microbatch must be taken.
  enum class Goal : uint8_t { kForward, kBackward, kAdd, kSubtract, kAudit };
  struct Duty {
    Route route;
    Goal goal;
  };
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
  };
  // From the most urgent. Within a rank, the lowest microbatch comes first.
  enum class Rank : uint8_t {
    kFeedsPipeline,  // A forward task, or a weight gradient that frees a slot for one.
    kBackward,
    kForward,
    kWeightGradient,
    kForwardOverBudget,
    kForwardUnstored,
    kAudit,
    kBlocked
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
  void AddSubtractions(const TaskOrders& orders);
  bool HasRunningTask() const;
  bool HasInput(const Work& work) const;
  bool HasGradient(const Work& work) const;
  bool NeedsMoreInFlight(const TaskCosts& costs) const;
  bool IsFilling() const;
  Rank GetRank(const Duty& duty, const Work& work, const RankInputs& inputs) const;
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
  bool has_stopped_ = false;
  std::vector<Duty> duties_;
  std::map<Microbatch, Work> work_;
  std::shared_ptr<GradientSum> sum_;
  MicrobatchSet summed_;
  Digest gradients_digest_;             // See SumProvenance.
  bool is_restart_pending_ = false;     // The sum is discarded once no task is running.
  std::optional<Duration> round_trip_;  // From a start_time to the arrival of the first gradient.
  std::optional<Microbatch> sample_;
  std::map<Microbatch, TaskResult> results_;
};

}  // namespace farpipe
