#include "launcher/local_worker.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <array>
#include <asio/posix/stream_descriptor.hpp>
#include <asio/read.hpp>
#include <csignal>
#include <fstream>

#include "base/permissions.h"
#include "launcher/core_reservation.h"
#include "launcher/speed_limiter.h"
#include "store/files.h"
#include "transport/proxy_token.h"
#include "worker/injected_faults.h"

namespace farpipe {
namespace {

constexpr std::chrono::milliseconds kRestartDelay{100};  // Doubles with each consecutive crash.
constexpr int kMaxCrashCount = 5;

// Other signals come from outside the worker.
bool IsCrashSignal(int signal_number) {
  return signal_number == SIGSEGV || signal_number == SIGABRT || signal_number == SIGBUS ||
         signal_number == SIGILL || signal_number == SIGFPE;
}

// Not WriteTextFile: its fsync would stall the launcher behind the workers' saves, and the worker
// writes the same file through the same temporary name.
void WritePidFile(const std::filesystem::path& directory, pid_t pid) {
  std::ofstream(directory / "pid.new") << pid << '\n';
  std::filesystem::rename(directory / "pid.new", directory / "pid");
}

std::string ReadLastLine(const std::filesystem::path& path) {
  std::ifstream file(path);
  std::string last_line;
  for (std::string line; std::getline(file, line);) {
    if (!line.empty()) last_line = line;
  }
  constexpr std::string_view kErrorPrefix = "farpipe: error: ";
  return last_line.substr(last_line.starts_with(kErrorPrefix) ? kErrorPrefix.size() : 0);
}

}  // namespace

// Members are destroyed in reverse order: the limiter before the child is reaped.
struct LocalWorker::Process {
  CoreReservation cores;
  asio::posix::stream_descriptor report_pipe;
  std::optional<ChildProcess> child;
  // Not a thread, which would be suspended with the launcher, perhaps while the worker is stopped.
  std::optional<ChildProcess> limiter;
  std::string program_path;
  double running_fraction = 1;
  Bytes unparsed_bytes;
  WorkerReport last_report;
  int report_count = 0;
  bool is_paused = false;
  bool is_draining = false;
  bool restarts = true;

  Process(asio::io_context& io_context, int core_count)
      : cores(core_count), report_pipe(io_context) {}

  // 0 pauses the process, and 1 lifts the limit.
  void SetRunningFraction(double fraction) {
    if (std::exchange(running_fraction, fraction) == fraction) return;
    limiter.reset();  // It sends no signal after this.
    killpg(child->pid(), fraction > 0 ? SIGCONT : SIGSTOP);
    if (fraction <= 0 || fraction >= 1) return;
    limiter.emplace(
        ProcessOptions{.arguments = {program_path, kLimitSpeedCommand, fmt::to_string(child->pid()),
                                     fmt::to_string(fraction)}});
  }
};

LocalWorker::LocalWorker(asio::io_context& io_context, Options options, Delegate& delegate)
    : io_context_(io_context),
      options_(std::move(options)),
      delegate_(delegate),
      restart_timer_(io_context),
      fault_file_(CheckSystemCall(memfd_create("faults", MFD_CLOEXEC), "create a file")) {}

LocalWorker::~LocalWorker() = default;

void LocalWorker::Start() {
  if (process_) return;
  if (!std::filesystem::exists(directory())) {
    CreateDurableDirectory(GetPosixFileSystem(), directory());
    DenyOtherUsers(directory());
  }
  const std::filesystem::path output_path = directory() / kWorkerOutputName;
  const FileDescriptor output(
      CheckSystemCall(open(output_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644),
                      "open " + output_path.string()));
  auto process = std::make_unique<Process>(io_context_, options_.pins_cores ? config().threads : 0);
  std::array<int, 2> pipe_ends{};
  CheckSystemCall(pipe2(pipe_ends.data(), O_CLOEXEC), "create a pipe");
  const FileDescriptor write_end(pipe_ends[1]);
  process->report_pipe.assign(pipe_ends[0]);
  process->report_pipe.non_blocking(true);

  ProcessOptions process_options{.arguments = delegate_.BuildCommandLine(*this),
                                 .cores = process->cores.cores(),
                                 .output_descriptor = output.get(),
                                 .inherited_descriptors = {write_end.get(), fault_file_.get()},
                                 .nice_increment = options_.nice_increment};
  process_options.arguments.push_back(fmt::format("--report-fd={}", write_end.get()));
  process_options.arguments.push_back(fmt::format("--fault-fd={}", fault_file_.get()));
  process_options.environment = {fmt::format("{}={}", kProxyTokenVariable, options_.proxy_token)};
  if (!config().isa.empty()) process_options.environment.push_back("FARPIPE_ISA=" + config().isa);
  if (options_.has_fault_schedule) {
    process_options.environment.push_back(fmt::format("{}=1", kFaultScheduleVariable));
  }
  const pid_t pid = process->child.emplace(process_options).pid();
  process->program_path = process_options.arguments.front();

  is_pinned_ = !process_options.cores.empty();
  process_ = std::move(process);
  state_ = State::kRunning;
  exit_code_.reset();
  ++start_count_;
  ApplySpeed();
  if (is_disk_full_) SetDiskFull(true);
  WritePidFile(directory(), pid);
  WaitForReports();
}

void LocalWorker::Kill() const {
  if (process_) process_->child->Kill();
}

void LocalWorker::Drain(bool restarts) {
  if (!process_) return restarts ? void() : Stop();
  process_->restarts = restarts;
  // A second signal would end the drain.
  if (!std::exchange(process_->is_draining, true)) process_->child->Terminate();
}

void LocalWorker::Stop() {
  if (IsActive()) state_ = State::kDown;
  if (!process_) return;
  Kill();
  process_->child->WaitForExit();
  ReadReports();
  process_.reset();
}

void LocalWorker::WaitForReports() {
  process_->report_pipe.async_wait(
      asio::posix::descriptor_base::wait_read,
      [this, start_count = start_count_](const asio::error_code& error) {
        // The wait may have completed just before its process was replaced.
        if (!error && process_ && start_count == start_count_ && ReadReports()) WaitForReports();
      });
}

bool LocalWorker::ReadReports() {
  Bytes& bytes = process_->unparsed_bytes;
  asio::error_code error;
  asio::read(process_->report_pipe, asio::dynamic_buffer(bytes), error);
  ByteSpan input = bytes;
  while (std::optional<WorkerReport> report = ConsumeReport(input)) {
    delegate_.OnReport(*this, process_->last_report, *report);
    process_->last_report = *std::move(report);
    ++process_->report_count;
  }
  bytes.erase(bytes.begin(), bytes.end() - std::ssize(input));
  return error == asio::error::would_block;
}

void LocalWorker::PollExit() {
  const std::optional<ExitStatus> status =
      process_ ? process_->child->PollExitStatus() : std::nullopt;
  if (!status) return;
  ReadReports();
  // The first report only repeats the commits that were on the disk.
  const bool has_progressed = process_->report_count > 1;
  const bool restarts = process_->restarts;
  process_.reset();
  HandleExit(*status, has_progressed);
  if (!restarts && state_ == State::kRestarting) state_ = State::kDown;
  delegate_.OnExit(*this);
}

void LocalWorker::HandleExit(ExitStatus status, bool has_progressed) {
  const bool has_diverged =
      status.signal_number == 0 && status.exit_code == kWorkerDivergedExitStatus;
  failure_kind_ = has_diverged ? FailureKind::kDivergence : FailureKind::kOther;
  if (status.signal_number == 0) {
    const bool has_ended = status.exit_code == 0 || status.exit_code == kWorkerStoppedExitStatus ||
                           status.exit_code == kWorkerUnmirroredExitStatus;
    state_ = has_ended ? State::kEnded : State::kFailed;
    exit_code_ = status.exit_code;
    exit_description_ = ReadLastLine(directory() / kWorkerOutputName);
    return;
  }
  exit_description_ = fmt::format("died of SIG{}", sigabbrev_np(status.signal_number));
  if (has_progressed) crash_count_ = 0;
  if (IsCrashSignal(status.signal_number) && ++crash_count_ >= kMaxCrashCount) {
    state_ = State::kFailed;
    exit_description_ += fmt::format(" {} times without a commit", crash_count_);
    return;
  }
  state_ = options_.restarts ? State::kRestarting : State::kDown;
  restart_timer_.expires_after(kRestartDelay * (1 << crash_count_));
  restart_timer_.async_wait([this](const asio::error_code& error) {
    if (!error && state_ == State::kRestarting) Start();
  });
}

void LocalWorker::SetPaused(bool is_paused) {
  if (process_) process_->is_paused = is_paused;
  ApplySpeed();
}

void LocalWorker::SetDiskFull(bool is_full) {
  is_disk_full_ = is_full;
  if (!process_) return;
  rlimit limit{};
  CheckSystemCall(getrlimit(RLIMIT_FSIZE, &limit), "read RLIMIT_FSIZE");
  if (is_full) limit.rlim_cur = 0;
  CheckSystemCall(prlimit(process_->child->pid(), RLIMIT_FSIZE, &limit, nullptr),
                  "set RLIMIT_FSIZE");
}

void LocalWorker::SetDiskDelay(double delay_seconds) {
  CheckSystemCall(pwrite(fault_file_.get(), &delay_seconds, sizeof(delay_seconds),
                         offsetof(InjectedFaults, disk_delay_seconds)),
                  "set a disk delay");
}

void LocalWorker::RequestWrongCodecMessage() {
  const bool is_pending = true;
  CheckSystemCall(pwrite(fault_file_.get(), &is_pending, sizeof(is_pending),
                         offsetof(InjectedFaults, has_wrong_codec_message)),
                  "request a message with a wrong codec version");
}

void LocalWorker::SetSpeed(double speed) {
  options_.config.speed = speed;
  ApplySpeed();
}

void LocalWorker::ApplySpeed() {
  if (process_) process_->SetRunningFraction(process_->is_paused ? 0 : config().speed);
}

void LocalWorker::RunWhileStopped(const std::function<void()>& function) {
  if (process_) {
    process_->SetRunningFraction(0);
    process_->child->WaitUntilStopped();
  }
  function();
  ApplySpeed();
}

}  // namespace farpipe
