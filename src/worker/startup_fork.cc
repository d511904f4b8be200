#include "worker/startup_fork.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "data/tokenizer_record.h"
#include "fork/fork_changes.h"
#include "fork/run_selection.h"
#include "monitor/run_locator.h"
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

}  // namespace

Config ParseCommandConfig(const WorkerOptions& options) {
  Config config = ParseConfigSource(options.config_source);
  config.reverted_settings = options.config.reverted_settings;
  return config;
}

ForkSurvey ReadForkSurvey(const WorkerOptions& options, Step fork_step) {
  ForkSurvey survey{.fork_step = fork_step};
  try {
    const RunHistory history = ReadWorkerHistory(options);
    if (history.empty()) {
      survey.AddWorker(options.stage, {});
      return survey;
    }
    survey.run_id = history.back().run_id;
    survey.AddWorker(options.stage,
                     ReadInventory(StoreReader(GetPosixFileSystem(), options.state_directory)));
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
        for (const Stage stage : worker.hosted_stages)
          survey.AddWorker(stage.value(), reply.inventory);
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
  for (Stage stage; stage < Stage(options.config.definition.GetStageCount()); ++stage) {
    if (std::ranges::count(survey.covered_stages, stage) == 0) {
      return {.waiting_for = fmt::format("a worker of stage {}{}", stage, commit_error)};
    }
  }
  if (commit_error.empty()) return {CreateCheckedFork(options, survey, commit).history};
  // Throws unless a part of the step is retained.
  SelectSurveyedCommit(survey, history, /*requires_all_stages=*/false);
  return {.waiting_for = "a worker with the step's other checkpoints" + commit_error};
}

}  // namespace farpipe
