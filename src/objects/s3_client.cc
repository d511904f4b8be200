#include "objects/s3_client.h"

#include <algorithm>
#include <cctype>
#include <random>
#include <thread>

#include "base/loadable_module.h"
#include "objects/object_store.h"
#include "objects/s3_signature.h"

namespace farpipe {
namespace {

using Clock = std::chrono::steady_clock;
using std::chrono::milliseconds;

constexpr milliseconds kFirstBackoff{100};
constexpr milliseconds kMaxBackoff{20'000};
constexpr milliseconds kCancellationPollInterval{20};
// No attempt but the second starts later, so that a hung server is reported after three timeouts.
constexpr std::chrono::seconds kRetryDeadline{80};
constexpr milliseconds kCleanupTimeout{1000};
// Another program may renew temporary credentials in the shared file.
constexpr std::chrono::seconds kCredentialsLifetime{1};
constexpr std::time_t kMaxClockOffsetSeconds = 240;

std::unique_ptr<HttpClient> CreateHttpClient() {
  return static_cast<const HttpModule*>(
             LoadModuleSymbol("libfarpipe_http.so", FARPIPE_HTTP_SYMBOL, "S3 client"))
      ->create_client();
}

bool IsTransientError(int status, const std::string& code) {
  // The last three mean that the request's body was damaged on its way.
  static constexpr std::array<std::string_view, 9> kCodes = {
      "InternalError",  "ServiceUnavailable", "SlowDown",
      "RequestTimeout", "OperationAborted",   "ConditionalRequestConflict",
      "BadDigest",      "InvalidDigest",      "IncompleteBody"};
  return status == 408 || status == 429 || status == 500 || (status >= 502 && status <= 504) ||
         std::ranges::count(kCodes, code) > 0;
}

// Servers quote parts of a request in their errors.
std::string SanitizeServerText(std::string text, const AwsCredentials& credentials) {
  constexpr std::string_view kReplacement = "[redacted]";
  constexpr size_t kMaxLength = 300;
  for (const std::string* secret :
       {&credentials.session_token, &credentials.secret_access_key, &credentials.access_key_id}) {
    for (size_t offset = 0;
         !secret->empty() && (offset = text.find(*secret, offset)) != std::string::npos;
         offset += kReplacement.size()) {
      text.replace(offset, secret->size(), kReplacement);
    }
  }
  std::ranges::replace_if(
      text, [](unsigned char code) { return std::isprint(code) == 0; }, ' ');
  return text.substr(0, kMaxLength);
}

std::string DescribeServerError(const S3Response& response, const AwsCredentials& credentials) {
  const int status = response.http.status;
  std::string text = fmt::format("HTTP {}", status);
  if (!response.error_code.empty()) {
    text += SanitizeServerText(
        fmt::format(" {}: {}", response.error_code, response.document.GetChildText("Message")),
        credentials);
  }
  if (response.error_code == "NoSuchBucket") return text + " (create the bucket first)";
  if (status != 401 && status != 403 && response.error_code != "ExpiredToken") return text;
  return fmt::format("{} ({} {})", text,
                     credentials.access_key_id.empty() ? "no credentials were found in"
                                                       : "check the credentials in",
                     credentials.origin);
}

}  // namespace

struct S3Client::Attempt {
  S3Response response;
  std::string endpoint;
  std::string error;  // Empty after a success or an expected error.
  bool is_transient = true;
  bool has_corrected_state = false;
};

std::optional<std::time_t> ParseUtcTime(const std::string& text, const char* format) {
  std::tm fields{};
  if (strptime(text.c_str(), format, &fields) == nullptr) return std::nullopt;
  return timegm(&fields);
}

std::optional<std::time_t> FindServerTime(const HttpResponse& response) {
  return ParseUtcTime(response.GetHeader("date"), "%a, %d %b %Y %H:%M:%S");
}

void S3Client::LoadSettings() {
  const std::lock_guard lock(mutex_);
  if (http_client_) return;
  settings_ = ReadAwsSettings();
  signing_state_ = {settings_.credentials, settings_.region};
  http_client_ = CreateHttpClient();
}

S3Client::SigningState S3Client::GetSigningState() {
  const std::lock_guard lock(mutex_);
  if (Clock::now() - signing_state_.read_time < kCredentialsLifetime) return signing_state_;
  signing_state_.read_time = Clock::now();
  try {
    AwsCredentials credentials = ReadAwsSettings().credentials;
    if (!credentials.access_key_id.empty()) signing_state_.credentials = std::move(credentials);
  } catch (const Error&) {
    return signing_state_;  // The file is being rewritten.
  }
  return signing_state_;
}

bool S3Client::CorrectSigningState(const S3Response& response, const SigningState& used_state) {
  const std::lock_guard lock(mutex_);
  bool has_changed = false;
  if (const std::optional<std::time_t> server_time = FindServerTime(response.http)) {
    const std::time_t offset_seconds = *server_time - std::time(nullptr);
    if (std::abs(offset_seconds - used_state.clock_offset_seconds) > kMaxClockOffsetSeconds) {
      signing_state_.clock_offset_seconds = offset_seconds;
      has_changed = true;
    }
  }
  std::string region = response.http.GetHeader("x-amz-bucket-region");
  if (region.empty()) region = response.document.GetChildText("Region");
  if (IsRegionName(region) && region != used_state.region) {
    signing_state_.region = region;
    has_changed = true;
  }
  return has_changed;
}

S3Client::Attempt S3Client::SendAttempt(const S3Request& request) {
  const SigningState state = GetSigningState();
  const BucketAddress address = GetBucketAddress(settings_.endpoint_url, state.region, bucket_);
  std::string path = address.path;
  if (!request.key.empty() || path.empty()) path += "/" + EncodeUrlText(request.key, "/");
  const std::string query = FormatQuery(request.query);
  Attempt attempt{.endpoint = fmt::format("{}://{}", address.scheme, address.host)};
  const bool is_last_cleanup = request.is_cleanup && is_cancelled_;
  HttpRequest http{
      .method = request.method,
      .url = attempt.endpoint + path + (query.empty() ? "" : "?" + query),
      .headers = request.headers,
      .body = request.body,
      .range_output = request.range_output,
      .ca_bundle_path = settings_.ca_bundle_path,
      .progress_timeout = is_last_cleanup ? kCleanupTimeout : settings_.progress_timeout,
      .is_cancelled = is_last_cleanup ? nullptr : &is_cancelled_};
  http.headers["host"] = address.host;
  // The signature covers a body through its Content-MD5, which more servers check.
  http.headers["x-amz-content-sha256"] = "UNSIGNED-PAYLOAD";
  if (!state.credentials.access_key_id.empty()) {
    SignRequest({request.method, path, query, state.region,
                 std::time(nullptr) + state.clock_offset_seconds},
                state.credentials, http.headers);
  }

  S3Response& response = attempt.response;
  response.http = http_client_->SendRequest(http);
  const int status = response.http.status;
  if (status == 0) {
    attempt.error = response.http.error;
    attempt.is_transient = !response.http.is_error_permanent;
    return attempt;
  }
  const bool has_success_status = status / 100 == 2;
  // The body of a 200 may be an error too.
  response.document = ParseXml(response.http.body).value_or(XmlElement());
  if (response.document.name == "Error") {
    response.error_code = response.document.GetChildText("Code");
    if (request.expected_errors.contains(response.error_code)) return attempt;
  } else if (has_success_status) {
    try {
      if (!request.root_name.empty() && response.document.name != request.root_name) {
        throw Error("it is no complete {}", request.root_name);
      }
      if (request.parse_response) request.parse_response(response);
    } catch (const Error& error) {
      attempt.error = fmt::format("the response is malformed: {}", error.what());
    }
    return attempt;
  }
  attempt.error = DescribeServerError(response, state.credentials);
  attempt.is_transient = IsTransientError(status, response.error_code);
  attempt.has_corrected_state = !attempt.is_transient && CorrectSigningState(response, state);
  return attempt;
}

void S3Client::WaitBeforeRetry(int attempt_count) const {
  const milliseconds max_delay =
      std::min<milliseconds>(kMaxBackoff, kFirstBackoff * (1 << std::min(attempt_count - 1, 10)));
  std::random_device random;
  const Clock::time_point deadline = Clock::now() + milliseconds(random() % max_delay.count());
  while (!is_cancelled_ && Clock::now() < deadline) {
    std::this_thread::sleep_until(std::min(deadline, Clock::now() + kCancellationPollInterval));
  }
}

S3Response S3Client::SendRequest(const S3Request& request, const std::string& description) {
  constexpr int kMaxCorrectionCount = 2;
  LoadSettings();
  const Clock::time_point deadline = Clock::now() + kRetryDeadline;
  int attempt_count = 0;
  int correction_count = 0;
  while (!is_cancelled_ || (request.is_cleanup && attempt_count == 0)) {
    Attempt attempt = SendAttempt(request);
    if (attempt.error.empty()) return std::move(attempt.response);
    if (attempt.has_corrected_state && ++correction_count <= kMaxCorrectionCount) continue;
    ++attempt_count;
    if (is_cancelled_) break;
    if (!attempt.is_transient) {
      throw Error("cannot {} at {}: {}", description, attempt.endpoint, attempt.error);
    }
    if (attempt_count >= settings_.max_attempt_count ||
        (attempt_count > 1 && Clock::now() > deadline)) {
      throw StoreUnavailableError("cannot {} at {}: {}", description, attempt.endpoint,
                                  attempt.error);
    }
    WaitBeforeRetry(attempt_count);
  }
  throw Error("cannot {}: the requests were cancelled", description);
}

}  // namespace farpipe
