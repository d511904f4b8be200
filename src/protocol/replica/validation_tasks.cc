#include "protocol/replica/validation_tasks.h"

#include <cstring>

#include "base/serialize.h"
#include "codec/errors.h"

namespace farpipe {
namespace {

constexpr int kWindowSize = 64;
// A replica of the next stage and its auditor may be several windows apart.
constexpr size_t kMaxOutputCount = 1024;
constexpr size_t kOutputBudgetBytes = size_t{16} << 20;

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

ValidationTasks::Group& ValidationTasks::GetGroup(Microbatch group_index) {
  return groups_.try_emplace(group_index, Group{.next_index = group_index.value()}).first->second;
}

// The window spans groups, so that it occupies several replicas of the earlier stages.
void ValidationTasks::AddWindow(const Routes& routes) {
  const TrainingSettings& training = context_.node.GetTraining();
  MicrobatchSet assigned;
  for (const auto& entry : routes) assigned.InsertAll(entry.second);
  const std::vector<Microbatch> group_indices =
      assigned.ListMembersExcept(finished_groups_, kWindowSize);
  for (const Microbatch group_index : group_indices) {
    const Group& group = GetGroup(group_index);
    const int depth = kWindowSize / static_cast<int>(group_indices.size());
    const int end = std::min(group.next_index + depth * training.microbatches,
                             training.validation_microbatches);
    for (int index = group.next_index; index < end; index += training.microbatches) {
      if (!group.later_indices.contains(index))
        pending_.emplace(Microbatch(index), *FindRoute(routes, group_index));
    }
  }
}

void ValidationTasks::SetAssignment(const TaskAssignment& assignment,
                                    const std::set<ObjectKey>& demand) {
  const Routes& routes = assignment.validation_routes;
  pending_.clear();
  AddWindow(assignment.validation_audits);
  if (context_.IsLastStage()) return AddWindow(routes);
  const Stage boundary = context_.GetOutputBoundary();
  for (auto key = demand.lower_bound(GetKey(boundary, Microbatch(0)));
       key != demand.end() && *key == GetKey(boundary, key->microbatch); ++key) {
    const Route* route = FindRoute(routes, GetGroupIndex(key->microbatch));
    if (route != nullptr && !messages_.contains(*key) &&
        key->microbatch.value() < context_.node.GetTraining().validation_microbatches) {
      pending_.emplace(key->microbatch, *route);
    }
  }
}

void ValidationTasks::AddResult(Microbatch microbatch, const ValidationLoss& loss,
                                const TaskResult& result) {
  const TrainingSettings& training = context_.node.GetTraining();
  const Microbatch group_index = GetGroupIndex(microbatch);
  Group& group = GetGroup(group_index);
  if (microbatch.value() < group.next_index ||
      !group.later_indices.insert(microbatch.value()).second)
    return;
  group.loss = {static_cast<int64_t>(static_cast<uint64_t>(group.loss.loss_sum) +
                                     static_cast<uint64_t>(loss.loss_sum)),
                group.loss.states_digest + loss.states_digest};
  group.result = {group.result.inputs + result.inputs, group.result.outputs + result.outputs};
  started_groups_.Insert(group_index);
  while (group.later_indices.erase(group.next_index) > 0) group.next_index += training.microbatches;
  if (group.next_index < training.validation_microbatches) return;
  finished_groups_.Insert(group_index);
}

void ValidationTasks::AddToProgress(StepProgress& progress) const {
  progress.validation_started = started_groups_;
  for (const Microbatch group_index : finished_groups_.ListMembers()) {
    const Group& group = groups_.at(group_index);
    progress.validation_results[group_index] = group.result;
    if (context_.IsLastStage()) progress.validation_losses[group_index] = group.loss;
  }
}

// A transfer holds its own reference, and an output that is requested again is recomputed.
void ValidationTasks::AddOutput(const ObjectKey& key, SharedBytes message) {
  const size_t max_count =
      std::clamp<size_t>(kOutputBudgetBytes / message.size(), kWindowSize, kMaxOutputCount);
  messages_[key] = std::move(message);
  std::erase(output_keys_, key);
  output_keys_.push_back(key);
  if (output_keys_.size() <= max_count) return;
  messages_.erase(output_keys_.front());
  output_keys_.pop_front();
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
    const Digest state_digest = GetStateInfo(*state).digest;
    const ValidationLoss loss{result.loss_sum, earlier_digest + state_digest};
    const SharedBytes output = result.message.empty()
                                   ? SharedBytes()
                                   : AppendStatesDigest(result.message, loss.states_digest);
    const TaskResult digests{
        ComputeDigest(bytes.span()) + state_digest,
        output.empty() ? ComputeDigest(Serialize(loss)) : ComputeDigest(output.span())};
    return [this, input_key, output_key, loss, output, digests, decoded = TraceInput(input),
            encoded = TraceMessage(result.message)] {
      messages_.erase(input_key);
      AddResult(input_key.microbatch, loss, digests);
      if (!output.empty()) AddOutput(output_key, output);
      RecordMessageEvent(context_.node, EventKind::kDecode, input_key, decoded,
                         context_.IsLastStage() ? std::to_string(loss.loss_sum) : "");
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
