#include "simulation/safety_checker.h"

#include "base/serialize.h"
#include "protocol/context.h"
#include "simulation/process.h"
#include "store/run_directory.h"
#include "store/store_reader.h"
#include "store/stored_record.h"

namespace farpipe::simulation {
namespace {

// Two hops over the slowest link, with the largest jitter.
constexpr Duration kMaxReportDelay = 300ms;

// A replay, or a move to another stage, makes a replica drop its newer states.
bool HasStateInMemory(const Machine& machine, Stage stage, Step min_step) {
  const Node& node = machine.process->GetNode();
  const StateInfo* newest = node.FindNewestStateInfo(stage);
  return node.GetHostedStages().contains(stage) && newest != nullptr && newest->stage == stage &&
         newest->step >= min_step;
}

}  // namespace

SafetyChecker::SafetyChecker(const World& world, const Oracle& oracle, const RunHistory& history,
                             const ExemptionChecker& exemptions,
                             SettledPeerLister list_settled_peers)
    : world_(world),
      oracle_(oracle),
      history_(history.empty() ? RunHistory{{.run_id = oracle.run_id}} : history),
      retention_(CreateRetentionPolicy(world.scenario.config.runtime, *oracle.definition)),
      exemptions_(exemptions),
      list_settled_peers_(std::move(list_settled_peers)),
      auditor_(findings_, oracle.definition->training.microbatches) {}

void SafetyChecker::InheritCommits(const SafetyChecker& parent, Step step) {
  commit_times_.assign(parent.commit_times_.begin(), parent.commit_times_.begin() + step.value());
  auditor_.SetForkStep(step);
  damaged_record_steps_ = {parent.damaged_record_steps_.begin(),
                           parent.damaged_record_steps_.upper_bound(step)};
}

void SafetyChecker::OnEvent(Machine& machine, const Event& event) {
  ++event_counts_[event.kind];
  if (event.kind == EventKind::kAdd) ++add_counts_[{event.stage, event.step}];
  auditor_.AddEvent(machine.worker.name, event);
  const bool is_result = event.kind == EventKind::kAdd || event.kind == EventKind::kEncode ||
                         event.kind == EventKind::kUpdate;
  if (is_result && world_.scenario.IsFaulty(machine.worker.name)) {
    faulty_steps_.insert({event.step, event.step + 1, event.step + 2});
  }
  if (event.kind == EventKind::kExclude && world_.scenario.IsFaulty(machine.worker.name)) {
    discarded_steps_.merge(std::exchange(faulty_steps_, {}));
  }
  CheckFindings();
  if (event.kind == EventKind::kStart) {
    for (auto& entry : update_times_) entry.second.erase(&machine);
  }
  if (event.kind == EventKind::kUpdate) {
    update_times_[event.digest.value()].emplace(&machine, world_.queue.GetTime());
    first_update_times_.emplace(event.digest.value(), world_.queue.GetTime());
  }
  if (event.kind == EventKind::kCommit && event.step > GetLogEnd(machine)) {
    throw Violation("{} announced the commit of step {}, but its durable log ends at step {}",
                    machine.worker.name, event.step, GetLogEnd(machine));
  }
  if (event.kind == EventKind::kSave && !holders_[event.digest.value()].contains(&machine)) {
    throw Violation("{} issued a receipt for step {} of stage {}, which is not durable on its disk",
                    machine.worker.name, event.step, event.stage);
  }
  if (event.kind == EventKind::kWarning && event.detail.starts_with("closing the session") &&
      !world_.scenario.has_malformed_frames) {
    throw Violation("{} refused a frame of a correct worker: {}", machine.worker.name,
                    event.detail);
  }
  if (event.kind == EventKind::kExclude && !event.detail.empty() &&
      !world_.scenario.IsFaulty(event.detail)) {
    throw Violation("{} excluded {}, which computes correctly", machine.worker.name, event.detail);
  }
}

// A log may lack only records that a fault has damaged: in that log, or in a peer's before this
// one had them.
Step SafetyChecker::ReadDurableLog(const Machine& machine, DurableContents& contents) const {
  constexpr int64_t kStepsPerSegment = CommitLog::kStepsPerSegment;
  const auto may_be_missing = [&](Step step) {
    return contents.missing_steps.contains(step) ||
           (step > contents.log_end && damaged_record_steps_.contains(step));
  };
  const std::string directory =
      GetRunDirectory(kStateDirectory, GetCurrentRunIndex(history_), history_.back().run_id);
  Step log_end((contents.log_end.value() - 1) / kStepsPerSegment * kStepsPerSegment);
  for (Step segment_end = log_end; log_end == segment_end || may_be_missing(segment_end);
       segment_end = segment_end + kStepsPerSegment) {
    const std::string path = fmt::format("{}/commits/{:012}.log", directory, segment_end + 1);
    const Bytes* content = machine.disk.FindDurableContent(path);
    if (content == nullptr) continue;
    for (ByteSpan input = *content; !input.empty();) {
      const ByteSpan record_input = input;
      try {
        const ByteSpan record = ConsumeStoredRecord(StoredRecordKind::kCommit, input, path);
        const Step step = Deserialize<CommitRecord>(record, path).step;
        while (++log_end < step && may_be_missing(log_end)) contents.missing_steps.insert(log_end);
        if (log_end < step) {
          throw Violation("the commit log of {} lacks step {}", machine.worker.name, log_end);
        }
        contents.missing_steps.erase(log_end);
        if (AsText(record) == AsText(Serialize(oracle_.GetCommit(log_end)))) continue;
        throw Violation("{} committed step {} with another record than the single-process trainer",
                        machine.worker.name, log_end);
      } catch (const DamageError&) {
        if (!may_be_missing(log_end + 1)) return log_end;
        input = FindStoredRecord(StoredRecordKind::kCommit, record_input.subspan(1));
      }
    }
  }
  return log_end;
}

void SafetyChecker::AddDurableCheckpoints(Machine& machine, DurableContents& contents) {
  for (const auto& path :
       StoreReader(machine.disk, kStateDirectory, history_).ListCheckpointPaths()) {
    if (contents.checkpoints.contains(path) || !machine.disk.IsDurable(path)) continue;
    try {
      const StateInfo info = ReadCheckpointFile(machine.disk, path).entry.info;
      contents.checkpoints[path] = info;
      holders_[info.digest].insert(&machine);
      first_save_times_.emplace(info.digest, world_.queue.GetTime());
    } catch (const DamageError&) {
      continue;
    }
  }
}

bool SafetyChecker::IsCommittedState(const StateInfo& info) const {
  return info.step >= Step(1) &&
         oracle_.GetCommit(info.step).state_digests.at(info.stage.value()) == info.digest;
}

void SafetyChecker::OnDiskChanged(Machine& machine) {
  DurableContents& contents = disks_[machine.worker.name];
  const Step log_end = ReadDurableLog(machine, contents);
  if (log_end < contents.log_end) {
    throw Violation("the commit log of {} went back from step {} to step {}", machine.worker.name,
                    contents.log_end, log_end);
  }
  contents.log_end = log_end;
  highest_log_ends_[&machine] = std::max(highest_log_ends_[&machine], log_end);
  std::erase_if(contents.checkpoints, [&](const auto& entry) {
    const auto& [path, info] = entry;
    if (machine.disk.FindDurableContent(path) != nullptr) return false;
    if (!IsCommittedState(info) || log_end >= FindCheckpointStep(info.step + 1)) return true;
    throw Violation("{} deleted step {} of stage {} while its durable log ends at step {}",
                    machine.worker.name, info.step, info.stage, log_end);
  });
  AddDurableCheckpoints(machine, contents);
  while (GetCommitStep() < log_end) {
    CheckCopies(machine, FindCommittingStep(log_end));
    commit_times_.push_back(world_.queue.GetTime());
  }
}

// A fork takes its log from the directory of an earlier run.
void SafetyChecker::RecordLogDamage(Machine& machine) {
  // Without commit_copies/, which would hide the damage of the files that ReadDurableLog reads.
  FakeFileSystem::Image image = machine.disk.GetImage();
  std::erase_if(image,
                [](const auto& file) { return file.first.find("/commits/") == std::string::npos; });
  FakeFileSystem log_files;
  log_files.RestoreImage(image);
  std::set<std::filesystem::path> directories;
  for (const auto& [path, content] : image) {
    if (path.ends_with(".log")) directories.insert(std::filesystem::path(path).parent_path());
  }
  for (const std::filesystem::path& directory : directories) {
    const CommitLog log(log_files, directory);
    const Step last_step = log.ReadLast().value_or(CommitRecord()).step;
    for (Step step(1); step < last_step; ++step) {
      step = step + std::ssize(log.Read(step, SIZE_MAX));
      if (step < last_step) damaged_record_steps_.insert(step);
    }
  }
}

// A power loss can revert the removal of commits/pending. A start then restores the last records
// that the truncation has removed, and leaves a gap before them.
void SafetyChecker::RecordLogTruncation(Machine& machine, const std::filesystem::path& path) {
  const DurableContents* earlier_contents = FindOrNull(disks_, machine.worker.name);
  if (earlier_contents == nullptr) return;
  const Step segment_start(std::stoll(path.stem()));
  const Step last_step =
      std::min(earlier_contents->log_end, segment_start + CommitLog::kStepsPerSegment - 1);
  DurableContents contents;
  for (Step step = std::max(ReadDurableLog(machine, contents) + 1, segment_start);
       step <= last_step; ++step) {
    damaged_record_steps_.insert(step);
  }
}

void SafetyChecker::OnDiskReplaced(Machine& machine) {
  disks_.erase(machine.worker.name);
  auditor_.AddGap(machine.worker.name);
  OnDiskChanged(machine);
}

Step SafetyChecker::FindCheckpointStep(Step step) const {
  while (!retention_.IsCheckpointStep(step)) ++step;
  return step;
}

Step SafetyChecker::FindCommittingStep(Step log_end) const {
  const Step step = FindCheckpointStep(GetCommitStep() + 1);
  if (step <= log_end) return step;
  const Time* save_time =
      FindOrNull(first_save_times_, oracle_.GetCommit(log_end).state_digests.front());
  if (save_time == nullptr) return step;
  const auto find_update_time = [&](Step updated_step) {
    Time update_time{};
    if (updated_step < Step(1)) return update_time;
    for (const Digest digest : oracle_.GetCommit(updated_step).state_digests) {
      if (const Time* time = FindOrNull(first_update_times_, digest))
        update_time = std::max(update_time, *time);
    }
    return update_time;
  };
  // A leader orders the saves of that many steps after the agreed one, and an order is not revoked.
  const Time order_time = find_update_time(log_end - kMaxUncommittedSteps);
  return exemptions_.HasDrainEndedSince(order_time) ||
                 exemptions_.AllowsEarlyCommit(log_end, find_update_time(log_end), *save_time)
             ? log_end
             : step;
}

// A log lacks the interval that is being committed, and may lack two whose appends are pending. A
// state may be saved two steps before its predecessors are agreed.
std::set<const Machine*> SafetyChecker::ListResumableHolders(Step step, int stage) {
  std::set<const Machine*> holders = holders_[oracle_.GetCommit(step).state_digests[stage]];
  std::erase_if(holders, [&](const Machine* holder) {
    return step - highest_log_ends_[holder] > 3 * retention_.commit_every + 2;
  });
  return holders;
}

std::set<std::string> SafetyChecker::ListHolderSites(Step step, int stage) {
  std::set<std::string> sites;
  for (const Machine* holder : ListResumableHolders(step, stage)) {
    sites.insert(holder->worker.site);
  }
  return sites;
}

void SafetyChecker::OnFinished(const Machine& machine) {
  const Step final_step = oracle_.GetFinalStep();
  if (GetCommitStep() != final_step) {
    throw Violation("{} finished at step {}", machine.worker.name, GetCommitStep());
  }
  for (int stage = 0; stage < oracle_.definition->GetStageCount(); ++stage) {
    const std::set<std::string> sites = ListHolderSites(final_step, stage);
    for (const Machine* peer : list_settled_peers_(machine)) {
      if (sites.size() > 1 || sites.contains(peer->worker.site)) continue;
      throw Violation("{} finished with stage {} in one site, although {} could store it",
                      machine.worker.name, stage, peer->worker.name);
    }
  }
}

// Two disks if another worker can store a copy, and two sites if the stage has a current replica in
// a second site: one that computed the previous state in time for its leader to know.
void SafetyChecker::CheckCopies(const Machine& committer, Step step) {
  const std::vector<Machine*> peers = list_settled_peers_(committer);
  for (const Machine* peer : peers) exemptions_.CheckWithdrawal(*peer);
  for (int stage = 0; stage < oracle_.definition->GetStageCount(); ++stage) {
    const std::set<const Machine*> holders = ListResumableHolders(step, stage);
    if (holders.size() < std::clamp<size_t>(peers.size(), 1, 2)) {
      throw Violation("{} committed step {} with stage {} on {} disks, among {} settled workers",
                      committer.worker.name, step, stage, holders.size(), peers.size());
    }
    const std::set<std::string> holder_sites = ListHolderSites(step, stage);
    if (holder_sites.size() > 1 || step == Step(1)) continue;
    const Digest parent = oracle_.GetCommit(step - 1).state_digests[stage];
    const Time report_deadline =
        first_save_times_.at(oracle_.GetCommit(step).state_digests[stage]) - kMaxReportDelay;
    for (const Machine* peer : peers) {
      const auto update = update_times_[parent].find(peer);
      if (update != update_times_[parent].end() && update->second < report_deadline &&
          HasStateInMemory(*peer, Stage(stage), step - 1) &&
          update->second >= peer->process->GetHostingTime(Stage(stage)) &&
          !holder_sites.contains(peer->worker.site)) {
        throw Violation("{} committed step {} with stage {} in one site, although {} is current",
                        committer.worker.name, step, stage, peer->worker.name);
      }
    }
  }
}

void SafetyChecker::FinishAudit() {
  // The run may have ended before an audit found the faulty worker, if no commit depended on it.
  excused_steps_.merge(faulty_steps_);
  auditor_.Finish({oracle_.commits.begin(), oracle_.commits.begin() + GetCommitStep().value()});
  CheckFindings();
}

void SafetyChecker::ExcuseUncommittedResults() {
  excused_steps_.insert(faulty_steps_.upper_bound(GetCommitStep()), faulty_steps_.end());
  faulty_steps_.clear();
}

void SafetyChecker::ExcuseDiscardedStates(const WorkerName& worker) {
  for (const Step step : discarded_steps_) excused_states_.emplace(worker, step);
}

// `verify` is right to report results that a faulty worker caused and no audit discarded, because
// its death did. Only the oracle can tell that no commit used them.
bool SafetyChecker::IsCausedByFaultyWorker(const std::string& message) const {
  const std::string& faulty_worker = world_.scenario.faulty_worker;
  if (faulty_worker.empty() || !message.starts_with("divergence")) return false;
  if (message.find(" " + faulty_worker + " ") != std::string::npos) return true;
  if (message.find(" " + faulty_worker + "-") != std::string::npos) return true;
  for (const auto& [worker, step] : excused_states_) {
    if (message.find(" " + worker + " ") != std::string::npos &&
        message.find(fmt::format(" step {} ", step)) != std::string::npos) {
      return true;
    }
  }
  return std::any_of(excused_steps_.begin(), excused_steps_.end(), [&](Step step) {
    return message.find(fmt::format(" step {} ", step)) != std::string::npos;
  });
}

void SafetyChecker::CheckFindings() const {
  const MessageList& violations = findings_.violations;
  for (const std::string& message : violations.messages) {
    if (!IsCausedByFaultyWorker(message)) throw Violation("{}", message);
  }
  if (violations.count > violations.messages.size()) {
    throw Violation("the audit found {} violations, but only {} messages are kept for checking",
                    violations.count, violations.messages.size());
  }
}

}  // namespace farpipe::simulation
