#include "audit/history_auditor.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "store/event_json.h"

namespace farpipe {
namespace {

constexpr std::string_view kRefutationText =
    "the difference derives from an excluded worker's results that the commit did not use";

bool HasRequiredFields(const Event& event) {
  switch (event.kind) {
    case EventKind::kEncode:
    case EventKind::kDecode:
      return event.digest && event.codec_digest && event.microbatch && event.message_kind;
    case EventKind::kAdd:
      return event.digest && event.microbatch;
    case EventKind::kSave:
    case EventKind::kLoad:
    case EventKind::kDelete:
    case EventKind::kCommit:
    case EventKind::kUpdate:
      return event.digest.has_value();
    default:
      return true;
  }
}

// The forward and backward passes of a step share one version.
ResultUsage::TaskKey GetCodecTask(const ResultUsage::TaskKey& message_task) {
  const auto& [step, boundary, microbatch, kind] = message_task;
  return {step, boundary, std::nullopt,
          kind == MessageKind::kValidation ? MessageKind::kValidation : MessageKind::kActivation};
}

}  // namespace

void HistoryAuditor::AddGap(const std::string& worker) {
  log_ends_.erase(worker);
  if (lineage_) lineage_->AddGap(worker);
}

void HistoryAuditor::AddEvent(const std::string& worker, const Event& event) {
  if (!HasRequiredFields(event)) {
    return findings_.violations.Add("{} logged an incomplete \"{}\" event for step {}", worker,
                                    GetEventKindName(event.kind), event.step);
  }
  AddEpoch(worker, event);
  if (usage_) usage_->AddEvent(worker, event);
  if (lineage_) lineage_->AddEvent(worker, event);
  switch (event.kind) {
    case EventKind::kStart:
      log_ends_[worker] = event.step;
      if (!event.detail.empty()) SetName(worker, event.detail);
      break;
    case EventKind::kCommit:
      return AddCommit(worker, event);
    case EventKind::kUpdate:
      CheckParts(worker, event);
      [[fallthrough]];
    case EventKind::kSave:
    case EventKind::kLoad:
    case EventKind::kDelete:
      return AddStateEvent(worker, event);
    case EventKind::kEncode:
      AddContribution(worker, event);
      [[fallthrough]];
    case EventKind::kDecode:
      return AddMessage(worker, event);
    case EventKind::kAdd:
      AddContribution(worker, event);
      return AddResult({event.step, event.stage, event.microbatch, std::nullopt}, event.epoch,
                       {worker, *event.digest}, "the gradient of a microbatch");
    case EventKind::kRefuse:
      ++refusal_count_;
      break;
    case EventKind::kExclude:
      excluded_names_.insert(event.detail);
      break;
    case EventKind::kSubtract:
    case EventKind::kWarning:
      break;
  }
}

// Invalidations only accumulate, so a worker that leaves an epoch shows that it has ended. The
// start of a process precedes the loading of its invalidations, and says nothing.
void HistoryAuditor::AddEpoch(const std::string& worker, const Event& event) {
  if (event.epoch == Digest()) {
    current_epochs_.erase(worker);
    return;
  }
  const Digest previous = std::exchange(current_epochs_[worker], event.epoch);
  if (previous != event.epoch) ended_epochs_.insert(previous);
}

bool HistoryAuditor::IsRepeated(Step step, Digest epoch) const {
  const auto epochs = work_epochs_.find(step);
  return ended_epochs_.contains(epoch) && epochs != work_epochs_.end() &&
         epochs->second.size() > epochs->second.count(epoch);
}

bool HistoryAuditor::IsExcluded(const std::string& worker) const {
  const auto name = names_.find(worker);
  return name != names_.end() && excluded_names_.contains(name->second);
}

bool HistoryAuditor::LacksExcludedWorker() const {
  std::set<std::string> missing_names = excluded_names_;
  missing_names.erase("");  // Of an invalidation that excludes nobody.
  for (const auto& [worker, name] : names_) missing_names.erase(name);
  return !missing_names.empty();
}

void HistoryAuditor::AddContribution(const std::string& worker, const Event& event) {
  Step& first_step =
      first_contribution_steps_.try_emplace({worker, event.epoch}, event.step).first->second;
  first_step = std::min(first_step, event.step);
}

// A faulty worker's results enter the sums and messages of sound ones, which then differ too.
std::string HistoryAuditor::DescribeCause(Step step, Digest epoch) const {
  for (const auto& [origin, first_step] : first_contribution_steps_) {
    if (origin.epoch == epoch && first_step <= step && IsExcluded(origin.worker)) {
      return fmt::format("; {} had contributed since step {}, and was excluded later",
                         origin.worker, first_step);
    }
  }
  return "";
}

void HistoryAuditor::AddCheckpoint(const std::string& worker, const StateInfo& info) {
  AddStateEvent(
      worker,
      {.kind = EventKind::kSave, .stage = info.stage, .step = info.step, .digest = info.digest});
}

void HistoryAuditor::AddCommit(const std::string& worker, const Event& event) {
  const auto log_end = log_ends_.find(worker);
  if (log_end != log_ends_.end() && event.step != log_end->second + 1 &&
      (event.step <= log_end->second || event.detail != kAfterGapDetail)) {
    findings_.violations.Add("promise 1: {} committed step {} after step {}", worker, event.step,
                             log_end->second);
  }
  log_ends_[worker] = event.step;
  const Observation& first =
      commits_.try_emplace(event.step, Observation{worker, *event.digest}).first->second;
  if (first.digest != *event.digest) {
    findings_.violations.Add("promise 1: step {} was committed as {} by {}, and as {} by {}",
                             event.step, first.digest.ToHex(), first.worker, event.digest->ToHex(),
                             worker);
  }
}

void HistoryAuditor::AddStateEvent(const std::string& worker, const Event& event) {
  StateHistory& state = states_[{event.step, event.stage, *event.digest}];
  // A fork's logs lack the audit that discarded a state of its parent, but have its deletion.
  if (event.kind != EventKind::kDelete || event.step > fork_step_) {
    state.origins.insert({worker, event.epoch});
  }
  if (event.kind == EventKind::kUpdate) work_epochs_[event.step].insert(event.epoch);
  state.is_saved |= event.kind == EventKind::kSave;
  if (event.kind == EventKind::kUpdate) state.authors.insert(worker);
  const auto log_end = log_ends_.find(worker);
  if (event.kind == EventKind::kDelete && log_end != log_ends_.end() &&
      log_end->second <= event.step) {
    state.early_deleter = worker;
  }
}

void HistoryAuditor::AddMessage(const std::string& worker, const Event& event) {
  const TaskKey task{event.step, event.stage, event.microbatch, event.message_kind};
  MessageHistory& message =
      messages_.try_emplace(*event.digest, MessageHistory{worker, task, *event.codec_digest})
          .first->second;
  (event.kind == EventKind::kEncode ? message.is_encoded : message.is_decoded) = true;
  if (message.codec_digest != *event.codec_digest) {
    findings_.violations.Add(
        "promise 2: for message {} (step {}, boundary {}), {} used codec {} and {} used codec {}",
        event.digest->ToHex(), event.step, event.stage, message.worker,
        message.codec_digest.ToHex(), worker, event.codec_digest->ToHex());
  }
  if (message.task != task) {
    findings_.violations.Add("promise 2: {} and {} used message {} for different tasks",
                             message.worker, worker, event.digest->ToHex());
  }
  AddResult(task, event.epoch, {worker, *event.digest}, "a message");
  AddResult(GetCodecTask(task), event.epoch, {worker, *event.codec_digest}, "the codec version");
}

void HistoryAuditor::CheckParts(const std::string& worker, const Event& event) {
  MicrobatchSet covered;
  for (const MicrobatchSet& part : event.parts) {
    if (covered.Intersects(part)) {
      findings_.violations.Add("promise 3: {} counted a microbatch twice in step {} of stage {}",
                               worker, event.step, event.stage);
    }
    covered.InsertAll(part);
  }
  if (!microbatch_count_) microbatch_count_ = covered.size();
  if (covered.empty() || covered != MicrobatchSet::CreateFull(*microbatch_count_)) {
    findings_.violations.Add(
        "promise 3: {} computed step {} of stage {} from {} microbatches that are not the run's {}",
        worker, event.step, event.stage, covered.size(), *microbatch_count_);
  }
}

void HistoryAuditor::AddResult(const TaskKey& task, Digest epoch, const Observation& observation,
                               std::string_view description) {
  const Step step = std::get<Step>(task);
  work_epochs_[step].insert(epoch);
  const Observation& first = results_.try_emplace({task, epoch}, observation).first->second;
  if (first.digest == observation.digest) return;
  const std::string text =
      fmt::format("{} and {} disagree on {} in step {} of stage {}", first.worker,
                  observation.worker, description, step, std::get<Stage>(task));
  if (usage_) {
    conflicts_.try_emplace({task, epoch}, text);
  } else {
    divergences_.try_emplace({step, epoch}, text);
  }
}

void HistoryAuditor::CheckStates(const std::vector<CommitRecord>& commits,
                                 AuditCoverage& coverage) {
  for (const auto& [key, state] : states_) {
    const auto& [step, stage, digest] = key;
    if (step < Step(1) || step > Step(std::ssize(commits))) continue;
    const std::vector<Digest>& committed_digests = commits[step.value() - 1].state_digests;
    if (static_cast<size_t>(stage.value()) < committed_digests.size() &&
        committed_digests[stage.value()] == digest) {
      coverage.saved_state_count += state.is_saved ? 1 : 0;
      coverage.updated_state_count += state.authors.empty() ? 0 : 1;
      if (state.early_deleter.empty()) continue;
      findings_.violations.Add(
          "promise 1: {} deleted the state of stage {} at step {} before a later commit",
          state.early_deleter, stage, step);
    } else if (!state.origins.empty()) {
      const std::string description =
          fmt::format("{} had a state of stage {} at step {} that is not the committed one",
                      state.authors.empty() ? state.origins.begin()->worker
                                            : fmt::format("{}", fmt::join(state.authors, " and ")),
                      stage, step);
      const auto is_void = [this, step = step](const Origin& origin) {
        return IsExcluded(origin.worker) || IsRepeated(step, origin.epoch);
      };
      if (std::any_of(state.origins.begin(), state.origins.end(), is_void)) {
        findings_.notes.Add("{}; an audit discarded it", description);
      } else if (lineage_ && lineage_->IsRefuted({step, stage, {}, {}}, digest)) {
        findings_.notes.Add("{}; {}", description, kRefutationText);
      } else {
        findings_.violations.Add("divergence: {}{}", description,
                                 DescribeCause(step, state.origins.begin()->epoch));
      }
    }
  }
}

void HistoryAuditor::ResolveConflicts() {
  std::set<std::pair<Step, Digest>> refuted_steps;  // By epoch. Each gets one note.
  std::map<TaskKey, Digest> used_digests;
  std::map<TaskKey, std::set<Digest>> codec_digests;
  for (const auto& [key, description] : conflicts_) {
    const auto& [task, epoch] = key;
    const Step step = std::get<Step>(task);
    if (!std::get<std::optional<Microbatch>>(task)) {
      codec_digests.try_emplace(task);
    } else if (lineage_->CountUnrefutedResults(task) <= 1) {
      if (!refuted_steps.emplace(step, epoch).second) continue;
      findings_.notes.Add("{}; {}{}", description, kRefutationText, DescribeCause(step, epoch));
    } else if (const auto dissent = usage_->FindUnusedDissenter(
                   task, epoch, std::bind_front(&HistoryAuditor::IsExcluded, this))) {
      used_digests[task] = dissent->used_digest;
      findings_.notes.Add(
          "{}, so one of them is faulty; no commit used the result of {}. To find out which one, "
          "compare the digest of that step with that of `farpipe train`",
          description, dissent->worker);
    } else {
      divergences_.try_emplace({step, epoch}, description);
    }
  }
  // A codec version reaches a commit only through its messages.
  for (const auto& [digest, message] : messages_) {
    const auto versions = codec_digests.find(GetCodecTask(message.task));
    const auto used = used_digests.find(message.task);
    if (versions != codec_digests.end() && !lineage_->IsRefuted(message.task, digest) &&
        (used == used_digests.end() || used->second == digest)) {
      versions->second.insert(message.codec_digest);
    }
  }
  for (const auto& [key, description] : conflicts_) {
    const auto& [task, epoch] = key;
    if (!codec_digests.contains(task)) continue;
    if (codec_digests.at(task).size() == 1) {
      findings_.notes.Add("{}; the commit used the messages of only one version", description);
    } else {
      divergences_.try_emplace({std::get<Step>(task), epoch}, description);
    }
  }
}

void HistoryAuditor::CheckDivergences(Step last_step) {
  ResolveConflicts();
  for (const auto& [key, description] : divergences_) {
    const auto& [step, epoch] = key;
    if (step > last_step || IsRepeated(step, epoch)) {
      findings_.notes.Add("{}; that work was discarded", description);
    } else {
      findings_.violations.Add(
          "divergence: {}, yet the step was committed{}. The logs cannot tell which result is "
          "right; compare the digest of that step with that of `farpipe train`",
          description, DescribeCause(step, epoch));
    }
  }
}

bool HistoryAuditor::DiscardCommitsAfter(Step last_step) {
  return std::erase_if(commits_, [&](const auto& entry) { return entry.first > last_step; }) > 0;
}

AuditCoverage HistoryAuditor::Finish(const std::vector<CommitRecord>& commits) {
  const Step last_step(std::ssize(commits));
  for (const auto& [step, commit] : commits_) {
    if (step < Step(1) || step > last_step) {
      findings_.violations.Add(
          "promise 1: {} committed step {}, but the commit logs end at step {}", commit.worker,
          step, last_step);
    } else if (commit.digest != ComputeCommitDigest(commits[step.value() - 1])) {
      findings_.violations.Add("promise 1: {} logged another commit of step {} than the commit log",
                               commit.worker, step);
    }
  }
  AuditCoverage coverage{.refusal_count = refusal_count_};
  if (lineage_) {
    lineage_->Evaluate(commits,
                       {std::bind_front(&HistoryAuditor::IsExcluded, this), LacksExcludedWorker()});
  }
  CheckStates(commits, coverage);
  CheckDivergences(last_step);
  for (const auto& [digest, message] : messages_) {
    if (!message.is_decoded) continue;
    ++(message.is_encoded ? coverage.matched_message_count : coverage.unmatched_message_count);
  }
  return coverage;
}

}  // namespace farpipe
