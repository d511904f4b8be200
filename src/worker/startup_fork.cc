#include "worker/startup_fork.h"

#include <algorithm>

#include "data/tokenizer_record.h"
#include "fork/run_selection.h"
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
  const auto is_other_tokenizer = [&](Digest digest) {
    return inputs.dataset->tokenizer().DiffersFrom({.identity = TokenizerIdentity{digest}});
  };
  const RunHistory& history = options.config.history;
  if (!HasData(history.at(history.back().parent_index), inputs.dataset->digest()) &&
      std::ranges::any_of(survey.tokenizer_digests, is_other_tokenizer)) {
    throw Error("data.train belongs to another tokenizer than the run");
  }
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
