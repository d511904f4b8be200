#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>

#include "objects/aws_settings.h"
#include "objects/http_module.h"
#include "objects/xml_element.h"

namespace farpipe {

struct S3Response {
  HttpResponse http;
  XmlElement document;     // The body of an error, or of a request with a `root_name`.
  std::string error_code;  // Empty, or one of S3Request::expected_errors.
};

struct S3Request {
  std::string method;
  std::string key;  // Within the bucket. Empty for a request about the bucket.
  std::map<std::string, std::string> query;
  HttpHeaders headers;
  ByteSpan body;
  std::span<uint8_t> range_output;  // See HttpRequest.
  std::string root_name;            // Of the response's document, if it must have one.
  std::set<std::string> expected_errors;
  // Throws Error if a successful response is malformed, which is then retried. May be null.
  std::function<void(const S3Response&)> parse_response;
  // Makes one short attempt if the client has been cancelled.
  bool is_cleanup = false;
};

// Signs and sends the requests to one bucket, and retries them by S3's rules. Thread-safe.
class S3Client {
 public:
  explicit S3Client(std::string bucket) : bucket_(std::move(bucket)) {}

  // `description` completes "cannot ...". Throws StoreUnavailableError if every attempt has failed
  // transiently, and Error for a refusal or for unusable settings. No message has a credential.
  S3Response SendRequest(const S3Request& request, const std::string& description);
  void CancelRequests() { is_cancelled_ = true; }

  // Requires a successful request.
  bool UsesTls() const { return !settings_.endpoint_url.starts_with("http://"); }

 private:
  struct Attempt;

  // The settings that change.
  struct SigningState {
    AwsCredentials credentials;
    std::string region;
    std::time_t clock_offset_seconds = 0;
    std::chrono::steady_clock::time_point read_time = std::chrono::steady_clock::now();
  };

  // Reads the settings and loads the module, unless an earlier call has. Throws Error.
  void LoadSettings();
  SigningState GetSigningState();
  Attempt SendAttempt(const S3Request& request);
  // Adopts the server's time or the bucket's region after a refusal. Returns whether the next
  // attempt differs from the one that used `used_state`.
  bool CorrectSigningState(const S3Response& response, const SigningState& used_state);
  void WaitBeforeRetry(int attempt_count) const;

  const std::string bucket_;
  // These two are constant after LoadSettings.
  AwsSettings settings_;
  std::unique_ptr<HttpClient> http_client_;
  std::atomic<bool> is_cancelled_ = false;
  std::mutex mutex_;
  SigningState signing_state_;
};

// Parses a time in UTC with a format of strptime.
std::optional<std::time_t> ParseUtcTime(const std::string& text, const char* format);
// Returns the time of the response's Date header.
std::optional<std::time_t> FindServerTime(const HttpResponse& response);

}  // namespace farpipe
