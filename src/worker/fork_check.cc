#include "worker/fork_check.h"

#include "archive/directory_owner.h"
#include "data/mixture_record.h"
#include "data/outage_scope.h"
#include "data/remote_buckets.h"
#include "data/tokenizer_record.h"
#include "fork/run_selection.h"
#include "fork/stored_mixtures.h"
#include "stage/run_inputs.h"
#include "store/run_directory.h"
#include "worker/disk_check.h"
#include "worker/startup_state.h"
#include "worker/state_directory.h"

namespace farpipe {
namespace {

// Returns the error's text, or an empty string.
std::string CatchError(const std::function<void()>& check) {
  try {
    check();
    return "";
  } catch (const Error& error) {
    return error.what();
  }
}

StageCapacity ComputeStageCapacity(const WorkerOptions& options) {
  StageCapacity capacity{.home_stage = options.stage};
  if (options.stage >= 0 && options.config.runtime.rebalance_delay_ms == 0) return capacity;
  CatchError([&] {
    NodeOptions node = CreateNodeOptions(options);
    SetResourceLimits(options, node);
    capacity.max_stage_count = node.max_stage_count;
  });
  return capacity;
}

bool HasOpenedData(const WorkerOptions& options, const RunRecord& run) {
  return options.stage <= 0 &&
         std::ranges::any_of(ReadMixtureRecords(options.state_directory),
                             [&](const auto& entry) { return HasData(run, entry.first); });
}

}  // namespace

ForkCheck CheckFork(WorkerOptions options, const ForkCheckQuery& query) {
  const RunHistory& history = query.history;
  ForkCheck check{.current_capacity = ComputeStageCapacity(options)};
  CatchError([&] {
    check.tokenizer_digest = ReadRecordedTokenizer(options.state_directory).FindDigest();
  });
  // A disk that is short of space already must not prevent the fork that would need less.
  const bool had_space = CatchError([&] { DiskCheck(options).CheckCapacity(); }).empty();
  check.error = CatchError([&] {
    ValidateHistory(history);
    // No worker of a copy could archive the fork.
    if (const std::string& archive = options.config.runtime.archive;
        !archive.empty() && IsCopy(ReadArchiveRole(options.state_directory, archive))) {
      CheckDirectoriesOwnArchive({options.state_directory}, archive, GetCurrentRunIndex(history));
    }
    options.config = FollowHistory(options.config, history);
    // `launch` gives its workers every setting, so this one is not the user's choice.
    if (options.IsLaunched()) {
      options.config.given_settings.erase("training.end_of_document_token");
    }
    if (options.config.definition.HasRetiredInt8()) {
      throw Error("training.int8_version must be {}, got {}", kInt8Version,
                  options.config.definition.training.int8_version);
    }
    NodeOptions node = CreateNodeOptions(options);
    SetResourceLimits(options, node);
    check.fork_capacity = ComputeStageCapacity(options);
    if (had_space) DiskCheck(options).CheckCapacity();
  });
  if (!check.error.empty() || options.stage > 0) return check;
  const FailOnOutageScope outage_scope;
  ExpireRemoteListings();
  const std::string data_error = CatchError([&] {
    const RunInputs inputs =
        OpenWorkerInputs(options.config, options.state_directory, /*is_existing_run=*/false,
                         {.file_lists = query.file_lists});
    if (query.is_dry_run || history.size() < 2 ||
        HasSameData(history[history.size() - 2], history.back()))
      return;
    try {
      inputs.dataset->SaveIndexes(options.state_directory);
    } catch (const std::exception& error) {
      check.warnings.push_back(
          fmt::format("it reads the data again after the switch: {}", error.what()));
    }
  });
  check.has_data = data_error.empty();
  if (options.stage == 0) check.error = data_error;
  if (!check.has_data) check.warnings.push_back("it cannot host stage 0: " + data_error);
  return check;
}

ForkDataReply AnswerForkDataQuery(const WorkerOptions& options, const ForkDataQuery& query) {
  const std::filesystem::path& directory = options.state_directory;
  const FailOnOutageScope outage_scope;
  ExpireRemoteListings();
  ForkDataReply reply;
  reply.error = CatchError([&] {
    RunHistory history = options.config.history;
    if (history.empty()) history = ReadRunHistory(directory);
    if (static_cast<size_t>(query.run_index) >= history.size() ||
        history[query.run_index].run_id != query.run_id) {
      throw Error("it has no record of run {}", query.run_id.ToHex());
    }
    AddRecordedMixtures(directory, history);
    if (query.fork_settings.empty()) {
      // Nothing has checked the table of a worker that has not opened the data.
      if (!query.verifies_table && !HasOpenedData(options, history[query.run_index])) return;
      const RunData data =
          options.stage > 0 || !query.verifies_table
              ? RunData{FindRecordedTable(history, query.run_index, directory)}
              : FindRunData(history, query.run_index, directory, options.config.data);
      if (!data.table.train.empty()) reply.table = ListDataSettings({.data = data.table});
      reply.is_verified = data.is_verified;
    } else if (options.stage <= 0) {
      Config config{.data = options.config.data};
      ApplyOverrides(config, query.fork_settings);
      DataRecord record = ReadDataRecord(directory, {});
      record.tables = {options.config.data};
      reply.identity = OpenForkFiles(config, history, query.run_index, query.kept, record);
    }
  });
  return reply;
}

}  // namespace farpipe
