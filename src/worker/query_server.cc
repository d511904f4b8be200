#include "worker/query_server.h"

#include "data/tokenizer_record.h"

#include "fork/stored_mixtures.h"
#include "store/run_files.h"

namespace farpipe {
namespace {

// The node collects the status of other stages only while it is being asked for it.
constexpr std::chrono::milliseconds kStatusCollectionTime{500};
constexpr std::chrono::seconds kStatusLifetime{8};

QueryReply CreateDocumentReply(const StatusReport& report) {
  const std::string text = FormatStatusJson(CreateStatusDocument(report));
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
    if (stop_responders_.empty()) workers_before_stop_ = callbacks_.get_status(false).run.workers;
    stop_responders_.push_back(respond);
    callbacks_.request_stop();
  } else {
    std::visit([&](const auto& query) { this->HandleQuery(query, respond); },
               Deserialize<Query>(request.span(), "query"));
  }
}

void QueryServer::AnswerStopQueries() {
  if (stop_responders_.empty()) return;
  StatusReport report = callbacks_.get_status(false);
  // By now, the workers that have obeyed are unreachable too.
  report.run.workers = workers_before_stop_;
  for (const QueryResponder& respond : std::exchange(stop_responders_, {})) {
    respond(CreateDocumentReply(report));
  }
}

void QueryServer::HandleQuery(StatusQuery /*query*/, const QueryResponder& respond) {
  CollectStatus([respond](const StatusReport& report) {
    respond({"", SharedBytes(Serialize(report))});
  });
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
  SubmitDiskJob([this, query] { return AnswerCheckpointQuery(reader_, query); }, respond);
}

void QueryServer::HandleQuery(TokenizerQuery /*query*/, const QueryResponder& respond) {
  SubmitDiskJob(
      [this] { return SharedBytes(Serialize(ReadRecordedTokenizer(reader_.GetDirectory()))); },
      respond);
}

void QueryServer::HandleQuery(ForkInventoryQuery query, const QueryResponder& respond) {
  const auto read_disk = [this, forks = callbacks_.get_history()] {
    RunHistory history = forks.empty() ? ReadRunHistory(reader_.GetDirectory()) : forks;
    AddRecordedMixtures(reader_.GetDirectory(), history);
    return SharedBytes(Serialize(ForkInventory{history, ReadInventory(reader_), callbacks_.name}));
  };
  if (!query.holds_checkpoints) return SubmitDiskJob(read_disk, respond);
  callbacks_.hold_disk(CreateDiskJob(read_disk, respond));
}

void QueryServer::HandleQuery(const ForkQuery& query, const QueryResponder& respond) const {
  try {
    callbacks_.start_fork(query.history);
    respond({});
  } catch (const Error& error) {
    respond({error.what(), {}});
  }
}

void QueryServer::HandleQuery(const ForkCheckQuery& query, const QueryResponder& respond) {
  SubmitDiskJob([check = callbacks_.create_fork_check(
                     query.history)] { return SharedBytes(Serialize(check())); },
                respond);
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

void QueryServer::SubmitDiskJob(std::function<SharedBytes()> read_disk,
                                const QueryResponder& respond) {
  if (!disk_thread_.SubmitUnlessBacklogged(CreateDiskJob(std::move(read_disk), respond))) {
    respond({"too many queries are waiting for the disk", {}});
  }
}

}  // namespace farpipe
