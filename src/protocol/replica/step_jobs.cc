// The three tasks of a microbatch, as jobs of StepTasks.

#include "protocol/replica/step_tasks.h"

namespace farpipe {

// Sets the microbatch's `running_task` from the start of `job` until it completes or fails.
ComputeJob StepTasks::MarkRunning(ComputeJob job) {
  Work& work = work_.at(job.label.microbatch);
  job.on_start = [this, &work, task = job.task, microbatch = job.label.microbatch] {
    work.running_task = task;
    if (!work.start_time) work.start_time = context_.node.now;
    active_.insert(microbatch);
  };
  job.run = [&work, run = std::move(job.run)](ThreadPool& pool) -> Completion {
    return [&work, completion = run(pool)] {
      work.running_task.reset();
      completion();
    };
  };
  job.on_failure = [&work, on_failure = std::move(job.on_failure)](bool was_refused) {
    work.running_task.reset();
    on_failure(was_refused);
  };
  return job;
}

ComputeJob StepTasks::CreateForwardJob(const StatePtr& state, const CodecPtr& codec,
                                       Microbatch microbatch, bool stores) {
  const ObjectKey input_key =
      GetKey(ObjectKind::kActivation, context_.GetInputBoundary(), microbatch);
  // A delayed task's weights are those of `state` or of its parent.
  const StateInfo& info = GetStateInfo(*state);
  const int delay = context_.node.options.definition->GetWeightDelay(context_.stage, microbatch);
  const bool uses_parent = info.step != step_ - 1 - delay;
  const Digest state_digest = uses_parent ? info.parent_digest : info.digest;
  const auto run =
      [this, engine = context_.engine, state, state_digest, input_key, microbatch, stores,
       was_refused = work_.at(microbatch).was_refused,
       input = StageInput{codec, work_.at(microbatch).input}](ThreadPool& pool) -> Completion {
    ForwardResult result = engine->RunForward(state, input_key.step, microbatch, input, pool);
    if (!stores) result.activations.reset();
    if (was_refused) {
      engine->VerifyActivationMessage(state, input_key.step, microbatch, result.message.span(),
                                      pool);
    }
    return [this, input_key, microbatch, result, state_digest,
            codec = was_refused ? input.codec : nullptr, decoded = TraceInput(input),
            encoded = TraceMessage(result.message)] {
      Work& work = work_.at(microbatch);
      work.output = result.message;
      work.activations = result.activations;
      work.input_codec = codec;
      work.backward_done = false;
      work.output_codec_digest = encoded ? encoded->codec_digest : Digest();
      // A correct worker may hold a wrong state, which it has computed from a faulty one's sum.
      work.inputs_digest = state_digest + (decoded ? decoded->digest : Digest());
      RecordMessageEvent(context_.node, EventKind::kDecode, input_key, decoded);
      RecordMessageEvent(context_.node, EventKind::kEncode,
                         GetKey(ObjectKind::kActivation, context_.GetOutputBoundary(), microbatch),
                         encoded);
    };
  };
  const auto on_failure = [this, input_key](bool was_refused) {
    if (!was_refused) return;
    GetMessage(input_key) = {};
    context_.receiver.MarkRefused(input_key);
    codecs_.Discard(step_);
  };
  return MarkRunning({{"forward", step_, microbatch}, TaskKind::kForward, run, on_failure});
}

ComputeJob StepTasks::CreateBackwardJob(Microbatch microbatch) {
  const Work& current = work_.at(microbatch);
  const ObjectKey input_key =
      GetKey(ObjectKind::kGradient, context_.GetOutputBoundary(), microbatch);
  const auto run = [this, engine = context_.engine, input_key, microbatch,
                    activations = current.activations, gradient = current.output_gradient,
                    input_codec = current.input_codec,
                    pinned_codec = current.output_codec_digest](ThreadPool& pool) -> Completion {
    const SharedBytes message = engine->RunBackward(*activations, gradient, pool);
    if (input_codec != nullptr) {
      engine->VerifyGradientMessage(input_codec, input_key.step, microbatch, message.span(), pool);
    }
    std::optional<MessageTrace> decoded = TraceMessage(gradient);
    if (decoded) decoded->codec_digest = pinned_codec;
    return [this, input_key, microbatch, message, decoded, encoded = TraceMessage(message)] {
      Work& work = work_.at(microbatch);
      work.input_gradient = message;
      work.backward_done = true;
      if (decoded) work.inputs_digest = work.inputs_digest + decoded->digest;
      RecordMessageEvent(context_.node, EventKind::kDecode, input_key, decoded);
      RecordMessageEvent(context_.node, EventKind::kEncode,
                         GetKey(ObjectKind::kGradient, context_.GetInputBoundary(), microbatch),
                         encoded);
    };
  };
  const auto on_failure = [this, input_key](bool was_refused) {
    if (was_refused) {
      GetMessage(input_key) = {};
      context_.receiver.MarkRefused(input_key);
    } else {
      work_.at(input_key.microbatch).activations.reset();
    }
  };
  return MarkRunning({{"backward", step_, microbatch}, TaskKind::kBackward, run, on_failure});
}

ComputeJob StepTasks::CreateWeightGradientJob(Microbatch microbatch, Goal goal) {
  if (goal == Goal::kAdd && sum_ == nullptr) sum_ = context_.engine->CreateSum(step_);
  const bool changes_sum = goal == Goal::kAdd || goal == Goal::kSubtract;
  const auto run = [this, engine = context_.engine, microbatch, goal,
                    activations = work_.at(microbatch).activations,
                    sum = changes_sum ? sum_ : nullptr](ThreadPool& pool) -> Completion {
    const Digest digest =
        engine->RunWeightGradient(*activations, sum.get(), goal == Goal::kSubtract ? -1 : 1, pool);
    return [this, microbatch, goal, digest] { OnWeightGradient(microbatch, goal, digest); };
  };
  const auto on_failure = [this, microbatch](bool) { work_.at(microbatch).activations.reset(); };
  return MarkRunning(
      {{"weight_gradient", step_, microbatch}, TaskKind::kWeightGradient, run, on_failure});
}

void StepTasks::OnWeightGradient(Microbatch microbatch, Goal goal, Digest digest) {
  work_.at(microbatch).activations.reset();
  if (goal == Goal::kAdd && !sample_) sample_ = microbatch;
  if (goal == Goal::kAudit || sample_ == microbatch) {
    results_.try_emplace(microbatch, TaskResult{work_.at(microbatch).inputs_digest, digest});
  }
  if (goal == Goal::kAdd) {
    summed_.Insert(microbatch);
    gradients_digest_ = gradients_digest_ + digest;
  } else if (goal == Goal::kSubtract) {
    summed_.Erase(microbatch);
    gradients_digest_ = gradients_digest_ - digest;
  } else {
    return;
  }
  context_.node.RecordEvent({.kind = goal == Goal::kAdd ? EventKind::kAdd : EventKind::kSubtract,
                             .stage = context_.stage,
                             .step = step_,
                             .microbatch = microbatch,
                             .digest = digest});
}

}  // namespace farpipe
