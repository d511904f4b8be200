#include "client/unjoined_workers.h"

#include <algorithm>
#include <chrono>
#include <fstream>
#include <tuple>

#include "client/run_locator.h"
#include "config/config.h"
#include "store/state_directories.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;
using Seconds = std::chrono::duration<double>;

constexpr Seconds kJoinTimeout{30};
// The other workers forget a retired worker after this time too.
constexpr Seconds kRetirementTimeout = std::chrono::hours(24);

std::optional<Seconds> ReadFileAge(const fs::path& path) {
  std::error_code error;
  const fs::file_time_type time = fs::last_write_time(path, error);
  if (error) return std::nullopt;
  return std::max<Seconds>(fs::file_time_type::clock::now() - time, Seconds(0));
}

std::vector<WorkerConfig> ReadClusterWorkers(const fs::path& directory) try {
  return ReadConfig(directory / kResolvedConfigName, {}).cluster.workers;
} catch (const Error&) {
  return {};  // The reporter's own list does not depend on that file.
}

void InsertWorkers(const std::vector<WorkerStatus>& workers, StatusDocument& status) {
  if (workers.empty()) return;
  StatusReport report;
  report.run.workers = workers;
  const StatusDocument document = CreateStatusDocument(report);
  auto& rows = status.at("workers").get_ref<StatusDocument::array_t&>();
  rows.insert(rows.end(), document.at("workers").begin(), document.at("workers").end());
  std::stable_sort(rows.begin(), rows.end(), [](const auto& left, const auto& right) {
    return std::tie(left.at("stage"), left.at("name")) <
           std::tie(right.at("stage"), right.at("name"));
  });
}

}  // namespace

void AddUnjoinedWorkers(const fs::path& directory, StatusDocument& status) {
  const std::optional<Seconds> launch_age = ReadFileAge(directory / kResolvedConfigName);
  if (!launch_age || !fs::is_directory(directory / kWorkersDirectoryName) ||
      std::ifstream(directory / kCommitsName).peek() == EOF || status.at("workers").empty() ||
      status.at("phase") == "finished") {
    return;
  }
  std::vector<WorkerStatus> overdue_workers;
  std::vector<WorkerStatus> starting_workers;
  for (const WorkerConfig& config : ReadClusterWorkers(directory)) {
    const auto has_name = [&](const StatusDocument& worker) {
      return worker.at("name") == config.name;
    };
    if (std::ranges::any_of(status.at("workers"), has_name) ||
        std::ranges::any_of(status.value("departed_workers", StatusDocument::array()), has_name)) {
      continue;
    }
    // A worker writes this file at each start.
    const fs::path path = directory / kWorkersDirectoryName / config.name / kAddressFileName;
    const Seconds start_age = ReadFileAge(path).value_or(*launch_age);
    if (start_age > kRetirementTimeout) continue;
    const Seconds age = std::min(start_age, *launch_age);
    WorkerStatus worker{.name = config.name,
                        .stage = Stage(std::max(config.stage, 0)),
                        .site = config.site,
                        .state = "unreachable",
                        .error = age > kJoinTimeout ? "it has not joined" : "",
                        .unreachable_seconds = age.count()};
    std::ifstream(path) >> worker.address;
    (age > kJoinTimeout ? overdue_workers : starting_workers).push_back(std::move(worker));
  }
  InsertWorkers(overdue_workers, status);
  if (!overdue_workers.empty()) AddDiagnosis(status);
  InsertWorkers(starting_workers, status);
}

}  // namespace farpipe
