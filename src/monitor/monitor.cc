#include "monitor/monitor.h"

#include <nlohmann/json.hpp>

#include "monitor/commit_history.h"
#include "monitor/prometheus.h"
#include "store/state_directories.h"

namespace farpipe {
namespace {

constexpr size_t kMaxCurvePoints = 500;

constexpr const char* kPageHtml =
#include "page/index.html.inc"
    ;
constexpr const char* kPageStyle =
#include "page/status.css.inc"
    ;
constexpr const char* kPageScript =
#include "page/status.js.inc"
    ;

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
  const auto get_status = [locator = std::make_shared<RunLocator>(std::move(locator))] {
    return locator->FindWorker().status;
  };
  const auto format_history =
      [history = std::make_shared<CommitHistory>(directory / kCommitsName,
                                                 config.definition.GetTokensPerStep()),
       links = std::make_shared<nlohmann::json>(DescribeLinks(config.cluster))] {
        nlohmann::json json = history->ReadCurves(kMaxCurvePoints);
        json["links"] = *links;
        return json.dump();
      };
  server_->Start({
      {"/", {"text/html; charset=utf-8", [] { return kPageHtml; }}},
      {"/status.css", {"text/css", [] { return kPageStyle; }}},
      {"/status.js", {"text/javascript; charset=utf-8", [] { return kPageScript; }}},
      {"/status.json", {"application/json", [=] { return FormatStatusJson(get_status()); }}},
      {"/history.json", {"application/json", format_history}},
      {"/metrics",
       {"text/plain; version=0.0.4", [=] { return FormatPrometheusMetrics(get_status()); }}},
  });
}

}  // namespace farpipe
