#include "worker/query_server.h"
#include "store/run_files.h"

namespace farpipe {
namespace {

// The node collects the status of other stages only while it is being asked for it.
constexpr std::chrono::milliseconds kStatusCollectionTime{500};
constexpr std::chrono::seconds kStatusLifetime{8};

}  // namespace

QueryServer::QueryServer(asio::io_context& io_context, const std::filesystem::path& state_directory,
                         Callbacks callbacks)
    : io_context_(io_context),
      reader_(GetPosixFileSystem(), state_directory),
      callbacks_(std::move(callbacks)) {}

void QueryServer::HandleRequest(const SharedBytes& request, const QueryResponder& respond) {
  std::visit([&](const auto& query) { this->HandleQuery(query, respond); },
             Deserialize<Query>(request.span(), "query"));
}

void QueryServer::AnswerStopQueries() {
  for (const QueryResponder& respond : std::exchange(stop_responders_, {})) {
    RespondWithStatus(respond);
  }
}

void QueryServer::HandleQuery(StatusQuery /*query*/, const QueryResponder& respond) {
  const auto now = std::chrono::steady_clock::now();
  if (now >= status_expiry_time_) {
    callbacks_.get_status();
    status_complete_time_ = now + kStatusCollectionTime;
  }
  status_expiry_time_ = now + kStatusLifetime;
  const auto timer = std::make_shared<asio::steady_timer>(io_context_, status_complete_time_);
  timer->async_wait([this, timer, respond](asio::error_code) { RespondWithStatus(respond); });
}

void QueryServer::HandleQuery(StopQuery /*query*/, const QueryResponder& respond) {
  stop_responders_.push_back(respond);
  callbacks_.request_stop();
}

void QueryServer::HandleQuery(const CheckpointQuery& query, const QueryResponder& respond) {
  SubmitDiskJob([this, query] { return AnswerCheckpointQuery(reader_, query); }, respond);
}

void QueryServer::HandleQuery(ForkInventoryQuery query, const QueryResponder& respond) {
  const auto read_disk = [this] {
    return SharedBytes(
        Serialize(ForkInventory{ReadRunHistory(reader_.GetDirectory()), ReadInventory(reader_)}));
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

void QueryServer::RespondWithStatus(const QueryResponder& respond) const {
  respond({"", SharedBytes(Serialize(callbacks_.get_status()))});
}

}  // namespace farpipe
