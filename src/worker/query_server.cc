#include "worker/query_server.h"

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
  const bool is_submitted =
      disk_thread_.SubmitUnlessBacklogged([this, query, respond = respond]() mutable {
        QueryReply reply;
        try {
          reply.body = AnswerCheckpointQuery(reader_, query);
        } catch (const std::exception& error) {
          reply.error = error.what();
        }
        asio::post(io_context_, [respond = std::move(respond), reply] { respond(reply); });
      });
  if (!is_submitted) respond({"too many queries are waiting for the disk", {}});
}

void QueryServer::RespondWithStatus(const QueryResponder& respond) const {
  respond({"", SharedBytes(Serialize(callbacks_.get_status()))});
}

}  // namespace farpipe
