#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "config/config.h"
#include "monitor/http_server.h"
#include "monitor/run_locator.h"

namespace farpipe {

// Serves the status page, /status.json and Prometheus's /metrics. It is a client of the workers,
// and asks them only while someone is asking it.
class Monitor {
 public:
  // `address` is HOST:PORT, a port on loopback (0 for any), or "off". Listens, but starts no
  // thread. Throws Error.
  explicit Monitor(const std::string& address);

  // The curves come from `directory`/commits.jsonl, and the links' rates from `config`.
  void Start(RunLocator locator, const std::filesystem::path& directory, const Config& config);

  // Empty if the monitor is off.
  const std::string& url() const { return url_; }

 private:
  std::unique_ptr<HttpServer> server_;
  std::string url_;
};

}  // namespace farpipe
