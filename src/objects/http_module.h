#pragma once

#include <atomic>
#include <chrono>
#include <map>
#include <memory>
#include <string>

#include "base/bytes.h"

namespace farpipe {

// By lowercase name.
using HttpHeaders = std::map<std::string, std::string>;

struct HttpRequest {
  std::string method;
  std::string url;
  HttpHeaders headers;
  ByteSpan body;
  // Receives the body of a response with the status 206, which must have exactly its size.
  std::span<uint8_t> range_output;
  std::string ca_bundle_path;  // Empty for the system's certificates.
  std::chrono::milliseconds progress_timeout{};
  const std::atomic<bool>* is_cancelled = nullptr;
};

struct HttpResponse {
  int status = 0;     // 0 if no complete response has arrived.
  std::string error;  // The cause of that.
  bool is_error_permanent = false;
  HttpHeaders headers;
  std::string body;
  size_t range_size_bytes = 0;  // How much of `range_output` was filled.

  std::string GetHeader(const std::string& name) const {
    const auto header = headers.find(name);
    return header == headers.end() ? "" : header->second;
  }
};

// Reuses its connections, and follows no redirect. Thread-safe.
class HttpClient {
 public:
  virtual ~HttpClient() = default;
  virtual HttpResponse SendRequest(const HttpRequest& request) = 0;
};

// libcurl links some thirty shared libraries. The code that calls it is a module that is loaded on
// first use, so that the executable alone suffices for every command that uses no bucket.
struct HttpModule {
  std::unique_ptr<HttpClient> (*create_client)();
};

// The module's only exported symbol. Its name has the release, because the layouts of the types
// that the two sides share differ between releases.
extern "C" __attribute__((visibility("default")))
const HttpModule kFarpipeHttpModule asm(FARPIPE_HTTP_SYMBOL);

}  // namespace farpipe
