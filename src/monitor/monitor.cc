#include "monitor/monitor.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "client/disk_status.h"
#include "monitor/commit_history.h"
#include "monitor/prometheus.h"
#include "monitor/rate_limited_value.h"
#include "store/run_directory.h"
#include "store/state_directories.h"

namespace farpipe {
namespace {

constexpr size_t kMaxCurvePoints = 500;
constexpr std::chrono::seconds kPageLifetime{4};  // A page polls every second.
constexpr size_t kMaxPageIdBytes = 64;

constexpr const char* kPageHtml =
#include "page/index.html.inc"
    ;
constexpr const char* kPageStyle =
#include "page/status.css.inc"
    ;
constexpr const char* kPageScript =
#include "page/status.js.inc"
    ;

constexpr const char* kChartScript =
#include "page/charts.js.inc"
    ;
constexpr const char* kMeterScript =
#include "page/meters.js.inc"
    ;
// Browsers throttle the timers of a hidden page, but not those of its web worker.
constexpr const char* kTimerScript = "setInterval(postMessage, 1000, null);";

// Formats one status at most once in each format, however many requests share it.
class FormattedStatus {
 public:
  explicit FormattedStatus(StatusDocument document) : document_(std::move(document)) {}

  const StatusDocument& document() const { return document_; }
  const std::string& GetJson() {
    if (json_.empty()) json_ = FormatStatusJson(document_);
    return json_;
  }
  const std::string& GetMetrics() {
    if (metrics_.empty()) metrics_ = FormatPrometheusMetrics(document_);
    return metrics_;
  }

 private:
  StatusDocument document_;
  std::string json_;
  std::string metrics_;
};

nlohmann::json DescribeLinks(const ClusterConfig& cluster) {
  nlohmann::json links = nlohmann::json::array();
  for (const LinkConfig& link : cluster.links) {
    links.push_back({{"sites", link.sites}, {"mbit_per_second", link.mbit_per_second}});
  }
  return links;
}

// Throws Error with the reason unless the worker `own_name`, or every reachable one, has joined,
// has its states, and is not about to leave. Other workers' faults do not count: a restart of this
// one would not repair them.
void CheckReadiness(const StatusDocument& status, const WorkerName& own_name) {
  if (status.at("phase") == kStartingPhase || status.contains("has_ended")) {
    throw Error("the phase is {}", status.at("phase").get<std::string>());
  }
  for (const StatusDocument& worker : status.at("workers")) {
    const std::string name = worker.at("name");
    const std::string state = worker.at("state");
    if ((own_name.empty() || name == own_name) &&
        (state == "catching_up" || state == kDrainingState || state == "excluded")) {
      throw Error("the state of worker {} is {}", name, state);
    }
  }
}

}  // namespace

Monitor::Monitor(const std::string& address) {
  if (address == "off") return;
  const bool is_port = address.find_first_not_of("0123456789") == std::string::npos;
  const Address parsed = ParseAddress(is_port ? "127.0.0.1:" + address : address);
  server_ = std::make_unique<HttpServer>(parsed);
  url_ = fmt::format("http://{}/", FormatAddress({parsed.host, server_->port()}));
}

void Monitor::Start(RunLocator locator, const std::filesystem::path& directory,
                    const Config& config, const WorkerName& own_name) {
  if (!server_) return;
  const auto live_status = std::make_shared<RateLimitedValue<std::shared_ptr<FormattedStatus>>>(
      [locator = std::make_shared<RunLocator>(std::move(locator))] {
        StatusDocument status = locator->GetStatus();
        if (status.at("phase") == "not_running") throw Error("no worker answers");
        return std::make_shared<FormattedStatus>(std::move(status));
      });
  const auto get_status = [this, directory, live_status] {
    std::optional<StatusDocument> status = ReadEndStatus(directory);
    return status ? std::make_shared<FormattedStatus>(*std::move(status)) : live_status->GetValue();
  };
  const auto read_history = [history = std::make_shared<CommitHistory>(directory / kCommitsName),
                             tokens_per_step = config.definition.GetTokensPerStep(), directory,
                             cluster = config.cluster] {
    // A live fork changes the directory's history, and not the configuration of `launch`.
    std::vector<ForkSummary> line = SummarizeLine(ReadRunHistory(directory));
    if (line.empty()) line.push_back({.tokens_per_step = tokens_per_step});
    nlohmann::json json = history->ReadCurves(kMaxCurvePoints, line);
    json["links"] = DescribeLinks(cluster);
    return json.dump();
  };
  const auto history = std::make_shared<RateLimitedValue<std::string>>(read_history);
  const auto format_page_data = [=, this](const std::string& page_id) {
    RecordPageRequest(page_id, /*has_seen_end=*/false);
    const std::shared_ptr<FormattedStatus> status = get_status();
    const bool has_ended = status->document().contains("has_ended");
    // A page keeps the curves that it gets with the end.
    std::string text = fmt::format(R"({{"status":{},"history":{}}})", status->GetJson(),
                                   has_ended ? read_history() : history->GetValue());
    RecordPageRequest(page_id, has_ended);
    return text;
  };
  const auto check_readiness = [=](auto&&) {
    CheckReadiness(get_status()->document(), own_name);
    return "ready\n";
  };
  const auto serve_text = [](const char* text) { return [text](auto&&) { return text; }; };
  constexpr const char* kScriptType = "text/javascript; charset=utf-8";
  server_->Start({
      {"/", {"text/html; charset=utf-8", serve_text(kPageHtml)}},
      {"/status.css", {"text/css", serve_text(kPageStyle)}},
      {"/status.js", {kScriptType, serve_text(kPageScript)}},
      {"/charts.js", {kScriptType, serve_text(kChartScript)}},
      {"/meters.js", {kScriptType, serve_text(kMeterScript)}},
      {"/timer.js", {kScriptType, serve_text(kTimerScript)}},
      {"/status.json", {"application/json", [=](auto&&) { return get_status()->GetJson(); }}},
      {"/history.json", {"application/json", [=](auto&&) { return history->GetValue(); }}},
      {"/page.json", {"application/json", format_page_data}},
      {"/readyz", {"text/plain; charset=utf-8", check_readiness}},
      {"/metrics",
       {"text/plain; version=0.0.4", [=](auto&&) { return get_status()->GetMetrics(); }}},
  });
}

void Monitor::RecordPageRequest(const std::string& page_id, bool has_seen_end) {
  const std::lock_guard lock(mutex_);
  const Clock::time_point now = Clock::now();
  std::erase_if(page_expiry_times_, [&](const auto& page) { return page.second <= now; });
  if (has_seen_end) {
    page_expiry_times_.erase(page_id);
    end_fetched_.notify_all();
  } else {
    page_expiry_times_[page_id.substr(0, kMaxPageIdBytes)] = now + kPageLifetime;
  }
}

std::optional<StatusDocument> Monitor::ReadEndStatus(const std::filesystem::path& directory) {
  std::unique_lock lock(mutex_);
  if (end_phase_.empty()) return std::nullopt;
  lock.unlock();  // The end is set only once.
  StatusReport report = ReadStatusFromDisk(directory);
  report.run.phase = end_phase_;
  report.run.waiting_for = end_message_;
  StatusDocument status = CreateStatusDocument(report);
  status["has_ended"] = true;
  return status;
}

void Monitor::AnnounceEnd(const std::string& phase, const std::string& message) {
  std::unique_lock lock(mutex_);
  end_phase_ = phase;
  end_message_ = message;
  const auto has_no_open_page = [this] {
    return std::ranges::all_of(page_expiry_times_,
                               [](const auto& page) { return page.second <= Clock::now(); });
  };
  if (has_no_open_page()) return;
  end_fetched_.wait_for(lock, kPageLifetime, has_no_open_page);
  lock.unlock();
  std::this_thread::sleep_for(std::chrono::milliseconds(200));  // The response is being sent.
}

}  // namespace farpipe
