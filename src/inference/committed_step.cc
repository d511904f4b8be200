#include "inference/committed_step.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <mutex>
#include <numeric>
#include <set>
#include <utility>

#include "base/log_output.h"
#include "base/serialize.h"
#include "client/query_retry.h"
#include "client/retention_lease.h"
#include "client/run_locator.h"
#include "data/tokenizer_record.h"
#include "kernels/thread_pool.h"
#include "stage/stage_state.h"
#include "stage/state_sizes.h"
#include "store/run_directory.h"
#include "store/state_directories.h"
#include "store/step_selection.h"
#include "transport/query.h"

namespace farpipe {
namespace {

// The workers answer at different times, and a lease may lapse or begin during a deletion.
constexpr int kMaxAttemptCount = 5;
constexpr int kMaxConcurrentQueries = 64;

void PrintWarning(const CheckpointSource& source, const Error& error) {
  LogToStderr("farpipe: warning: {}: {}", source.name, error.what());
}

// The directory of one run has the inputs of its history. Those of `train` are beside its state.
std::filesystem::path FindInputOwner(const std::filesystem::path& directory) {
  const std::filesystem::path owner =
      weakly_canonical(FindOwnerDirectory(directory).value_or(directory));
  return FindTrainOutput(owner).value_or(owner);
}

// The sources that have timed out or were unreachable. They may have intact checkpoints.
// Thread-safe.
class SilentSources {
 public:
  explicit SilentSources(const std::vector<CheckpointSource>& sources) {
    for (const CheckpointSource& source : sources) {
      names_.insert(source.unreachable_sources.begin(), source.unreachable_sources.end());
    }
  }

  void RecordFailure(const CheckpointSource& source, const Error& error) {
    PrintWarning(source, error);
    const std::lock_guard lock(mutex_);
    if (dynamic_cast<const QueryTimeoutError*>(&error) != nullptr) names_.insert(source.name);
  }

  // Returns `description` if there are none, or else `reachable_description` and their names.
  std::string DescribeAbsence(const std::string& description,
                              const std::string& reachable_description) const {
    constexpr ptrdiff_t kMaxNameCount = 8;
    const std::lock_guard lock(mutex_);
    if (names_.empty()) return description;
    const auto end = std::next(names_.begin(), std::min(kMaxNameCount, std::ssize(names_)));
    return fmt::format("{}, and there is no answer from {}{}", reachable_description,
                       fmt::join(names_.begin(), end, ", "),
                       end != names_.end() ? " and others" : "");
  }

 private:
  mutable std::mutex mutex_;
  std::set<std::string> names_;
};

// What the sources hold together.
class Catalog {
 public:
  // `step` is the one that the user has named, which a rollback may have abandoned. A source whose
  // listing `has_timed_out` is not listed again, because the wait outlasts the steps that the
  // others list. A download that has timed out does not count: only its connection may have
  // stalled.
  Catalog(const std::vector<CheckpointSource>& sources, std::optional<Step> step,
          const std::string& run_selector, ThreadPool& pool, std::vector<uint8_t>& has_timed_out,
          std::shared_ptr<SilentSources> silent_sources)
      : silent_sources_(std::move(silent_sources)) {
    std::vector<CheckpointInventory> inventories(sources.size());
    pool.ParallelFor(sources.size(), [&](size_t index) {
      if (has_timed_out[index] != 0) return;
      try {
        inventories[index] = Deserialize<CheckpointInventory>(sources[index].send_query({}).span(),
                                                              "checkpoint inventory");
      } catch (const Error& error) {
        if (dynamic_cast<const QueryTimeoutError*>(&error) != nullptr) has_timed_out[index] = 1;
        silent_sources_->RecordFailure(sources[index], error);
      }
    });
    for (size_t index = 0; index < sources.size(); ++index) {
      AddInventory(sources[index], inventories[index]);
    }
    RebuildUnloggedCommits(inventories);
    const StepCatalog steps(std::move(inventories));
    run_index_ = steps.SelectRun(step, run_selector);
    if (run_index_ > 0) origin_step_ = steps.history()[run_index_].fork_step;
    commits_ = steps.ListCommits(run_index_);
  }

  int run_index() const { return run_index_; }

  // Throws Error if the sources have no commit record.
  Step GetNewestStep() const {
    if (commits_.empty()) {
      throw Error("{}",
                  silent_sources_->DescribeAbsence("found no checkpoint of a committed step",
                                                   "no reachable worker has a committed step"));
    }
    return std::max(commits_.rbegin()->first, origin_step_);
  }

  // Returns the newest commit from `first_step` to `last_step` whose every stage has a holder, or
  // null.
  const CommitRecord* FindCompleteCommit(Step first_step, Step last_step) const {
    const CommitRecord* newest = nullptr;
    for (const auto& [step, record] : commits_) {
      if (step >= first_step && step <= last_step && ListMissingStages(record).empty()) {
        newest = &record;
      }
    }
    return newest;
  }

  std::string DescribeIncompleteStep(Step step) const {
    std::vector<Step> complete_steps;
    for (const auto& [commit_step, record] : commits_) {
      if (ListMissingStages(record).empty()) complete_steps.push_back(commit_step);
    }
    const std::string reason = commits_.contains(step)
                                   ? DescribeMissingStages(ListMissingStages(commits_.at(step)))
                                   : "no checkpoint of it is retained";
    return fmt::format("{}; the steps available to --step are [{}]", reason,
                       fmt::join(complete_steps, ", "));
  }

  std::string DescribeMissingStages(const std::vector<size_t>& stages) const {
    return silent_sources_->DescribeAbsence(
        fmt::format("found no intact checkpoint of stage {}", fmt::join(stages, ", ")),
        fmt::format("no reachable worker has stage {}", fmt::join(stages, ", ")));
  }

  // Returns an empty result if no holder delivers the state.
  SharedBytes FetchState(Digest digest) const {
    const Copies& copies = copies_.at(digest);
    for (const CheckpointSource* holder : copies.holders) {
      try {
        SharedBytes bytes = holder->send_query({copies.info});
        if (ComputeDigest(bytes.span()) == digest) return bytes;
        throw Error("the state of stage {} has a wrong digest", copies.info.stage);
      } catch (const Error& error) {
        silent_sources_->RecordFailure(*holder, error);
      }
    }
    return {};
  }

  void RemoveState(Digest digest) { copies_.erase(digest); }

 private:
  struct Copies {
    StateInfo info;
    std::vector<const CheckpointSource*> holders;
  };

  void AddInventory(const CheckpointSource& source, const CheckpointInventory& inventory) {
    for (const StateInfo& info : inventory.states) {
      if (!copies_.empty() && copies_.begin()->second.info.run_id != info.run_id) {
        throw Error("{} and {} belong to different runs", copies_.begin()->second.holders[0]->name,
                    source.name);
      }
      copies_.try_emplace(info.digest, Copies{info}).first->second.holders.push_back(&source);
    }
  }

  std::vector<size_t> ListMissingStages(const CommitRecord& record) const {
    std::vector<size_t> stages;
    for (size_t stage = 0; stage < record.state_digests.size(); ++stage) {
      if (!copies_.contains(record.state_digests[stage])) stages.push_back(stage);
    }
    return stages;
  }

  std::shared_ptr<SilentSources> silent_sources_;
  int run_index_ = 0;  // Of the selected run.
  Step origin_step_;
  std::map<Step, CommitRecord> commits_;
  std::map<Digest, Copies> copies_;
};

// A small model's steps may be too short for one download after another.
bool IsLargeModel(ByteSpan state_bytes) {
  constexpr uint64_t kMaxSmallSizeBytes = 128 << 20;
  const std::vector<uint64_t> sizes = ListStateSizes(ReadStateDefinition(state_bytes));
  return std::accumulate(sizes.begin(), sizes.end(), uint64_t{0}) > kMaxSmallSizeBytes;
}

// `catalog` points into `sources`, which also hold the lease on a cluster's checkpoints.
CommittedStep DeferStates(const std::shared_ptr<const std::vector<CheckpointSource>>& sources,
                          const Catalog& catalog, const CommitRecord& record,
                          SharedBytes first_state) {
  CommittedStep step{.record = record,
                     .definition = ReadStateDefinition(first_state.span()),
                     .run_id = ParseStateInfo(first_state.span()).run_id};
  step.fetch_state = [sources, catalog, record,
                      cached =
                          std::make_shared<SharedBytes>(std::move(first_state))](size_t stage) {
    SharedBytes state = stage == 0 ? std::exchange(*cached, {}) : SharedBytes();
    if (state.empty()) state = catalog.FetchState(record.state_digests.at(stage));
    if (!state.empty()) return state;
    throw StateUnavailableError("cannot load step {}: {}; choose a snapshot with --step",
                                record.step, catalog.DescribeMissingStages({stage}));
  };
  return step;
}

}  // namespace

std::vector<CheckpointSource> ListDirectorySources(const std::filesystem::path& directory) {
  CheckDirectoryIsCompatible(directory);
  std::vector<std::filesystem::path> paths = ListStateDirectories(GetPosixFileSystem(), directory);
  // An output directory has no checkpoint, but may be the only one with the record of a fork.
  if (!paths.empty() && paths.front() != directory) paths.push_back(directory);
  std::vector<CheckpointSource> sources;
  for (const std::filesystem::path& candidate : paths) {
    const StoreReader reader(GetPosixFileSystem(), candidate);
    sources.push_back(
        {candidate,
         [reader](const CheckpointQuery& query) { return AnswerCheckpointQuery(reader, query); },
         [candidate] { return ReadInputRecord(FindInputOwner(candidate)); }});
  }
  if (sources.empty()) {
    throw Error(
        "{} is neither the output directory of a run nor a worker's state directory; an address "
        "needs --secret-file",
        directory.string());
  }
  return sources;
}

std::vector<CheckpointSource> ListWorkerSources(const std::string& target,
                                                const std::filesystem::path& secret_file) {
  const auto locator = std::make_shared<RunLocator>(target, secret_file);
  const std::vector<RunLocator::Contact> contacts = locator->FindContacts();
  const RunLocator::Routes found = locator->FindRoutes(contacts, /*includes_unreachable=*/false);
  for (const auto& [name, error] : found.errors)
    PrintWarning({"worker " + name}, Error("{}", error));
  const auto lease = std::make_shared<RetentionLease>(locator->client());
  std::vector<CheckpointSource> sources;
  for (const auto& entry : found.routes) {
    const WorkerRoute& route = entry.second;
    sources.push_back(
        {"worker " + route.name, std::bind_front(&RetentionLease::QueryCheckpoints, lease, route),
         [locator, route] {
           return RetryWhileUnreachable([&] { return locator->client().FetchInputs(route); });
         }});
  }
  for (const RunLocator::Contact& contact : contacts) {
    for (const WorkerStatus& worker : contact.status.run.workers) {
      if (found.routes.contains(worker.name)) continue;
      sources.front().unreachable_sources.insert("worker " + worker.name);
    }
  }
  return sources;
}

CommittedStep LoadCommittedStep(const std::vector<CheckpointSource>& given_sources,
                                std::optional<Step> step, const std::string& run_selector,
                                StateLoading loading) {
  const auto shared_sources = std::make_shared<const std::vector<CheckpointSource>>(given_sources);
  const std::vector<CheckpointSource>& sources = *shared_sources;
  // All stages are requested at once, so that a slow download does not outlast their retention.
  ThreadPool pool(kMaxConcurrentQueries);
  std::set<Digest> failed_states;
  std::vector<uint8_t> has_timed_out(sources.size());
  const auto silent_sources = std::make_shared<SilentSources>(sources);
  std::optional<Step> required_step = step;
  std::optional<Step> previous_newest_step;
  Step failed_step;
  int run_index = 0;  // The highest that an attempt has selected.
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    Catalog catalog(sources, step, run_selector, pool, has_timed_out, silent_sources);
    for (const Digest digest : failed_states) catalog.RemoveState(digest);
    if (!step && catalog.run_index() > run_index) {
      // A fork may have abandoned the steps of the earlier attempts.
      run_index = catalog.run_index();
      required_step = previous_newest_step = std::nullopt;
    }
    const Step newest_step = catalog.GetNewestStep();
    if (!required_step) required_step = newest_step;
    // A step that has outlasted a later one is a snapshot or a pin, and so outlasts the download.
    const CommitRecord* found = catalog.FindCompleteCommit(*required_step, failed_step - 1);
    if (found == nullptr)
      found = catalog.FindCompleteCommit(*required_step, step.value_or(newest_step));
    if (found == nullptr) {
      // In a running cluster, one source may have been listed before it stored the step that
      // another source's log names. A listing is final once the logs have stopped advancing.
      const bool has_advanced = std::exchange(previous_newest_step, newest_step) != newest_step;
      if (!step && has_advanced && attempt + 1 < kMaxAttemptCount) continue;
      throw Error("cannot load step {}{}: {}", *required_step,
                  step ? "" : ", the newest in the commit logs",
                  catalog.DescribeIncompleteStep(*required_step));
    }
    const CommitRecord& record = *found;
    std::vector<SharedBytes> states(record.state_digests.size());
    if (loading == StateLoading::kOnDemand) {
      states[0] = catalog.FetchState(record.state_digests[0]);
      if (states[0].empty()) {
        failed_states.insert(record.state_digests[0]);
        failed_step = record.step;
        continue;
      }
      if (IsLargeModel(states[0].span()))
        return DeferStates(shared_sources, catalog, record, std::move(states[0]));
    }
    pool.ParallelFor(states.size(), [&](size_t stage) {
      if (states[stage].empty()) states[stage] = catalog.FetchState(record.state_digests[stage]);
    });

    const size_t failure_count = failed_states.size();
    for (size_t stage = 0; stage < states.size(); ++stage) {
      if (states[stage].empty()) failed_states.insert(record.state_digests[stage]);
    }
    if (failed_states.size() > failure_count) {
      failed_step = record.step;
      continue;
    }
    const Digest run_id = ParseStateInfo(states.at(0).span()).run_id;
    return {record, states, ReadStateDefinition(states[0].span()), run_id};
  }
  throw Error(
      "{} committed steps were damaged or deleted before they could be read; choose a "
      "snapshot with --step",
      kMaxAttemptCount);
}

}  // namespace farpipe
