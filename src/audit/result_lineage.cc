#include "audit/result_lineage.h"

#include <algorithm>
#include <charconv>

#include "stage/fixed_point_loss.h"

namespace farpipe {
namespace {

using TaskKey = ResultLineage::TaskKey;

TaskKey GetStateTask(Step step, Stage stage) { return {step, stage, std::nullopt, std::nullopt}; }

bool IsStateTask(const TaskKey& task) { return !std::get<std::optional<Microbatch>>(task); }

// The loss of a validation microbatch is the last stage's output, and takes the place of a digest.
std::optional<Digest> ParseValidationLoss(const std::string& text) {
  int64_t loss_sum = 0;
  if (std::from_chars(text.data(), text.data() + text.size(), loss_sum).ec != std::errc()) {
    return std::nullopt;
  }
  return Digest{.low = static_cast<uint64_t>(loss_sum)};
}

}  // namespace

ResultLineage::Result& ResultLineage::GetResult(const TaskKey& task, Digest digest) {
  return results_[task].try_emplace(digest, Result{task, digest}).first->second;
}

std::vector<const ResultLineage::Result*> ResultLineage::ListInputs(const HeldResults& held,
                                                                    const TaskKey& task) {
  const auto find_result = [&](const TaskKey& key) {
    const auto found = held.find(key);
    return found == held.end() ? nullptr : found->second;
  };
  const auto& [step, index, microbatch, kind] = task;
  // A gradient message is named after the boundary before its stage.
  const Stage stage = kind == MessageKind::kGradient ? index + 1 : index;
  const bool is_validation = kind == MessageKind::kValidation;
  const Step state_step = is_validation ? step : step - 1;
  const Result* state = find_result(GetStateTask(state_step, stage));
  // A delayed microbatch may run from the state before.
  const bool is_delayed = state == nullptr && microbatch && !is_validation;
  if (is_delayed) state = find_result(GetStateTask(state_step - 1, stage));
  std::vector<const Result*> inputs;
  if (state != nullptr || state_step > Step(is_delayed ? 1 : 0)) inputs.push_back(state);
  if (!microbatch) return inputs;
  if (stage > Stage(0)) {
    const MessageKind input_kind = is_validation ? *kind : MessageKind::kActivation;
    inputs.push_back(find_result({step, stage - 1, microbatch, input_kind}));
  }
  if (kind.value_or(MessageKind::kGradient) != MessageKind::kGradient) return inputs;
  // The last stage has none.
  if (const Result* gradient = find_result({step, stage, microbatch, MessageKind::kGradient})) {
    inputs.push_back(gradient);
  }
  return inputs;
}

void ResultLineage::AddEvent(const std::string& worker, const Event& event) {
  HeldResults& held = held_results_[worker];
  const auto log_end = log_ends_.try_emplace(worker).first;
  const auto add_computation = [&](const TaskKey& task, Digest digest) -> Computation& {
    return GetResult(task, digest)
        .computations.emplace_back(
            Computation{&log_end->first, ListInputs(held, task), event.step <= log_end->second});
  };
  const TaskKey state_task = GetStateTask(event.step, event.stage);
  const TaskKey message_task{event.step, event.stage, event.microbatch, event.message_kind};
  switch (event.kind) {
    case EventKind::kStart:
      held.clear();
      [[fallthrough]];
    case EventKind::kCommit:
      log_end->second = event.step;
      break;
    case EventKind::kUpdate: {
      Computation& update = add_computation(state_task, *event.digest);
      update.gradients_digest = event.detail;
      for (const MicrobatchSet& part : event.parts) update.microbatch_count += part.size();
      [[fallthrough]];
    }
    case EventKind::kLoad:
      held[state_task] = &GetResult(state_task, *event.digest);
      break;
    case EventKind::kDecode:
      held[message_task] = &GetResult(message_task, *event.digest);
      if (const std::optional<Digest> loss = ParseValidationLoss(event.detail)) {
        add_computation({event.step, event.stage + 1, event.microbatch, MessageKind::kValidation},
                        *loss);
      }
      break;
    case EventKind::kEncode:
      add_computation(message_task, *event.digest);
      break;
    case EventKind::kAdd:
      add_computation({event.step, event.stage, event.microbatch, std::nullopt}, *event.digest);
      break;
    default:
      break;
  }
}

// Classifies the results of one step. Those of the earlier steps must have been refuted already.
class ResultLineage::StepEvaluation {
 public:
  // If `suspects_only_replays`, an excluded worker counts as sound until it has logged the commit.
  StepEvaluation(const ResultLineage& lineage, const std::vector<CommitRecord>& commits, Step step,
                 const Exclusions& exclusions, bool suspects_only_replays)
      : lineage_(lineage),
        commits_(commits),
        step_(step),
        exclusions_(exclusions),
        suspects_only_replays_(suspects_only_replays),
        are_states_sound_(AreStatesSound()),
        is_validation_sound_(are_states_sound_ && IsValidationSound()) {}

  bool IsRefuted(const Result& result) {
    const bool is_validation =
        std::get<std::optional<MessageKind>>(result.task) == MessageKind::kValidation;
    return (is_validation ? is_validation_sound_ : are_states_sound_) &&
           GetStatus(result) == Status::kTainted;
  }

  // Whether an excluded worker's replay got `result` from sound inputs, and a worker that was never
  // excluded got another one.
  bool IsWrongReplay(const Result& result) {
    const auto has_sound_computation = [&](const Result& candidate, bool is_excluded) {
      return std::ranges::any_of(candidate.computations, [&](const Computation& computation) {
        return exclusions_.is_excluded(*computation.worker) == is_excluded &&
               (computation.is_replay || !is_excluded) &&
               GetInputsStatus(candidate.task, computation) == Status::kSound;
      });
    };
    return GetStatus(result) == Status::kTainted && has_sound_computation(result, true) &&
           std::ranges::any_of(lineage_.results_.at(result.task), [&](const auto& entry) {
             return has_sound_computation(entry.second, false);
           });
  }

 private:
  enum class Status : uint8_t {
    kSound,    // No suspect was needed to compute it from the committed states.
    kUnknown,  // Events are missing.
    kTainted,  // Each computation of it involved a suspect.
  };
  // Of the results of consecutive microbatches.
  struct Sum {
    std::optional<Digest> sound_digest = Digest();  // If each has exactly one sound result.
    int microbatch_count = 0;
    bool has_tainted_result = false;
  };

  const CommitRecord& GetCommit(Step step) const { return commits_[step.value() - 1]; }

  Status GetInputStatus(const Result* input) {
    if (input == nullptr) return Status::kUnknown;
    const Step step = std::get<Step>(input->task);
    if (step == step_) return GetStatus(*input);
    if (step == Step(0) || std::ranges::count(GetCommit(step).state_digests, input->digest) > 0) {
      return Status::kSound;
    }
    return input->is_refuted ? Status::kTainted : Status::kUnknown;
  }

  const Sum& GetSum(Stage stage, std::optional<MessageKind> kind) {
    const auto [entry, is_new] = sums_.try_emplace({stage, kind});
    Sum& sum = entry->second;
    if (!is_new) return sum;
    for (;; ++sum.microbatch_count) {
      const auto task =
          lineage_.results_.find({step_, stage, Microbatch(sum.microbatch_count), kind});
      if (task == lineage_.results_.end()) return sum;
      int sound_count = 0;
      for (const auto& [digest, result] : task->second) {
        sum.has_tainted_result |= GetStatus(result) == Status::kTainted;
        if (GetStatus(result) != Status::kSound) continue;
        ++sound_count;
        if (sum.sound_digest) sum.sound_digest = *sum.sound_digest + digest;
      }
      if (sound_count != 1) sum.sound_digest.reset();
    }
  }

  Status GetGradientsStatus(Stage stage, const Computation& update) {
    const Sum& sum = GetSum(stage, std::nullopt);
    // The updates of earlier releases did not log which gradients they applied.
    if (update.gradients_digest.empty() || !sum.sound_digest ||
        sum.microbatch_count != update.microbatch_count) {
      return Status::kUnknown;
    }
    if (sum.sound_digest->ToHex() == update.gradients_digest) return Status::kSound;
    return sum.has_tainted_result || exclusions_.lacks_worker ? Status::kTainted : Status::kUnknown;
  }

  Status GetInputsStatus(const TaskKey& task, const Computation& computation) {
    Status status =
        IsStateTask(task) ? GetGradientsStatus(std::get<Stage>(task), computation) : Status::kSound;
    for (const Result* input : computation.inputs) status = std::max(status, GetInputStatus(input));
    return status;
  }

  Status GetStatus(const Result& result) {
    if (const auto known = statuses_.find(&result); known != statuses_.end()) return known->second;
    Status status = result.computations.empty() && !exclusions_.lacks_worker ? Status::kUnknown
                                                                             : Status::kTainted;
    for (const Computation& computation : result.computations) {
      const bool is_suspect = exclusions_.is_excluded(*computation.worker) &&
                              (computation.is_replay || !suspects_only_replays_);
      if (!is_suspect) status = std::min(status, GetInputsStatus(result.task, computation));
    }
    return statuses_[&result] = status;
  }

  bool AreStatesSound() {
    Stage stage(0);
    for (const Digest digest : GetCommit(step_).state_digests) {
      const Result* state = lineage_.FindResult(GetStateTask(step_, stage), digest);
      if (state == nullptr || GetStatus(*state) != Status::kSound) return false;
      ++stage;
    }
    return true;
  }

  bool IsValidationSound() {
    const CommitRecord& record = GetCommit(step_);
    const Stage last_stage(static_cast<int>(std::ssize(record.state_digests)) - 1);
    const Sum& losses = GetSum(last_stage, MessageKind::kValidation);
    return losses.sound_digest && losses.microbatch_count > 0 &&
           record.validation_loss == ComputeMeanLoss(static_cast<int64_t>(losses.sound_digest->low),
                                                     losses.microbatch_count);
  }

  const ResultLineage& lineage_;
  const std::vector<CommitRecord>& commits_;
  const Step step_;
  const Exclusions& exclusions_;
  const bool suspects_only_replays_;
  std::map<const Result*, Status> statuses_;
  std::map<std::pair<Stage, std::optional<MessageKind>>, Sum> sums_;
  const bool are_states_sound_;  // Those of the commit.
  const bool is_validation_sound_;
};

void ResultLineage::Evaluate(const std::vector<CommitRecord>& commits,
                             const Exclusions& exclusions) {
  std::map<Step, std::vector<Result*>> contested_results;
  for (auto& [task, results] : results_) {
    const Step step = std::get<Step>(task);
    if (results.size() < 2 || step < Step(1) || step > Step(std::ssize(commits))) continue;
    for (auto& [digest, result] : results) contested_results[step].push_back(&result);
  }
  // Without this, the replay may have been right, and the worker's part of the commit wrong.
  bool has_wrong_replay = false;
  for (const auto& [step, results] : contested_results) {
    StepEvaluation of_workers(*this, commits, step, exclusions, /*suspects_only_replays=*/false);
    StepEvaluation of_replays(*this, commits, step, exclusions, /*suspects_only_replays=*/true);
    for (const Result* result : results) has_wrong_replay |= of_replays.IsWrongReplay(*result);
    for (Result* result : results) {
      result->is_refuted =
          of_workers.IsRefuted(*result) || (has_wrong_replay && of_replays.IsRefuted(*result));
    }
  }
}

const ResultLineage::Result* ResultLineage::FindResult(const TaskKey& task, Digest digest) const {
  const auto results = results_.find(task);
  if (results == results_.end() || !results->second.contains(digest)) return nullptr;
  return &results->second.at(digest);
}

bool ResultLineage::IsRefuted(const TaskKey& task, Digest digest) const {
  const Result* result = FindResult(task, digest);
  return result != nullptr && result->is_refuted;
}

size_t ResultLineage::CountUnrefutedResults(const TaskKey& task) const {
  return std::ranges::count_if(results_.at(task),
                               [](const auto& entry) { return !entry.second.is_refuted; });
}

}  // namespace farpipe
