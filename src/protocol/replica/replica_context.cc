#include "protocol/replica/replica_context.h"

namespace farpipe {

std::optional<MessageTrace> TraceMessage(const SharedBytes& message) {
  if (message.empty()) return std::nullopt;
  return MessageTrace{ComputeDigest(message.span()), GetMessageCodecDigest(message.span())};
}

std::optional<MessageTrace> TraceInput(const StageInput& input) {
  if (input.message.empty()) return std::nullopt;
  return MessageTrace{ComputeDigest(input.message.span()), GetCodecDigest(*input.codec)};
}

void RecordMessageEvent(const Context& context, EventKind kind, const ObjectKey& key,
                        const std::optional<MessageTrace>& trace, std::string detail) {
  if (!trace) return;
  MessageKind message_kind = MessageKind::kActivation;
  if (key.kind == ObjectKind::kGradient) message_kind = MessageKind::kGradient;
  if (key.kind == ObjectKind::kValidation) message_kind = MessageKind::kValidation;
  context.RecordEvent({.kind = kind,
                       .stage = key.stage,
                       .step = key.step,
                       .microbatch = key.microbatch,
                       .message_kind = message_kind,
                       .digest = trace->digest,
                       .codec_digest = trace->codec_digest,
                       .detail = std::move(detail)});
}

void AddRequest(ObjectSources& requests, const ObjectKey& key, const WorkerName& source) {
  if (!source.empty()) requests.emplace(key, source);
}

}  // namespace farpipe
