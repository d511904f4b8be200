// The module of http_module.h.

#include <curl/curl.h>

#include <algorithm>
#include <cctype>
#include <mutex>
#include <utility>
#include <vector>

#include "objects/http_module.h"

namespace farpipe {
namespace {

using Clock = std::chrono::steady_clock;
using Handle = std::unique_ptr<CURL, decltype(&curl_easy_cleanup)>;

// A page of a listing has about 0.4 MB.
constexpr size_t kMaxBodyBytes = size_t{32} << 20;
constexpr long kTransferBufferBytes = 256 << 10;
constexpr int kPartialContentStatus = 206;

struct Transfer {
  const HttpRequest& request;
  CURL* handle;
  ByteSpan unsent_body = request.body;
  HttpResponse response;
  curl_off_t transferred_bytes = 0;
  Clock::time_point progress_time = Clock::now();
};

int GetStatus(CURL* handle) {
  long status = 0;
  curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &status);
  return static_cast<int>(status);
}

size_t ReadRequestBody(char* buffer, size_t /*item_size*/, size_t capacity_bytes,
                       Transfer* transfer) {
  const size_t size_bytes = AsText(transfer->unsent_body).copy(buffer, capacity_bytes);
  transfer->unsent_body = transfer->unsent_body.subspan(size_bytes);
  return size_bytes;
}

// libcurl repeats a request whose reused connection turns out to be closed.
int SeekRequestBody(Transfer* transfer, curl_off_t offset, int /*origin*/) {
  transfer->unsent_body = transfer->request.body.subspan(offset);
  return CURL_SEEKFUNC_OK;
}

size_t WriteResponseBody(char* bytes, size_t /*item_size*/, size_t size_bytes, Transfer* transfer) {
  HttpResponse& response = transfer->response;
  const std::span<uint8_t> output = transfer->request.range_output;
  if (!output.empty() && GetStatus(transfer->handle) == kPartialContentStatus) {
    if (size_bytes <= output.size() - response.range_size_bytes) {
      std::copy_n(bytes, size_bytes, &output[response.range_size_bytes]);
      response.range_size_bytes += size_bytes;
      return size_bytes;
    }
  } else if (response.body.size() + size_bytes <= kMaxBodyBytes) {
    response.body.append(bytes, size_bytes);
    return size_bytes;
  }
  response.error = "the response is longer than the request allows";
  return 0;
}

int CheckProgress(Transfer* transfer, curl_off_t /*download_size*/, curl_off_t received_bytes,
                  curl_off_t /*upload_size*/, curl_off_t sent_bytes) {
  const HttpRequest& request = transfer->request;
  const curl_off_t total_bytes = received_bytes + sent_bytes;
  if (std::exchange(transfer->transferred_bytes, total_bytes) != total_bytes) {
    transfer->progress_time = Clock::now();
  }
  if (request.is_cancelled != nullptr && *request.is_cancelled) return 1;
  if (Clock::now() - transfer->progress_time < request.progress_timeout) return 0;
  transfer->response.error =
      "timeout: no progress for " + std::to_string(request.progress_timeout.count()) + " ms";
  return 1;
}

HttpHeaders ReadResponseHeaders(CURL* handle) {
  HttpHeaders headers;
  for (curl_header* header = nullptr;
       (header = curl_easy_nextheader(handle, CURLH_HEADER, -1, header)) != nullptr;) {
    std::string name = header->name;
    for (char& character : name) {
      character = static_cast<char>(std::tolower(static_cast<unsigned char>(character)));
    }
    headers[name] = header->value;
  }
  return headers;
}

void SetOptions(Transfer& transfer) {
  CURL* handle = transfer.handle;
  const HttpRequest& request = transfer.request;
  curl_easy_setopt(handle, CURLOPT_URL, request.url.c_str());
  curl_easy_setopt(handle, CURLOPT_PROTOCOLS_STR, "http,https");
  curl_easy_setopt(handle, CURLOPT_PATH_AS_IS, 1L);  // A key may have the parts . and ..
  curl_easy_setopt(handle, CURLOPT_HTTP_VERSION, static_cast<long>(CURL_HTTP_VERSION_1_1));
  curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(handle, CURLOPT_USERAGENT, "farpipe");
  curl_easy_setopt(handle, CURLOPT_BUFFERSIZE, kTransferBufferBytes);
  if (!request.ca_bundle_path.empty()) {
    curl_easy_setopt(handle, CURLOPT_CAINFO, request.ca_bundle_path.c_str());
  }
  if (request.method == "PUT" || request.method == "POST") {
    curl_easy_setopt(handle, CURLOPT_UPLOAD, 1L);
    curl_easy_setopt(handle, CURLOPT_INFILESIZE_LARGE,
                     static_cast<curl_off_t>(request.body.size()));
    curl_easy_setopt(handle, CURLOPT_READFUNCTION, ReadRequestBody);
    curl_easy_setopt(handle, CURLOPT_READDATA, &transfer);
    curl_easy_setopt(handle, CURLOPT_SEEKFUNCTION, SeekRequestBody);
    curl_easy_setopt(handle, CURLOPT_SEEKDATA, &transfer);
  }
  curl_easy_setopt(handle, CURLOPT_NOBODY, request.method == "HEAD" ? 1L : 0L);
  curl_easy_setopt(handle, CURLOPT_CUSTOMREQUEST, request.method.c_str());
  curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, WriteResponseBody);
  curl_easy_setopt(handle, CURLOPT_WRITEDATA, &transfer);
  curl_easy_setopt(handle, CURLOPT_XFERINFOFUNCTION, CheckProgress);
  curl_easy_setopt(handle, CURLOPT_XFERINFODATA, &transfer);
  curl_easy_setopt(handle, CURLOPT_NOPROGRESS, 0L);
}

class CurlClient final : public HttpClient {
 public:
  HttpResponse SendRequest(const HttpRequest& request) override {
    Handle handle = TakeHandle();
    if (!handle) return {.error = "libcurl cannot allocate a handle"};
    // Without `Expect: 100-continue`, an upload saves a round trip.
    std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> header_list(
        curl_slist_append(nullptr, "Expect:"), curl_slist_free_all);
    for (const auto& [name, value] : request.headers) {
      curl_slist_append(header_list.get(), std::string(name).append(": ").append(value).c_str());
    }
    Transfer transfer{request, handle.get()};
    SetOptions(transfer);
    curl_easy_setopt(handle.get(), CURLOPT_HTTPHEADER, header_list.get());
    const CURLcode result = curl_easy_perform(handle.get());
    HttpResponse& response = transfer.response;
    if (result == CURLE_OK) {
      response.status = GetStatus(handle.get());
      response.headers = ReadResponseHeaders(handle.get());
    } else if (response.error.empty()) {
      // Unlike CURLOPT_ERRORBUFFER, this text cannot quote a proxy's URL with its password.
      response.error = curl_easy_strerror(result);
      response.is_error_permanent = result == CURLE_PEER_FAILED_VERIFICATION ||
                                    result == CURLE_SSL_CACERT_BADFILE ||
                                    result == CURLE_URL_MALFORMAT;
    }
    curl_easy_reset(handle.get());  // Keeps the connection.
    const std::lock_guard lock(mutex_);
    idle_handles_.push_back(std::move(handle));
    return std::move(response);
  }

 private:
  Handle TakeHandle() {
    const std::lock_guard lock(mutex_);
    if (idle_handles_.empty()) return {curl_easy_init(), curl_easy_cleanup};
    Handle handle = std::move(idle_handles_.back());
    idle_handles_.pop_back();
    return handle;
  }

  std::mutex mutex_;
  std::vector<Handle> idle_handles_;
};

std::unique_ptr<HttpClient> CreateClient() {
  static std::once_flag initialization;
  std::call_once(initialization, [] { curl_global_init(CURL_GLOBAL_DEFAULT); });
  return std::make_unique<CurlClient>();
}

}  // namespace

const HttpModule kFarpipeHttpModule = {CreateClient};

}  // namespace farpipe
