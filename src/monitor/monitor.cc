#include "monitor/monitor.h"

#include <nlohmann/json.hpp>

#include "monitor/commit_history.h"
#include "monitor/prometheus.h"
#include "store/state_directories.h"

namespace farpipe {
namespace {

constexpr size_t kMaxCurvePoints = 500;
constexpr std::chrono::seconds kPageLifetime{4};  // A page polls every second.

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
// Browsers throttle the timers of a hidden page, but not those of its web worker.
constexpr const char* kTimerScript = "setInterval(postMessage, 1000, null);";

nlohmann::json DescribeLinks(const ClusterConfig& cluster) {
  nlohmann::json links = nlohmann::json::array();
  for (const LinkConfig& link : cluster.links) {
    links.push_back({{"sites", link.sites}, {"mbit_per_second", link.mbit_per_second}});
  }
  return links;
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
                    const Config& config) {
  if (!server_) return;
  const auto get_status = [this, directory,
                           locator = std::make_shared<RunLocator>(std::move(locator))] {
    return GetStatus(*locator, directory);
  };
  const auto read_history = [history = std::make_shared<CommitHistory>(
                                 directory / kCommitsName, config.definition.GetTokensPerStep()),
                             cluster = config.cluster] {
    nlohmann::json json = history->ReadCurves(kMaxCurvePoints);
    json["links"] = DescribeLinks(cluster);
    return json;
  };
  const auto format_page_data = [=, this] {
    {
      const std::lock_guard lock(mutex_);
      page_expiry_time_ = Clock::now() + kPageLifetime;
    }
    const StatusDocument status = get_status();
    std::string text = fmt::format(R"({{"status":{},"history":{}}})", FormatStatusJson(status),
                                   read_history().dump());
    const std::lock_guard lock(mutex_);
    const bool has_ended = status.contains("has_ended");
    page_expiry_time_ = has_ended ? Clock::time_point() : Clock::now() + kPageLifetime;
    end_fetched_.notify_all();
    return text;
  };
  server_->Start({
      {"/", {"text/html; charset=utf-8", [] { return kPageHtml; }}},
      {"/status.css", {"text/css", [] { return kPageStyle; }}},
      {"/status.js", {"text/javascript; charset=utf-8", [] { return kPageScript; }}},
      {"/status.json", {"application/json", [=] { return FormatStatusJson(get_status()); }}},
      {"/history.json", {"application/json", [=] { return read_history().dump(); }}},
      {"/page.json", {"application/json", format_page_data}},
      {"/charts.js", {"text/javascript; charset=utf-8", [] { return kChartScript; }}},
      {"/timer.js", {"text/javascript", [] { return kTimerScript; }}},
      {"/metrics",
       {"text/plain; version=0.0.4", [=] { return FormatPrometheusMetrics(get_status()); }}},
  });
}

StatusDocument Monitor::GetStatus(RunLocator& locator, const std::filesystem::path& directory) {
  std::unique_lock lock(mutex_);
  if (end_phase_.empty()) {
    lock.unlock();
    StatusDocument status = locator.GetStatus();
    if (status.at("phase") == "not_running") throw Error("no worker answers");
    return status;
  }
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
  if (Clock::now() >= page_expiry_time_) return;
  end_fetched_.wait_for(lock, kPageLifetime, [this] { return Clock::now() >= page_expiry_time_; });
  lock.unlock();
  std::this_thread::sleep_for(std::chrono::milliseconds(200));  // The response is being sent.
}

}  // namespace farpipe
