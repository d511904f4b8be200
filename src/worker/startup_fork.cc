#include "worker/startup_fork.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "client/run_locator.h"
#include "data/tokenizer_record.h"
#include "fork/fork_changes.h"
#include "fork/run_selection.h"
#include "protocol/storage/node_metadata.h"
#include "stage/run_inputs.h"
#include "store/run_files.h"
#include "worker/startup_state.h"
#include "worker/state_directory.h"

namespace farpipe {
namespace {

RunHistory ReadWorkerHistory(const WorkerOptions& options) {
  return options.config.history.empty() ? ReadRunHistory(options.state_directory)
                                        : options.config.history;
}

Config CreateCheckedFork(WorkerOptions options, const ForkSurvey& survey, const RunCommit& commit) {
  options.config = CreateWorkerFork(ParseCommandConfig(options), ReadWorkerHistory(options),
                                    options.state_directory, commit);
  NodeOptions node = CreateNodeOptions(options);
  SetResourceLimits(options, node);
  CheckWorkerDisk(options);
  CheckParentsDirectory(options.state_directory);
  const RunInputs inputs = OpenRunInputs(options.config, options.state_directory);
  CheckForkTokenizer(options.config.history, inputs.dataset->tokenizer(), survey.tokenizer_digests);
  return options.config;
}

NodeMetadata::StoredMembership ReadMembership(const StoreReader& reader) try {
  return NodeMetadata::ParseMembership(reader.ReadMetadata().value_or(StoreMetadata()).content);
} catch (const Error&) {
  return {};  // The node also starts without damaged or unreadable metadata.
}

}  // namespace

Config ParseCommandConfig(const WorkerOptions& options) {
  Config config = ParseConfigSource(options.config_source);
  config.reverted_settings = options.config.reverted_settings;
  return config;
}

ForkSurvey ReadForkSurvey(const WorkerOptions& options, Step fork_step) {
  ForkSurvey survey{.fork_step = fork_step};
  SurveyAnswer answer{.name = options.name};
  if (options.stage >= 0) answer.assigned_stages = {Stage(options.stage)};
  try {
    const RunHistory history = ReadWorkerHistory(options);
    if (history.empty()) {
      survey.AddAnswer(answer, {});
      return survey;
    }
    survey.run_id = history.back().run_id;
    const StoreReader reader(GetPosixFileSystem(), options.state_directory);
    const CheckpointInventory inventory = ReadInventory(reader);
    auto [optional_stages, roster] = ReadMembership(reader);
    if (options.stage < 0) {
      for (const StateInfo& state : inventory.states) optional_stages.insert(state.stage);
    }
    answer.optional_stages.assign(optional_stages.begin(), optional_stages.end());
    survey.AddAnswer(answer, inventory);
    for (const RosterEntry& entry : roster) {
      survey.known_workers.push_back(entry.name);
      if (entry.absence_ms == 0) survey.recent_workers.push_back(entry.name);
    }
    if (const auto digest = ReadRecordedTokenizer(options.state_directory).FindDigest()) {
      survey.tokenizer_digests = {*digest};
    }
  } catch (const Error&) {
    // The forking worker reports the stages that it has no answer for.
  }
  return survey;
}

ForkSurvey QueryRunningWorkers(const WorkerOptions& options) {
  const RunHistory history = ReadWorkerHistory(options);
  ForkSurvey survey{history.back().run_id, options.fork_step.value()};
  std::vector<std::string> addresses = options.join_addresses;
  // A query cannot pass a proxy.
  std::erase_if(addresses, [&](const std::string& address) {
    return !options.proxy_address.empty() &&
           std::ranges::count(options.no_proxy_addresses, address) == 0;
  });
  RunLocator locator(fmt::to_string(fmt::join(addresses, ",")), WorkerClient(options.secret));
  std::vector<RunLocator::Contact> contacts;
  try {
    contacts = locator.FindContacts();
  } catch (const Error&) {
    return survey;
  }
  const auto routes = locator.FindRoutes(contacts, /*includes_unreachable=*/false).routes;
  for (const RunLocator::Contact& contact : contacts) {
    for (const WorkerStatus& worker : contact.status.run.workers) {
      if (!routes.contains(worker.name)) continue;
      try {
        const ForkInventory reply = locator.client().FetchForkInventory(
            routes.at(worker.name), /*holds_checkpoints=*/false);
        if (!HasSameRuns(reply.history, history)) continue;
        survey.AddAnswer({.name = worker.name, .assigned_stages = worker.hosted_stages},
                         reply.inventory);
      } catch (const Error&) {
        // CreateStartupFork reports the stages that have no answer.
      }
    }
  }
  return survey;
}

std::optional<Config> PreviewStartupFork(const WorkerOptions& options) {
  const ForkSurvey survey = ReadForkSurvey(options, options.fork_step.value());
  RunCommit commit;
  try {
    commit =
        SelectSurveyedCommit(survey, ReadWorkerHistory(options), /*requires_all_stages=*/false);
  } catch (const Error&) {
    return std::nullopt;
  }
  return CreateCheckedFork(options, survey, commit);
}

StartupFork CreateStartupFork(const WorkerOptions& options, const ForkSurvey& survey) {
  const RunHistory history = ReadWorkerHistory(options);
  RunCommit commit;
  std::string commit_error;
  try {
    commit = SelectSurveyedCommit(survey, history, /*requires_all_stages=*/true);
  } catch (const Error& error) {
    commit_error = fmt::format("; so far, {}", error.what());
  }
  const int stage_count = options.config.definition.GetStageCount();
  if (const Stage stage = survey.FindUncoveredStage(stage_count); stage < Stage(stage_count)) {
    return {.waiting_for = fmt::format("a worker of stage {}{}", stage, commit_error)};
  }
  if (const auto names = survey.ListRequiredWorkers(stage_count); !names.empty()) {
    return {.waiting_for = fmt::format(
                "more of the workers {}, which may have a later fork. If they are retired, pass "
                "the same configuration file and the same --fork-at, --set and --revert options to "
                "`farpipe fork`, after the addresses of the waiting workers",
                fmt::join(names, ", "))};
  }
  if (commit_error.empty()) return {CreateCheckedFork(options, survey, commit).history};
  // Throws unless a part of the step is retained.
  SelectSurveyedCommit(survey, history, /*requires_all_stages=*/false);
  return {.waiting_for = "a worker with the step's other checkpoints" + commit_error};
}

}  // namespace farpipe
