#include "protocol/replica/validation_tasks.h"

#include <cstring>

#include "codec/errors.h"

namespace farpipe {
namespace {

SharedBytes AppendStatesDigest(const SharedBytes& message, Digest digest) {
  Bytes bytes(message.span().begin(), message.span().end());
  const ByteSpan suffix = AsBytes(std::span(&digest, 1));
  bytes.insert(bytes.end(), suffix.begin(), suffix.end());
  return SharedBytes(std::move(bytes));
}

// The inverse. Stage 0 has an empty input.
std::pair<SharedBytes, Digest> SplitStatesDigest(const SharedBytes& bytes) {
  if (bytes.empty()) return {};
  Digest digest;
  if (bytes.size() <= sizeof(digest)) {
    throw RefusalError("a validation message of {} bytes has no content", bytes.size());
  }
  std::memcpy(&digest, bytes.span().last(sizeof(digest)).data(), sizeof(digest));
  return {bytes.GetSlice(0, bytes.size() - sizeof(digest)), digest};
}

}  // namespace

void ValidationTasks::SetAssignment(const std::map<Microbatch, Route>& routes,
                                    const std::set<ObjectKey>& demand) {
  pending_.clear();
  for (const auto& [microbatch, route] : routes) {
    const ObjectKey output_key = GetKey(context_.GetOutputBoundary(), microbatch);
    if (context_.IsLastStage() ? !losses_.contains(microbatch)
                               : demand.contains(output_key) && !messages_.contains(output_key)) {
      pending_.emplace(microbatch, route);
    }
  }
}

void ValidationTasks::AddRequests(ObjectSources& requests) const {
  if (context_.IsFirstStage()) return;
  for (const auto& [microbatch, route] : pending_) {
    const ObjectKey key = GetKey(context_.GetInputBoundary(), microbatch);
    if (!messages_.contains(key)) AddRequest(requests, key, route.upstream);
  }
  // The source must not change while microbatches finish, or the transfer would start again.
  const auto last = std::find_if(pending_.rbegin(), pending_.rend(),
                                 [](const auto& entry) { return !entry.second.upstream.empty(); });
  if (last != pending_.rend()) codecs_.AddRequests(GetCodecStep(), last->second.upstream, requests);
}

SharedBytes ValidationTasks::FindObject(const ObjectKey& key) const {
  const SharedBytes* message = FindOrNull(messages_, key);
  return message != nullptr ? *message : SharedBytes();
}

std::optional<ComputeJob> ValidationTasks::CreateJob(const StatePtr& state) {
  const std::optional<CodecPtr> codec = codecs_.Find(GetCodecStep());
  const auto route = std::find_if(pending_.begin(), pending_.end(), [&](const auto& candidate) {
    return context_.IsFirstStage() ||
           messages_.contains(GetKey(context_.GetInputBoundary(), candidate.first));
  });
  if (!codec || route == pending_.end()) return std::nullopt;
  const ObjectKey input_key = GetKey(context_.GetInputBoundary(), route->first);
  const ObjectKey output_key = GetKey(context_.GetOutputBoundary(), route->first);
  const auto run = [this, engine = context_.engine, state, input_key, output_key, codec = *codec,
                    bytes = FindObject(input_key)](ThreadPool& pool) -> Completion {
    const auto [message, earlier_digest] = SplitStatesDigest(bytes);
    const StageInput input{codec, message};
    const ValidationResult result = engine->RunValidation(state, input_key.microbatch, input, pool);
    return [this, input_key, output_key, result, decoded = TraceInput(input),
            encoded = TraceMessage(result.message),
            digest = earlier_digest + GetStateInfo(*state).digest] {
      messages_.erase(input_key);
      if (context_.IsLastStage()) {
        losses_[input_key.microbatch] = {result.loss_sum, digest};
      } else {
        messages_[output_key] = AppendStatesDigest(result.message, digest);
      }
      RecordMessageEvent(context_.node, EventKind::kDecode, input_key, decoded);
      RecordMessageEvent(context_.node, EventKind::kEncode, output_key, encoded);
    };
  };
  const auto on_failure = [this, input_key](bool was_refused) {
    if (!was_refused) return;
    messages_.erase(input_key);
    context_.receiver.MarkRefused(input_key);
    codecs_.Discard(GetCodecStep());
  };
  return ComputeJob{{"validation", step_, route->first}, std::nullopt, run, on_failure, nullptr,
                    {step_, JobRank::kValidation}};
}

}  // namespace farpipe
