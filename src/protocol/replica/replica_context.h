#pragma once

#include <memory>
#include <optional>

#include "protocol/context.h"
#include "protocol/transfer/object_receiver.h"
#include "stage/stage_engine.h"

namespace farpipe {

// What the state machines of one replica share.
struct ReplicaContext {
  Context& node;
  ObjectReceiver& receiver;
  std::shared_ptr<const StageEngine> engine;
  Stage stage;

  bool IsFirstStage() const { return stage == Stage(0); }
  bool IsLastStage() const { return stage + 1 == Stage(node.GetStageCount()); }
  Stage GetInputBoundary() const { return stage - 1; }
  Stage GetOutputBoundary() const { return stage; }
};

// The sum of the gradients that a replica has computed itself.
struct OwnSum {
  std::shared_ptr<const GradientSum> sum;
  SumProvenance provenance;
};

// A boundary message and the digests that the audit log records of it.
struct MessageTrace {
  Digest digest;
  Digest codec_digest;
};

// Returns nothing for the empty message at either end of the pipeline.
std::optional<MessageTrace> TraceMessage(const SharedBytes& message);
// Names the codec that decoded the message, rather than the one in its header.
std::optional<MessageTrace> TraceInput(const StageInput& input);
// Records the encoding or decoding of the message `key`, if there is one.
void RecordMessageEvent(const Context& context, EventKind kind, const ObjectKey& key,
                        const std::optional<MessageTrace>& trace, std::string detail = "");
// Requests `key` from `source`, if the source is known.
void AddRequest(ObjectSources& requests, const ObjectKey& key, const WorkerName& source);

}  // namespace farpipe
