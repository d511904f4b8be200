#include "worker/data_loader.h"

#include <algorithm>

#include "client/worker_client.h"
#include "fork/data_identity.h"
#include "fork/stored_mixtures.h"
#include "worker/background_job.h"

namespace farpipe {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::seconds kMinRetryInterval{1};
// How long a worker that can run without its data delays its start for it.
constexpr std::chrono::seconds kOptionalDataTimeout{3};
constexpr const char* kStillOpeningError = "it is still opening its data";
constexpr const char* kOtherDataError = "its data differs from the run's";

// Whether `data` names each file, and each has a header, so that an incomplete copy fails to open.
bool HasDeclaredSize(const DataConfig& data) {
  const auto has_header = [](const std::string& pattern) {
    std::error_code ignored;
    return std::filesystem::is_regular_file(pattern, ignored) &&
           OpenShard(pattern).offset_bytes > 0;
  };
  return std::ranges::all_of(data.train, has_header) &&
         std::ranges::all_of(data.validation, has_header);
}

// Returns those of the join addresses up to the first that has a list of token files, for
// `data_digest` if that is given.
InputRecord QueryInputs(const WorkerOptions& options, std::optional<Digest> data_digest) {
  const WorkerClient client(options.secret);
  InputRecord record;
  for (const std::string& address : options.join_addresses) {
    try {
      InputRecord inputs = client.FetchInputs(address);
      const std::vector<TokenFileList> lists = ParseTokenFileLists(inputs);
      if (lists.empty()) continue;
      record.MergeRecord(std::move(inputs));
      if (!data_digest || std::ranges::count(lists, data_digest, &TokenFileList::data_digest) > 0)
        break;
    } catch (const Error&) {
      continue;  // The worker reports the addresses that it cannot join.
    }
  }
  return record;
}

// Returns the [data] tables that may name the data of `config` for a launched worker. Its own has
// the paths of the current run, so a replay also needs those of the launcher's command and of its
// record.
std::vector<DataConfig> ListLaunchedTables(const Config& config, const WorkerOptions& options,
                                           const std::filesystem::path& output_directory) {
  std::vector<DataConfig> tables;
  if (!config.history.empty() &&
      !HasSameData(config.history.back(), options.config.history.back())) {
    for (const auto& table : {ReadCommandTable(output_directory),
                              ReadRunData(output_directory, config.GetRunIndex())}) {
      if (table) tables.push_back(*table);
    }
  }
  for (DataConfig& table : tables) table.cache_mib = config.data.cache_mib;
  tables.push_back(config.data);
  return tables;
}

bool HasFileList(const std::filesystem::path& directory, std::optional<Digest> data_digest) {
  const auto lists = ParseTokenFileLists(ReadStoredInputs(directory, InputKind::kTokenFiles));
  return std::ranges::count(lists, data_digest, &TokenFileList::data_digest) > 0;
}

}  // namespace

RunInputs OpenKnownInputs(Config config, const WorkerOptions& options, PeerData peers) {
  const auto open_inputs = [&] {
    return OpenWorkerInputs(config, options.state_directory, peers.data_digest.has_value(), peers);
  };
  if (!options.IsLaunched()) return open_inputs();
  // The launcher has computed the block digests of files in a bucket.
  const std::filesystem::path output_directory = options.state_directory / ".." / "..";
  InputRecord inputs = ReadStoredInputs(output_directory, InputKind::kBlockIndex);
  if (!inputs.references.empty()) {
    inputs.MergeRecord(ReadStoredInputs(output_directory, InputKind::kTokenFiles));
    if (peers.inputs) inputs.MergeRecord(*peers.inputs);
    peers.inputs = std::make_shared<const InputRecord>(std::move(inputs));
  }
  std::exception_ptr first_error;
  for (DataConfig& table : ListLaunchedTables(config, options, output_directory)) {
    config.data = std::move(table);
    try {
      return open_inputs();
    } catch (const MissingIndexError&) {
      throw;  // The caller fetches the index, and tries again.
    } catch (const Error&) {
      if (!first_error) first_error = std::current_exception();
    }
  }
  std::rethrow_exception(first_error);
}

DataLoader::DataLoader(WorkerServices services, Config config, std::function<void()> on_change)
    : services_(services), config_(std::move(config)), on_change_(std::move(on_change)) {
  ReportRemoteOutages();
}

int64_t DataLoader::GetMaxDownloadSize() const {
  // A worker of another stage receives the digests from stage 0, unless that takes far too long.
  constexpr int64_t kMinDownloadBytesPerSecond = 5'000'000;
  constexpr std::chrono::seconds kReplicationTimeout{60};
  if (services_.options.stage <= 0) return peer_inputs_ ? std::numeric_limits<int64_t>::max() : 0;
  return kMinDownloadBytesPerSecond *
         std::chrono::floor<std::chrono::seconds>(Clock::now() - start_time_ - kReplicationTimeout)
             .count();
}

Task<RunInputs> DataLoader::OpenInputs(std::optional<Digest> data_digest) {
  const WorkerOptions& options = services_.options;
  std::string last_outage;
  while (true) {
    const PeerData peers{.data_digest = data_digest,
                         .file_lists = peer_file_lists_,
                         .inputs = peer_inputs_,
                         .max_download_bytes = GetMaxDownloadSize()};
    const std::function<RunInputs()> open_inputs =
        std::bind_front(OpenKnownInputs, std::cref(config_), std::cref(options), peers);
    bool lacks_index = false;
    try {
      co_return co_await RunInBackground(thread_, open_inputs);
    } catch (const MissingIndexError&) {
      if (options.stage > 0) throw;
      lacks_index = true;
    } catch (const RemoteOutageError& error) {
      if (options.stage > 0) throw;
      if (std::exchange(last_outage, error.what()) != error.what()) {
        services_.console.PrintWarning("waiting for the bucket: " + last_outage);
      }
    }
    if (lacks_index) {
      co_await FetchFileLists();
    } else {
      co_await SleepFor(kMinRetryInterval);
    }
  }
}

Task<bool> DataLoader::FetchFileLists() {
  const std::function<InputRecord()> query_inputs =
      std::bind_front(QueryInputs, std::cref(services_.options),
                      config_.history.empty() ? std::nullopt : config_.history.back().data_digest);
  InputRecord inputs = co_await RunInBackground(thread_, query_inputs);
  peer_file_lists_ = ParseTokenFileLists(inputs);
  // Local files need nothing else, and a tokenizer is large.
  if (std::ranges::count(inputs.references, InputKind::kBlockIndex, &InputReference::kind) == 0) {
    inputs = {};
  }
  peer_inputs_ = std::make_shared<const InputRecord>(std::move(inputs));
  co_return !peer_file_lists_.empty();
}

Task<> DataLoader::OpenRequiredData() {
  const std::optional<Digest> data_digest = services_.transport.GetRunIdentity().data_digest;
  std::exception_ptr error;
  try {
    dataset_ = (co_await OpenInputs(data_digest)).dataset;
    if (!data_digest || !config_.history.empty() || dataset_->digest() == *data_digest) co_return;
  } catch (const Error&) {
    error = std::current_exception();
  }
  const std::function<bool()> has_file_list =
      std::bind_front(HasFileList, services_.options.state_directory, data_digest);
  bool has_new_lists = false;
  if (const bool has_list = co_await RunInBackground(thread_, has_file_list);
      !has_list &&
      std::ranges::count(peer_file_lists_, data_digest, &TokenFileList::data_digest) == 0) {
    has_new_lists = co_await FetchFileLists();
  }
  if (has_new_lists) {
    dataset_ = (co_await OpenInputs(data_digest)).dataset;
  } else if (error) {
    std::rethrow_exception(error);
  }
}

Task<> DataLoader::OpenPeerFiles(Digest data_digest) {
  const bool has_lists = co_await FetchFileLists();
  try {
    // The command may name the data of any run of the peer's history.
    const std::optional<Digest> expected = has_lists ? std::nullopt : std::optional(data_digest);
    dataset_ = (co_await OpenInputs(expected)).dataset;
  } catch (const Error& error) {
    services_.console.PrintWarning(error.what());
  }
}

void DataLoader::RecordPeerInputs() const {
  const std::filesystem::path& directory = services_.options.state_directory;
  for (const TokenFileList& list : peer_file_lists_) WriteTokenFileList(directory, list);
  if (!peer_inputs_) return;
  InputRecord indexes;
  for (const InputReference& reference : peer_inputs_->references) {
    const auto object = peer_inputs_->objects.find(reference.digest);
    if (reference.kind != InputKind::kBlockIndex || object == peer_inputs_->objects.end()) continue;
    indexes.references.insert(reference);
    indexes.objects.insert(*object);
  }
  if (!indexes.references.empty()) WriteInputRecord(directory, indexes);
}

void DataLoader::RejectDataset() {
  dataset_ = nullptr;
  error_ = kOtherDataError;
  SpawnTask(services_.io_context.get_executor(), RetryUntilOpen());
}

Task<> DataLoader::OpenData(bool has_stored_run) {
  const WorkerOptions& options = services_.options;
  if (options.stage > 0 && options.config.runtime.rebalance_delay_ms == 0) co_return;
  // Without a home stage, the worker that starts a run needs it.
  if (options.stage == 0 ||
      (options.stage < 0 && options.join_addresses.empty() && !has_stored_run)) {
    co_await OpenRequiredData();
    co_return;
  }
  SpawnTask(services_.io_context.get_executor(), RetryUntilOpen());
  const Clock::time_point deadline = Clock::now() + kOptionalDataTimeout;
  while (!dataset_ && error_.empty()) {
    if (Clock::now() > deadline) error_ = kStillOpeningError;
    co_await SleepFor(kEventLoopPollInterval);
  }
}

Task<> DataLoader::CheckLateData(std::shared_ptr<const Dataset> dataset) {
  const WorkerOptions& options = services_.options;
  if (options.stage < 0 && error_ != kStillOpeningError &&
      !services_.transport.GetRunIdentity().data_digest) {
    const std::function<bool()> has_declared_size =
        std::bind_front(HasDeclaredSize, std::cref(config_.data));
    const bool is_complete = co_await RunInBackground(thread_, has_declared_size);
    if (!is_complete) {
      throw Error(
          "its data appeared after its start and may be incomplete; to start a new run, "
          "restart this worker once all files are copied");
    }
  }
  // OpenRunInputs has checked the data of a fork.
  const std::optional<Digest> run_digest = services_.transport.GetRunIdentity().data_digest;
  if (options.config.history.empty() && run_digest && dataset->digest() != *run_digest) {
    throw Error("{}", kOtherDataError);
  }
}

Task<> DataLoader::RetryUntilOpen() {
  while (!services_.exit.HasBegun()) {
    const Clock::time_point attempt_time = Clock::now();
    try {
      const std::shared_ptr<const Dataset> dataset =
          (co_await OpenInputs(services_.transport.GetRunIdentity().data_digest)).dataset;
      if (!error_.empty()) co_await CheckLateData(dataset);
      dataset_ = dataset;
      error_.clear();
      on_change_();
      co_return;
    } catch (const Error& error) {
      if (std::exchange(error_, error.what()) != error.what()) {
        if (services_.options.stage < 0) {
          services_.console.PrintWarning("cannot host stage 0: " + error_ + "; retrying");
        }
        on_change_();
      }
    }
    // An attempt may read all token files.
    co_await SleepFor(
        kMinRetryInterval +
        std::min<Clock::duration>(10 * (Clock::now() - attempt_time), std::chrono::hours(1)));
  }
}

}  // namespace farpipe
