#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "protocol/replica/codec_cache.h"
#include "protocol/replica/job_runner.h"
#include "protocol/replica/replica_context.h"

namespace farpipe {

// One replica's validation microbatches for the state after one step. The last stage needs their
// losses; every other stage computes what the next one asks for, and the groups that it audits.
// Each message ends with ValidationLoss::states_digest of the stages so far.
//
// Microbatch i belongs to group i % training.microbatches. Groups are assigned and reported, and
// the last stage requests only a window of microbatches, so no round's work grows with their
// number.
class ValidationTasks {
 public:
  ValidationTasks(ReplicaContext& context, CodecCache& codecs, Step step)
      : context_(context), codecs_(codecs), step_(step) {}

  void SetAssignment(const TaskAssignment& assignment, const std::set<ObjectKey>& demand);
  void AddRequests(ObjectSources& requests) const;
  void OnObject(const ReceivedObject& object) { messages_[object.key] = object.bytes; }
  SharedBytes FindObject(const ObjectKey& key) const;
  void Discard(const ObjectKey& key) { messages_.erase(key); }

  // `state` is the state after this step.
  std::optional<ComputeJob> CreateJob(const StatePtr& state);
  void AddToProgress(StepProgress& progress) const;

 private:
  struct Group {
    ValidationLoss loss;
    TaskResult result;            // See StepProgress::validation_results.
    int next_index = 0;           // Of its first unfinished microbatch.
    std::set<int> later_indices;  // Of the finished ones after it.
  };

  void AddWindow(const Routes& routes);
  Microbatch GetGroupIndex(Microbatch microbatch) const {
    return Microbatch(microbatch.value() % context_.node.GetTraining().microbatches);
  }
  Group& GetGroup(Microbatch group_index);
  void AddResult(Microbatch microbatch, const ValidationLoss& loss, const TaskResult& result);
  void AddOutput(const ObjectKey& key, SharedBytes message);
  ObjectKey GetKey(Stage boundary, Microbatch microbatch) const {
    return {step_, ObjectKind::kValidation, boundary, microbatch};
  }
  Step GetCodecStep() const { return step_ + 1 + context_.node.GetTraining().GetMaxDelay(); }

  ReplicaContext& context_;
  CodecCache& codecs_;
  Step step_;
  std::map<Microbatch, Route> pending_;
  std::map<ObjectKey, SharedBytes> messages_;
  std::deque<ObjectKey> output_keys_;  // The oldest first.
  std::map<Microbatch, Group> groups_;
  MicrobatchSet started_groups_;
  MicrobatchSet finished_groups_;
};

}  // namespace farpipe
