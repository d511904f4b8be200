#include "launcher/local_cluster.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <csignal>
#include <nlohmann/json.hpp>

#include "base/log_output.h"
#include "base/memory_size.h"
#include "launcher/core_reservation.h"

namespace farpipe {
namespace {

using State = LocalWorker::State;

constexpr std::chrono::milliseconds kPollInterval{250};
constexpr std::chrono::seconds kExitTimeout{3};
constexpr int kJoinAddressesPerSite = 3;
constexpr size_t kManyWorkersCount = 64;

// Otherwise every stop by a speed limiter would wake the launcher.
void IgnoreChildStops() {
  struct sigaction action {};
  sigaction(SIGCHLD, nullptr, &action);
  action.sa_flags |= SA_NOCLDSTOP | SA_RESTART;
  CheckSystemCall(sigaction(SIGCHLD, &action, nullptr), "configure SIGCHLD");
}

// Pinning only some workers would leave the others to compete with them.
bool CanPinAllWorkers(const ClusterConfig& cluster) {
  int core_count = 0;
  for (const WorkerConfig& worker : cluster.workers) core_count += worker.threads;
  return !CoreReservation(core_count).cores().empty();
}

}  // namespace

LocalCluster::LocalCluster(const LaunchOptions& options, const FaultSchedule& schedule,
                           OutputDirectory& output)
    : options_(options),
      output_(output),
      initial_step_(output.report().GetLastStep()),
      network_(schedule, options.config.cluster.links),
      signals_(io_context_, SIGCHLD, SIGINT, SIGTERM),
      poll_timer_(io_context_),
      injector_(io_context_, schedule, workers_, options.config.cluster.workers.size(), network_,
                output.path()),
      statistics_(options.config) {
  IgnoreChildStops();
  const bool pins_cores = options.pins_cores && CanPinAllWorkers(options.config.cluster);
  // Among many runnable workers, the proxy and the speed limiters would get too little CPU time.
  const int nice_increment = schedule.workers.size() > kManyWorkersCount ? 19 : 0;
  for (const WorkerConfig& config : schedule.workers) {
    worker_index_by_name_[config.name] = static_cast<int>(workers_.size());
    workers_.emplace_back(io_context_,
                          LocalWorker::Options{.config = config,
                                               .directory = output.GetWorkerDirectory(config.name),
                                               .proxy_token = network_.proxy_token(),
                                               .restarts = options.restarts_workers,
                                               .pins_cores = pins_cores,
                                               .nice_increment = nice_increment,
                                               .has_fault_schedule = !schedule.faults.empty()},
                          static_cast<LocalWorker::Delegate&>(*this));
  }
}

// All workers die at once, instead of each while the others still compete with it for the cores.
LocalCluster::~LocalCluster() { KillWorkers(); }

void LocalCluster::KillWorkers() const {
  for (const LocalWorker& worker : workers_) worker.Kill();
}

// A paused worker could not read the signal.
void LocalCluster::DrainWorkers() {
  injector_.Stop();
  for (LocalWorker& worker : workers_) {
    worker.SetPaused(false);
    worker.Drain(/*restarts=*/false);
  }
  exit_deadline_ = std::chrono::steady_clock::now() +
                   std::chrono::milliseconds(options_.config.runtime.grace_period_ms);
}

void LocalCluster::RunWorkers() {
  WaitForSignal();
  injector_.StartWorkers(initial_step_);
  PollPeriodically();
  io_context_.run();
  KillWorkers();
  for (LocalWorker& worker : workers_) worker.Stop();
}

std::vector<std::string> LocalCluster::BuildCommandLine(const LocalWorker& worker) {
  const WorkerConfig& config = worker.config();
  const int index = worker_index_by_name_.at(config.name);
  output_.PrepareWorkerDirectory(worker.directory());
  std::vector<std::string> arguments = {
      options_.program_path,
      "worker",
      output_.GetConfigPath(),
      "--name=" + config.name,
      // The workers share this machine.
      fmt::format("--memory-mib={}",
                  std::max<size_t>((GetMemorySizeBytes() >> 20) / workers_.size(), 1)),
      "--site=" + config.site,
      "--machine=" + config.name,  // Each worker emulates one.
      "--state-dir=" + worker.directory().string(),
      "--secret-file=" + output_.GetSecretPath().string(),
      fmt::format("--threads={}", config.threads),
      "--monitor=off",
      "--listen=" + network_.GetAddress(index),
      fmt::format("--join={}", fmt::join(ListJoinAddresses(index), ",")),
      "--proxy=" + network_.GetProxyAddress(index),
      fmt::format("--no-proxy={}", fmt::join(network_.ListDirectAddresses(index), ",")),
  };
  if (config.stage != kNoHomeStage) arguments.push_back(fmt::format("--stage={}", config.stage));
  if (options_.writes_trace) {
    const std::string name = fmt::format("{}.{}.json", config.name, worker.start_count());
    arguments.push_back("--trace=" + (output_.GetTraceDirectory() / name).string());
  }
  return arguments;
}

// The next few members of each site, in cyclic order: the joins connect every site by itself, and
// no worker receives more than a few of them.
std::vector<std::string> LocalCluster::ListJoinAddresses(int worker_index) const {
  const int worker_count = static_cast<int>(workers_.size());
  std::map<std::string, std::vector<int>> members_by_site;
  for (int index = 0; index < worker_count; ++index) {
    if (injector_.IsMember(index)) members_by_site[workers_[index].config().site].push_back(index);
  }
  const std::vector<int>& own_site = members_by_site[workers_[worker_index].config().site];
  const size_t rank = std::find(own_site.begin(), own_site.end(), worker_index) - own_site.begin();
  std::vector<std::string> addresses;
  for (const auto& [site, members] : members_by_site) {
    for (size_t offset = 1; offset <= std::min<size_t>(kJoinAddressesPerSite, members.size());
         ++offset) {
      addresses.push_back(network_.GetAddress(members[(rank + offset) % members.size()]));
    }
  }
  return addresses;
}

void LocalCluster::OnReport(const LocalWorker& worker, const WorkerReport& previous,
                            const WorkerReport& report) {
  if (report.run_index > output_.config().GetRunIndex() && output_.FollowFork(worker.directory())) {
    LogToStdout("{}", DescribeFork(output_.config().history));
    initial_step_ = output_.report().GetLastStep();
    initial_link_bytes_ = network_.GetLinkByteCounts();
    statistics_ = ClusterStatistics(output_.config());
  }
  if (report.run_index != output_.config().GetRunIndex()) return;
  statistics_.AddReport(worker.config(),
                        previous.run_index == report.run_index ? previous : WorkerReport(), report);
  RunReport& run_report = output_.report();
  run_report.AddOrthogonalityError(report.max_orthogonality_error);
  for (const StateInfo& state : report.states) run_report.AddStateMetrics(state);
  const Step last_step = run_report.GetLastStep();
  for (const CommitRecord& record : report.commits) {
    if (record.step > run_report.GetLastStep()) {
      if (const auto ratio = statistics_.ComputeMinCompressionRatio(std::nullopt)) {
        run_report.SetCompressionRatio(*ratio);
      }
    }
    output_.AddCommit(record, /*is_backlog=*/record.step < report.commits.back().step);
  }
  for (const CommitRecord& record : report.uncommitted) run_report.AddUncommittedStep(record);
  if (run_report.GetLastStep() > last_step) injector_.OnCommit(run_report.GetLastStep());
}

void LocalCluster::OnExit(const LocalWorker& worker) {
  if (worker.state() == State::kEnded) {
    injector_.Stop();
    if (!exit_deadline_) exit_deadline_ = std::chrono::steady_clock::now() + kExitTimeout;
    return;
  }
  if (interrupt_signal_ != 0) return;
  const std::string message =
      fmt::format("worker {}: {}", worker.config().name, worker.exit_description());
  // The run continues after a worker's failure as long as its stage has another.
  const auto can_serve_stage = [&](const LocalWorker& other) {
    return (other.config().stage == kNoHomeStage || worker.config().stage == kNoHomeStage ||
            statistics_.GetHostedStages(other.config()).contains(worker.config().stage)) &&
           other.state() != State::kFailed &&
           injector_.IsMember(worker_index_by_name_.at(other.config().name));
  };
  if (std::any_of(workers_.begin(), workers_.end(), can_serve_stage) || !failure_.empty()) {
    LogToStderr("{}; {}", message,
                worker.state() == State::kRestarting ? "restarting it" : "not restarting it");
  } else {
    failure_ = message;
    failure_kind_ = worker.failure_kind();
  }
}

void LocalCluster::WaitForSignal() {
  signals_.async_wait([this](const asio::error_code& /*error*/, int signal_number) {
    if (signal_number != SIGCHLD) {
      const bool is_first_signal = std::exchange(interrupt_signal_, signal_number) == 0;
      if (!is_first_signal || signal_number != SIGTERM) return io_context_.stop();
      DrainWorkers();
    }
    for (LocalWorker& worker : workers_) worker.PollExit();
    CheckForEnd();
    WaitForSignal();
  });
}

void LocalCluster::PollPeriodically() {
  poll_timer_.expires_after(kPollInterval);
  poll_timer_.async_wait([this](const asio::error_code& /*error*/) {
    network_.GetLinkByteCounts();  // Throws if the proxy has died.
    CheckForEnd();
    PollPeriodically();
  });
}

void LocalCluster::CheckForEnd() {
  const bool has_active_worker = std::any_of(
      workers_.begin(), workers_.end(), [](const LocalWorker& other) { return other.IsActive(); });
  const bool is_idle = !has_active_worker && !injector_.HasPendingTimer();
  if (is_idle && !exit_deadline_ && !output_.IsRunFinished() && failure_.empty()) {
    failure_ = "every worker has exited; run the same command again to resume";
  }
  const bool is_overdue = exit_deadline_ && std::chrono::steady_clock::now() > *exit_deadline_;
  if (is_idle || is_overdue || !failure_.empty()) io_context_.stop();
}

std::string LocalCluster::DescribeUnmirroredEnd() const {
  const auto worker =
      std::ranges::find(workers_, kWorkerUnmirroredExitStatus, &LocalWorker::exit_code);
  if (worker == workers_.end()) return "";
  return fmt::format("worker {}: {}", worker->config().name, worker->exit_description());
}

bool LocalCluster::HasMirroredEnd() const {
  return std::ranges::count(workers_, EXIT_SUCCESS, &LocalWorker::exit_code) > 0;
}

nlohmann::json LocalCluster::BuildSummary() {
  const int64_t step_count = output_.report().GetLastStep() - initial_step_;
  nlohmann::json summary = nlohmann::json::object();
  if (step_count > 0) {
    std::vector<WorkerConfig> members;
    for (int index = 0; index < std::ssize(workers_); ++index) {
      if (injector_.IsMember(index)) members.push_back(workers_[index].config());
    }
    LinkByteCounts link_bytes = network_.GetLinkByteCounts();
    for (const auto& [sites, bytes] : initial_link_bytes_) link_bytes[sites] -= bytes;
    summary = statistics_.BuildSummary(step_count, output_.IsRunFinished(), members, link_bytes);
  }
  for (const LocalWorker& worker : workers_) {
    nlohmann::json& entry = summary["workers"][worker.config().name];
    const std::set<int> stages = statistics_.GetHostedStages(worker.config());
    const int home_stage = worker.config().stage;
    entry["stage"] = home_stage == kNoHomeStage && !stages.empty() ? *stages.begin() : home_stage;
    entry["hosted_stages"] = stages;
    entry["start_count"] = worker.start_count();
    entry["pinned"] = worker.is_pinned();
    if (worker.state() == State::kFailed) entry["error"] = worker.exit_description();
  }
  return summary;
}

}  // namespace farpipe
