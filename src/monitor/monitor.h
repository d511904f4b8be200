#pragma once

#include <chrono>
#include <condition_variable>
#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "client/run_locator.h"
#include "config/config.h"
#include "monitor/http_server.h"

namespace farpipe {

// Serves the status page, /status.json, /readyz and Prometheus's /metrics. It is a client of the
// workers, and asks them only while someone is asking it.
class Monitor {
 public:
  // `address` is HOST:PORT, a port on loopback (0 for any), or "off". Listens, but starts no
  // thread. Throws Error.
  explicit Monitor(const std::string& address);

  // The curves come from `directory`/commits.jsonl, and the links' rates from `config`. /readyz is
  // about the worker `own_name`, or about all if that is empty.
  void Start(RunLocator locator, const std::filesystem::path& directory, const Config& config,
             const WorkerName& own_name = "");

  // From now on the status has `phase`, `message` and the last commit on disk. Blocks until
  // every open page has fetched that, for a few seconds at most.
  void AnnounceEnd(const std::string& phase, const std::string& message);

  // Empty if the monitor is off.
  const std::string& url() const { return url_; }

 private:
  using Clock = std::chrono::steady_clock;

  // Returns nothing before AnnounceEnd.
  std::optional<StatusDocument> ReadEndStatus(const std::filesystem::path& directory);
  void RecordPageRequest(const std::string& page_id, bool has_seen_end);

  std::string url_;
  std::mutex mutex_;  // For the next four.
  std::condition_variable end_fetched_;
  std::string end_phase_;
  std::string end_message_;
  // By the query of page.json. Until then, a page that has not seen the end counts as open.
  std::map<std::string, Clock::time_point> page_expiry_times_;
  std::unique_ptr<HttpServer> server_;
};

}  // namespace farpipe
