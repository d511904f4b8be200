#include "stage/run_inputs.h"

#include <functional>
#include <mutex>
#include <utility>

#include "base/log_output.h"
#include "base/url_check.h"
#include "data/document_delimiters.h"
#include "data/mixture_record.h"
#include "data/recorded_data.h"
#include "stage/initial_weights.h"
#include "stage/microbatch_reader.h"

namespace farpipe {
namespace {

// A fork does not open the initial weights, but a worker that joins it records their tokenizer.
std::filesystem::path FindCheckpointDirectory(const Config& config) try {
  std::filesystem::path path = config.data.initial_weights;
  if (config.definition.origin.initial_weights_digest.empty() || path.empty()) return {};
  if (IsDataDirectory(path)) return path;
  return DataPathExists(path) ? path.parent_path() : std::filesystem::path();
} catch (const RemoteReadError&) {
  return {};  // A new run has listed the bucket before, and a stored one does not need it.
}

// A start opens its data more than once.
void LogOnce(const std::string& line) {
  static std::mutex mutex;
  static std::set<std::string> logged_lines;
  const std::lock_guard lock(mutex);
  if (logged_lines.insert(line).second) WriteLogLine(LogStream::kStderr, line);
}

ExpectedData FindExpectedData(const Config& config, const std::filesystem::path& record_directory,
                              const PeerData& peers) {
  ExpectedData expected{.file_lists = peers.file_lists,
                        .peer_inputs = peers.inputs,
                        .max_download_bytes = peers.max_download_bytes};
  std::map<Digest, Mixture> used_data;
  if (!record_directory.empty()) {
    std::ranges::move(
        ParseTokenFileLists(ReadStoredInputs(record_directory, InputKind::kTokenFiles)),
        std::inserter(expected.file_lists, expected.file_lists.begin()));
    used_data = ReadMixtureRecords(record_directory);
  }
  // After a fork to more files, the patterns have the files of both runs.
  std::ranges::stable_sort(expected.file_lists, std::greater(), [](const TokenFileList& list) {
    int64_t token_count = 0;
    for (const SourceFiles& source : list.sources) token_count += source.CountTokens();
    return token_count;
  });
  if (!config.history.empty()) {
    expected.has_digest = std::bind_front(HasData, config.history.back());
  } else if (peers.data_digest) {
    expected.has_digest = std::bind_front(std::equal_to(), *peers.data_digest);
  } else if (!expected.file_lists.empty() || !used_data.empty() || peers.is_history_data) {
    // The runs of earlier releases have no list, although their forks may have one.
    std::set<Digest> digests;
    for (const TokenFileList& list : expected.file_lists) digests.insert(list.data_digest);
    for (const auto& [digest, mixture] : used_data) digests.insert(digest);
    expected.has_digest = [digests, is_history_data = peers.is_history_data](Digest digest) {
      return digests.contains(digest) || (is_history_data && is_history_data(digest));
    };
  } else if (!record_directory.empty() && HasCommits(record_directory)) {
    // Releases before 0.3.0 did not record which data a run has used. The caller compares run IDs.
    expected.has_digest = [](Digest /*digest*/) { return true; };
  }
  for (TokenFileList& list : std::exchange(expected.file_lists, {})) {
    (expected.has_digest(list.data_digest) ? expected.file_lists : expected.other_lists)
        .push_back(std::move(list));
  }
  const auto add_sources = [&](const Mixture& mixture) {
    for (const MixtureSource& source : mixture) expected.source_digests.insert(source.digest);
  };
  for (const auto& [digest, mixture] : used_data) add_sources(mixture);
  for (const RunRecord& run : config.history) add_sources(run.mixture);
  return expected;
}

RunInputs OpenConfiguredInputs(const Config& config, const std::filesystem::path& record_directory,
                               bool is_existing_run, const ExpectedData& expected) {
  const DataConfig& data = config.data;
  if (data.train.empty()) throw Error("data.train must name at least one shard");
  SetDataCacheSize(data);
  const std::filesystem::path checkpoint_directory = FindCheckpointDirectory(config);
  RunLineage lineage = GetLineage(config.history);
  lineage.lacks_checkpoint =
      checkpoint_directory.empty() && !config.definition.origin.initial_weights_digest.empty();
  auto [dataset, notes, mismatch] = OpenRecordedData(
      {data.train, data.validation, data.train_weights, record_directory, checkpoint_directory,
       lineage, is_existing_run, expected.peer_inputs, expected.max_download_bytes},
      GetSamplingSettings(config.definition), expected);
  const TrainingSettings& training = config.definition.training;
  if (training.mask_documents) {
    const bool is_end_confirmed =
        is_existing_run || config.given_settings.contains("training.end_of_document_token") ||
        (!record_directory.empty() &&
         ReadMixtureRecords(record_directory).contains(dataset.digest()));
    CheckDocumentDelimiters({training.start_of_document_token, training.end_of_document_token},
                            dataset.tokenizer(), is_end_confirmed);
  }
  if (std::string text = DescribeMissingAnswers(config.definition, dataset); !text.empty()) {
    // A fork from chats to plain text inherits the setting.
    if (config.definition.origin.fork.step == 0 && !is_existing_run) throw Error("{}", text);
    notes.push_back(std::move(text));
  }
  RunInputs inputs = CreateRunInputs(config.definition, std::move(dataset));
  if (training.assistant_only_loss && training.validation_microbatches > 0 && !is_existing_run &&
      inputs.dataset->validation_token_count() > 0) {
    // Refuses a validation without answers now, instead of at its first step.
    MicrobatchReader(inputs.definition, inputs.dataset)
        .ReadValidationMicrobatch(Microbatch(0), training.validation_microbatches);
  }
  inputs.data = data;
  inputs.file_notes = std::move(notes);
  inputs.file_mismatch = std::move(mismatch);
  return inputs;
}

RunInputs OpenForkInputs(const Config& config, const std::filesystem::path& record_directory,
                         bool is_existing_run, const ExpectedData& expected) {
  RunInputs inputs = OpenConfiguredInputs(config, record_directory, is_existing_run, expected);
  if (!HasData(config.history.back(), inputs.dataset->digest())) {
    throw Error("this data belongs to another run: {}. {}",
                inputs.file_mismatch.empty() ? DescribeRunMismatch({}, {}) : inputs.file_mismatch,
                kRunMismatchAdvice);
  }
  inputs.run_id = config.history.front().run_id;
  return inputs;
}

bool ReadsBucket(const DataConfig& data) {
  return std::ranges::any_of(data.train, IsS3Url) || std::ranges::any_of(data.validation, IsS3Url);
}

// The command may name a copy of a fork's data, or the data that the fork has replaced. So its
// tokens are read only if they fit the fork's list, and its bucket only if the fork needs one.
RunInputs OpenInputs(const Config& config, const std::filesystem::path& record_directory,
                     bool is_existing_run, ExpectedData expected) {
  if (config.history.empty())
    return OpenConfiguredInputs(config, record_directory, is_existing_run, expected);
  if (config.history.back().data_overrides.empty())
    return OpenForkInputs(config, record_directory, is_existing_run, expected);
  Config with_fork_data = config;
  ApplyOverrides(with_fork_data, config.history.back().data_overrides);
  const bool prefers_fork_data = ReadsBucket(config.data) && !ReadsBucket(with_fork_data.data);
  std::exception_ptr remote_error;
  std::exception_ptr fork_error;
  for (const bool is_fork_data : {prefers_fork_data, !prefers_fork_data}) {
    expected.trusts_lists = !is_fork_data;
    try {
      return OpenForkInputs(is_fork_data ? with_fork_data : config, record_directory,
                            is_existing_run, expected);
    } catch (const Error& error) {
      if (is_fork_data) {
        fork_error = std::current_exception();
      } else if (dynamic_cast<const MissingIndexError*>(&error) != nullptr ||
                 dynamic_cast<const RemoteOutageError*>(&error) != nullptr) {
        remote_error = std::current_exception();  // The command's data may still be the right one.
      }
    }
  }
  std::rethrow_exception(remote_error ? remote_error : fork_error);
}

}  // namespace

void SetDataCacheSize(const DataConfig& data) {
  GetRemoteCache().SetCapacity(int64_t{data.cache_mib} << 20);
}

RunLineage GetLineage(const RunHistory& history) {
  if (history.size() < 2) return {};
  std::vector<Digest> keys;
  for (const RunRecord& run : history)
    keys.push_back(ComputeLineageKey(ParseDefinition(run.definition)));
  return {{keys.begin(), keys.end() - 1}, keys.at(history.back().parent_index), keys.back()};
}

SamplingSettings GetSamplingSettings(const RunDefinition& definition) {
  return {.seed = definition.training.seed,
          .vocab_size = definition.model.vocab_size,
          .microbatch_size = definition.training.microbatch_size,
          .sequence_length = definition.training.sequence_length,
          .mixture_start = definition.GetMixtureStart(),
          .sequences_per_step =
              int64_t{definition.training.microbatches} * definition.training.microbatch_size};
}

RunInputs CreateRunInputs(RunDefinition definition, Dataset dataset) {
  const Digest run_id = ComputeRunId(ComputeDefinitionDigest(definition), dataset.digest());
  return {std::make_shared<const RunDefinition>(std::move(definition)),
          std::make_shared<const Dataset>(std::move(dataset)), run_id};
}

Digest ComputeLineageKey(const RunDefinition& definition) {
  return definition.origin.fork.step == 0 ? Digest() : ComputeDefinitionDigest(definition);
}

Digest ComputeOriginalRunId(const Config& config, Digest data_digest) {
  return config.history.empty()
             ? ComputeRunId(ComputeDefinitionDigest(config.definition), data_digest)
             : config.history.front().run_id;
}

RunInputs OpenWorkerInputs(const Config& config, const std::filesystem::path& record_directory,
                           bool is_existing_run, const PeerData& peers) {
  RunInputs inputs = OpenInputs(config, record_directory, is_existing_run,
                                FindExpectedData(config, record_directory, peers));
  if (!peers.logs_notes) return inputs;
  for (const std::string& note : inputs.file_notes) LogOnce("farpipe: note: " + note);
  if (!inputs.file_mismatch.empty()) LogOnce("farpipe: warning: " + inputs.file_mismatch);
  return inputs;
}

RunInputs OpenRunInputs(const Config& config, const std::filesystem::path& record_directory) {
  return OpenWorkerInputs(config, record_directory, /*is_existing_run=*/false, {});
}

RunInputs OpenNewRunInputs(const Config& config, const std::filesystem::path& record_directory,
                           const KeptFiles& kept_files) {
  return OpenConfiguredInputs(config, record_directory, /*is_existing_run=*/false,
                              {.kept_files = kept_files});
}

}  // namespace farpipe
