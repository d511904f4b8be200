#pragma once

#include <map>
#include <optional>

#include "protocol/replica/job_runner.h"
#include "protocol/replica/replica_context.h"

namespace farpipe {

// The previous stage's codec versions, by the step whose messages they decode.
class CodecCache {
 public:
  explicit CodecCache(ReplicaContext& context) : context_(context) {}

  void AddRequests(Step step, const WorkerName& source, ObjectSources& requests) const;
  void OnObject(const ReceivedObject& object) { versions_[object.key.step] = {object.bytes}; }
  // Forgets the version after a refusal, so that it is fetched again.
  void Discard(Step step);
  void DropThrough(Step step) { versions_.erase(versions_.begin(), versions_.upper_bound(step)); }

  // Returns nothing until the version is decoded. Stage 0 has no input, and gets a null pointer.
  std::optional<CodecPtr> Find(Step step) const;
  SharedBytes FindBytes(Step step) const;
  std::optional<ComputeJob> CreateJob();

 private:
  struct Version {
    SharedBytes bytes;
    CodecPtr codec;
  };

  ObjectKey GetKey(Step step) const {
    return {step, ObjectKind::kCodec, context_.GetInputBoundary()};
  }

  ReplicaContext& context_;
  std::map<Step, Version> versions_;
};

}  // namespace farpipe
