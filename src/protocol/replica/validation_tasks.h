#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "protocol/replica/codec_cache.h"
#include "protocol/replica/job_runner.h"
#include "protocol/replica/replica_context.h"

namespace farpipe {

// One replica's validation microbatches for the state after one step. The last stage needs their
// losses; every other stage computes what the next one asks for. Each message ends with
// ValidationLoss::states_digest of the stages so far.
class ValidationTasks {
 public:
  ValidationTasks(ReplicaContext& context, CodecCache& codecs, Step step)
      : context_(context), codecs_(codecs), step_(step) {}

  void SetAssignment(const std::map<Microbatch, Route>& routes, const std::set<ObjectKey>& demand);
  void AddRequests(ObjectSources& requests) const;
  void OnObject(const ReceivedObject& object) { messages_[object.key] = object.bytes; }
  SharedBytes FindObject(const ObjectKey& key) const;
  void Discard(const ObjectKey& key) { messages_.erase(key); }

  // `state` is the state after this step.
  std::optional<ComputeJob> CreateJob(const StatePtr& state);
  const std::map<Microbatch, ValidationLoss>& GetLosses() const { return losses_; }

 private:
  ObjectKey GetKey(Stage boundary, Microbatch microbatch) const {
    return {step_, ObjectKind::kValidation, boundary, microbatch};
  }
  Step GetCodecStep() const { return step_ + 1 + context_.node.GetTraining().update_delay; }

  ReplicaContext& context_;
  CodecCache& codecs_;
  Step step_;
  std::map<Microbatch, Route> pending_;
  std::map<ObjectKey, SharedBytes> messages_;
  std::map<Microbatch, ValidationLoss> losses_;
};

}  // namespace farpipe
