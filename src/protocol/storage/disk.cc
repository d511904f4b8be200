#include "protocol/storage/disk.h"

#include "store/store.h"

namespace farpipe {
namespace {

constexpr Duration kRetryDelay = seconds(1);
constexpr Duration kProbeDelay = seconds(3);
constexpr Duration kErrorLifetime = seconds(5);

}  // namespace

void Disk::Submit(std::function<Completion(Store&)> job,
                  std::function<void(const std::string&)> on_error) {
  if (pending_job_count_++ == 0) last_progress_time_ = context_.now;
  context_.host.SubmitDisk(
      [this, job = std::move(job), on_error = std::move(on_error)](Store& store) -> Completion {
        Completion completion;
        store.SetProgressHandler([this] { has_read_header_ = true; });
        try {
          completion = job(store);
        } catch (const Error& error) {
          completion = [on_error, message = std::string(error.what())] { on_error(message); };
        }
        store.SetProgressHandler(nullptr);
        return [this, completion = std::move(completion)] {
          --pending_job_count_;
          made_progress_ = true;
          context_.has_completion = true;
          completion();
        };
      });
}

void Disk::UpdateTimes() {
  has_open_failed_ |= !is_open_ && IsHung();
  if (!is_open_ && has_read_header_.exchange(false)) {
    slow_open_deadline_ = context_.now + milliseconds(context_.options.settings.disk_timeout_ms);
  }
  if (std::exchange(made_progress_, false)) last_progress_time_ = context_.now;
  if (pending_job_count_ == 0 && context_.now >= retry_time_ + kErrorLifetime) {
    write_error_.clear();
    log_error_.clear();
  }
}

bool Disk::BeginOpenAttempt() {
  if (!open_deadline_) open_deadline_ = context_.now + kOpenRetryTimeout;
  is_open_overdue_ = context_.now >= *open_deadline_;
  return !is_open_overdue_;
}

// A ready worker without its log would lead the run from step 1, so one error is not enough.
void Disk::ReportOpenError(const std::string& error) {
  has_open_failed_ |= is_open_overdue_;
  ReportWriteError(error);
}

void Disk::ReportWriteError(const std::string& error) {
  if (write_error_.empty()) {
    write_error_ = error;
    context_.RecordWarning(error);
  }
  retry_time_ = context_.now + kRetryDelay;
}

void Disk::ReportLogError(const std::string& error) {
  log_error_ = error;
  ReportWriteError(error);
}

bool Disk::IsProbeDue() const {
  return !write_error_.empty() && context_.now >= retry_time_ + kProbeDelay;
}

bool Disk::IsHung() const {
  return pending_job_count_ > 0 &&
         context_.now >
             last_progress_time_ + milliseconds(context_.options.settings.disk_timeout_ms);
}

std::string Disk::GetError() const {
  if (IsHung() && !is_open_ && context_.now <= slow_open_deadline_) {
    return std::string(kSlowOpenError);
  }
  std::string error = write_error_.empty() ? log_error_ : write_error_;
  if (IsHung()) {
    error = fmt::format("the disk has made no progress for runtime.disk_timeout_ms ({})",
                        context_.options.settings.disk_timeout_ms);
  }
  if (!is_open_ && !error.empty()) error += kUnreadLogSuffix;
  return error;
}

}  // namespace farpipe
