#include "worker/query_server.h"

#include "base/log_output.h"
#include "data/tokenizer_record.h"
#include "fork/stored_mixtures.h"
#include "store/process_locks.h"
#include "store/retention_files.h"
#include "store/run_directory.h"
#include "transport/long_message.h"
#include "transport/transport.h"
#include "worker/fork_check.h"
#include "worker/stored_roster.h"

namespace farpipe {
namespace {

// The node collects the status of other stages only while it is being asked for it.
constexpr std::chrono::milliseconds kStatusCollectionTime{500};
constexpr std::chrono::seconds kStatusLifetime{8};
constexpr std::chrono::milliseconds kDiscoveryPollInterval{50};
constexpr std::chrono::seconds kProgressInterval{1};
// Longer than the client waits for the other workers' inventories.
constexpr std::chrono::seconds kForkStartTimeout{8};
// A long disk job counts as progress until it has been blocked for this long.
constexpr std::chrono::seconds kMaxBlockedDuration{60};
// A long job outlasts a client that is interrupted. Further ones are refused.
constexpr size_t kMaxLongJobCount = 16;

Task<> ReportProgress(QueryResponder respond, std::function<bool()> is_progressing,
                      std::shared_ptr<const bool> is_pending) {
  while (true) {
    co_await SleepFor(kProgressInterval);
    if (!*is_pending) co_return;
    if (is_progressing()) respond({.is_progress = true});
  }
}

// Reports progress at once, and then at intervals while `is_progressing` holds, until the returned
// responder is given the reply.
QueryResponder StartProgressReports(asio::io_context& io_context, const QueryResponder& respond,
                                    std::function<bool()> is_progressing) {
  const auto is_pending = std::make_shared<bool>(true);
  respond({.is_progress = true});
  SpawnTask(io_context.get_executor(),
            ReportProgress(respond, std::move(is_progressing), is_pending));
  return [respond, is_pending](QueryReply reply) {
    *is_pending &= reply.is_progress;
    respond(std::move(reply));
  };
}

QueryReply CreateDocumentReply(const StatusReport& report) {
  StatusDocument document = CreateStatusDocument(report);
  document[kDirectoryIdField] = GetLockedDirectoryId();
  const std::string text = FormatStatusJson(document);
  return {"", SharedBytes(Bytes(text.begin(), text.end()))};
}

}  // namespace

QueryServer::QueryServer(asio::io_context& io_context, const std::filesystem::path& state_directory,
                         Callbacks callbacks)
    : io_context_(io_context),
      reader_(GetPosixFileSystem(), state_directory),
      callbacks_(std::move(callbacks)) {}

void QueryServer::HandleRequest(const SharedBytes& request, const QueryResponder& respond) {
  const std::string_view text = AsText(request.span());
  if (text == kStatusRequest) {
    CollectStatus([respond](const StatusReport& report) { respond(CreateDocumentReply(report)); });
  } else if (text == kAlertsRequest) {
    respond(CreateDocumentReply(callbacks_.get_status(false)));
  } else if (text == kStopRequest) {
    // StopSaver limits the time of the save.
    stop_responders_.push_back(StartProgressReports(io_context_, respond, [] { return true; }));
    SpawnTask(io_context_.get_executor(), RequestStop());
  } else {
    std::visit([&](const auto& query) { this->HandleQuery(query, respond); },
               Deserialize<Query>(request.span(), "query"));
  }
}

Task<> QueryServer::RunAfterDiscovery(std::function<void()> action) const {
  while (callbacks_.is_discovering_peers()) co_await SleepFor(kDiscoveryPollInterval);
  action();
}

Task<> QueryServer::RequestStop() {
  while (callbacks_.is_discovering_peers() || std::chrono::steady_clock::now() < fork_deadline_) {
    co_await SleepFor(kDiscoveryPollInterval);
  }
  if (!workers_before_stop_) {
    const RunStatus run = callbacks_.get_status(false).run;
    workers_before_stop_ = run.workers;
    RecordDiskErrors(run);
  }
  callbacks_.request_stop();
}

void QueryServer::RecordDiskErrors(const RunStatus& run) {
  for (const WorkerStatus& worker : run.workers) {
    const auto condition = run.conditions.find(worker.name);
    if (condition == run.conditions.end()) continue;  // It is unreachable.
    disk_errors_.erase(worker.name);
    if (condition->second.has_disk_error) disk_errors_.emplace(worker.name, worker.error);
  }
}

void QueryServer::OnSessionClosed(const WorkerName& peer, const std::string& reason) {
  if (!workers_before_stop_ || reason == kLocalDisconnectReason) {
    neighbors_.erase(peer);
  } else {
    // A disk may have exceeded runtime.disk_timeout_ms while the stop waited for it.
    RecordDiskErrors(callbacks_.get_status(false).run);
  }
}

void QueryServer::AnswerStopQueries(const std::string& error,
                                    const std::set<WorkerName>& stopped_peers) {
  if (stop_responders_.empty()) return;
  StatusReport report = callbacks_.get_status(false);
  RecordDiskErrors(report.run);
  // By now, the workers that have obeyed are unreachable too.
  if (workers_before_stop_) report.run.workers = *workers_before_stop_;
  for (WorkerStatus& worker : report.run.workers) {
    if (const auto disk_error = disk_errors_.find(worker.name); disk_error != disk_errors_.end()) {
      report.run.conditions[worker.name].has_disk_error = true;
      if (!disk_error->second.empty()) worker.error = disk_error->second;
    }
    if (stopped_peers.contains(worker.name)) {
      worker.state = kStoppedState;
    } else if (neighbors_.contains(worker.name)) {
      worker.state = "unreachable";  // A restart closes a session too.
    }
  }
  QueryReply reply = error.empty() ? CreateDocumentReply(report) : QueryReply{error, {}};
  reply.completion_token = final_reply_token_;
  for (const QueryResponder& respond : std::exchange(stop_responders_, {})) respond(reply);
}

void QueryServer::OnRelayedQuery(const WorkerName& source, const RelayedQuery& message) {
  asio::post(io_context_, [this, source, message] { relay_.OnMessage(source, message); });
}

void QueryServer::HandleQuery(const AddressedQuery& query, const QueryResponder& respond) {
  if (query.destination == callbacks_.name) {
    if (query.request.empty()) return respond({});
    HandleRequest(SharedBytes(Bytes(query.request)), respond);
  } else if (query.is_relayed) {
    relay_.ForwardRequest(query.destination, Serialize(Query(query)),
                          std::chrono::milliseconds(query.timeout_ms), respond);
  } else {
    respond({fmt::format("its name is {}, not {}", callbacks_.name, query.destination), {}});
  }
}

void QueryServer::HandleQuery(const CompressedQuery& query, const QueryResponder& respond) {
  HandleRequest(SharedBytes(DecompressLongMessage(query.request)), respond);
}

void QueryServer::HandleQuery(StatusQuery /*query*/, const QueryResponder& respond) {
  const auto send_report = [respond](const StatusReport& report) {
    respond({"", SharedBytes(Serialize(report))});
  };
  SpawnTask(io_context_.get_executor(),
            RunAfterDiscovery([this, send_report] { CollectStatus(send_report); }));
}

void QueryServer::CollectStatus(std::function<void(const StatusReport&)> on_collected) {
  const auto now = std::chrono::steady_clock::now();
  if (now >= status_expiry_time_) {
    callbacks_.get_status(true);
    status_complete_time_ = now + kStatusCollectionTime;
  }
  status_expiry_time_ = now + kStatusLifetime;
  const auto timer = std::make_shared<asio::steady_timer>(io_context_, status_complete_time_);
  timer->async_wait([this, timer, on_collected = std::move(on_collected)](asio::error_code) {
    on_collected(callbacks_.get_status(true));
  });
}

void QueryServer::HandleQuery(const CheckpointQuery& query, const QueryResponder& respond) {
  SubmitDiskJob(
      [this, query] {
        return AnswerCheckpointQuery(reader_, query, [this] { ReportDiskProgress(); });
      },
      respond);
}

void QueryServer::ReportDiskProgress() {
  const auto now = std::chrono::steady_clock::now();
  if (now < next_progress_time_) return;
  next_progress_time_ = now + kProgressInterval;
  asio::post(io_context_, [this] {
    for (const auto& [id, respond] : disk_responders_) respond({.is_progress = true});
  });
}

void QueryServer::HandleQuery(InputsQuery /*query*/, const QueryResponder& respond) {
  SubmitDiskJob([this] { return SharedBytes(Serialize(ReadInputRecord(reader_.GetDirectory()))); },
                respond);
}

void QueryServer::HandleQuery(RosterQuery /*query*/, const QueryResponder& respond) {
  RosterReport report = callbacks_.get_roster();
  if (report.is_restored) return respond({"", SharedBytes(Serialize(report))});
  SubmitDiskJob(
      [this, report]() mutable {
        AddStoredRoster(reader_.GetDirectory(), callbacks_.directory_id, report);
        return SharedBytes(Serialize(report));
      },
      respond);
}

void QueryServer::HandleQuery(ForkInventoryQuery query, const QueryResponder& respond) {
  const auto read_disk = [this, forks = callbacks_.get_history(),
                          step = callbacks_.get_status(false).GetCommittedStep(),
                          is_stopping = !stop_responders_.empty() || callbacks_.is_stopping()] {
    RunHistory history = forks.empty() ? ReadRunHistory(reader_.GetDirectory()) : forks;
    AddRecordedMixtures(reader_.GetDirectory(), history);
    return SharedBytes(CompressLongMessage(
        Serialize(ForkInventory{history, ReadInventory(reader_), step, is_stopping})));
  };
  if (query.delays_stop) fork_deadline_ = std::chrono::steady_clock::now() + kForkStartTimeout;
  SubmitDiskJob(read_disk, respond);
}

void QueryServer::HandleQuery(const ForkQuery& query, const QueryResponder& respond) {
  try {
    // A worker that a peer has told of the fork has restarted, and so lost the lease.
    if (!HasSameRuns(callbacks_.get_history(), query.history)) {
      leases_.CheckForkLease(query.lease_id, std::chrono::steady_clock::now());
    }
    callbacks_.start_fork(query.history,
                          [this, lists = query.file_lists, respond](const std::string& error) {
                            if (!error.empty()) return respond({error, {}});
                            ConfirmFork(lists, respond);
                          });
  } catch (const Error& error) {
    respond({error.what(), {}});
  }
}

void QueryServer::ConfirmFork(const std::vector<TokenFileList>& lists,
                              const QueryResponder& respond) {
  const QueryReply reply{.completion_token = final_reply_token_};
  if (lists.empty()) return respond(reply);
  // A list without its fork would count as data of the run, so it is written second. The token
  // delays the restart.
  const auto write_lists = [this, lists] {
    for (const TokenFileList& list : lists) WriteTokenFileList(reader_.GetDirectory(), list);
    return SharedBytes();
  };
  SubmitDiskJob(write_lists, [respond, reply](const QueryReply& result) {
    if (result.is_progress) return respond(result);
    // An error in the reply would mean that the fork was refused.
    if (!result.error.empty())
      LogToStderr("farpipe: warning: cannot record the fork's token files: {}", result.error);
    respond(reply);
  });
}

void QueryServer::HandleQuery(const LeaseQuery& query, const QueryResponder& respond) {
  try {
    leases_.UpdateLease(query, std::chrono::steady_clock::now());
  } catch (const Error& error) {
    return respond({error.what(), {}});
  }
  if (!query.waits_for_disk) return respond({});
  callbacks_.submit_disk_job(CreateDiskJob([] { return SharedBytes(); }, respond));
}

void QueryServer::HandleQuery(const PinQuery& query, const QueryResponder& respond) {
  const auto read_inventory = [this] {
    return SharedBytes(Serialize(ReadPinInventory(reader_.file_system(), reader_.GetDirectory())));
  };
  if (query.pins.empty()) return SubmitDiskJob(read_inventory, respond);
  callbacks_.add_pins(query.pins);
  const auto store_pins = [this, pins = query.pins] {
    RetentionFiles(reader_.file_system(), reader_.GetDirectory()).AddPins(pins);
    return SharedBytes();
  };
  callbacks_.submit_disk_job(
      CreateDiskJob(store_pins, [this, query, read_inventory, respond](const QueryReply& reply) {
        if (!reply.error.empty()) return respond(reply);
        callbacks_.add_pins(query.pins);  // The node may have started meanwhile.
        SubmitDiskJob(read_inventory, respond);
      }));
}

void QueryServer::HandleQuery(const ForkCheckQuery& query, const QueryResponder& respond) {
  SubmitLongDiskJob([options = callbacks_.get_fork_options(),
                     query] { return SharedBytes(Serialize(CheckFork(options, query))); },
                    respond);
}

void QueryServer::HandleQuery(const ForkDataQuery& query, const QueryResponder& respond) {
  SubmitLongDiskJob([options = callbacks_.get_fork_options(),
                     query] { return SharedBytes(Serialize(AnswerForkDataQuery(options, query))); },
                    respond);
}

void QueryServer::HandleQuery(const ForgetQuery& query, const QueryResponder& respond) const {
  for (const WorkerName& name : query.names) callbacks_.forget_worker(name);
  respond({});
}

std::function<void()> QueryServer::CreateDiskJob(std::function<SharedBytes()> read_disk,
                                                 QueryResponder respond) {
  return [this, read_disk = std::move(read_disk), respond = std::move(respond)]() mutable {
    QueryReply reply;
    try {
      reply.body = read_disk();
    } catch (const std::exception& error) {
      reply.error = error.what();
    }
    asio::post(io_context_, [respond = std::move(respond), reply] { respond(reply); });
  };
}

// A thread that waits for a hung disk uses no CPU time.
void QueryServer::SubmitLongDiskJob(std::function<SharedBytes()> read_disk,
                                    const QueryResponder& respond) {
  auto idle = std::ranges::find(long_job_threads_, false, &LongJobThread::is_busy);
  if (idle == long_job_threads_.end()) {
    if (long_job_threads_.size() == kMaxLongJobCount) {
      return respond(
          {fmt::format("it is still reading the data of {} earlier forks", kMaxLongJobCount), {}});
    }
    idle = long_job_threads_.emplace(idle);
  }
  idle->is_busy = true;
  auto is_progressing = [idle, cpu_seconds = 0.0,
                         run_time = std::chrono::steady_clock::now()]() mutable {
    const auto now = std::chrono::steady_clock::now();
    const double current = idle->thread.GetCpuSeconds();
    if (std::exchange(cpu_seconds, current) != current) run_time = now;
    return now < run_time + kMaxBlockedDuration;
  };
  const auto finish_job = [idle, respond = StartProgressReports(io_context_, respond,
                                                                is_progressing)](QueryReply reply) {
    idle->is_busy = false;
    respond(std::move(reply));
  };
  idle->thread.Submit(CreateDiskJob(std::move(read_disk), finish_job));
}

void QueryServer::SubmitDiskJob(std::function<SharedBytes()> read_disk,
                                const QueryResponder& respond) {
  const uint64_t id = disk_job_count_++;
  disk_responders_[id] = respond;
  const auto finish_job = [this, id](QueryReply reply) {
    disk_responders_.extract(id).mapped()(std::move(reply));
  };
  if (!disk_thread_.SubmitUnlessBacklogged(CreateDiskJob(std::move(read_disk), finish_job))) {
    finish_job({"too many queries are waiting for the disk", {}});
  }
}

}  // namespace farpipe
