#pragma once

#include <atomic>
#include <functional>
#include <string>
#include <string_view>

#include "protocol/context.h"

namespace farpipe {

// The error of a disk that counts as hung, but will report its checkpoints.
inline constexpr std::string_view kSlowOpenError =
    "the disk is still reading its checkpoints' headers after runtime.disk_timeout_ms";
// The end of any other error of a disk whose store is not open.
inline constexpr std::string_view kUnreadLogSuffix = "; its commit log is unread";

// Submits disk jobs, and tells from their results and durations whether the disk has failed. No
// job moves more than NodeOptions::disk_block_bytes, so a long job means a lack of progress.
class Disk {
 public:
  explicit Disk(Context& context) : context_(context) {}

  // Runs `job` on the disk thread, then its completion, or `on_error` if it threw Error.
  void Submit(std::function<Completion(Store&)> job,
              std::function<void(const std::string&)> on_error);
  // Call before the other state machines advance: completions do not know the time.
  void UpdateTimes();

  // Returns false once kOpenRetryTimeout has passed since the first attempt.
  bool BeginOpenAttempt();
  void ReportOpenError(const std::string& error);
  void ReportOpenedStore() { is_open_ = true; }
  bool IsOpen() const { return is_open_; }
  // Whether it is known what the disk holds, or that it has failed.
  bool IsReady() const { return is_open_ || has_open_failed_ || IsHung(); }

  // A failed write is retried after a delay. The error stands until a checkpoint is saved, or no
  // retry has failed for a while.
  void ReportWriteError(const std::string& error);
  void ReportSavedCheckpoint() { write_error_.clear(); }
  // The same for the commit log, whose error a saved checkpoint does not disprove.
  void ReportLogError(const std::string& error);
  void ReportAppendedCommits() { log_error_.clear(); }
  bool HasLogError() const { return !log_error_.empty(); }
  bool IsRetryDue() const { return context_.now >= retry_time_; }
  // Whether the error is about to expire, and a checkpoint should be written again to confirm it.
  bool IsProbeDue() const;

  bool IsHung() const;
  // Empty if the disk works.
  std::string GetError() const;

 private:
  Context& context_;
  bool is_open_ = false;
  std::optional<Time> open_deadline_;
  bool is_open_overdue_ = false;  // The last attempt began after `open_deadline_`.
  bool has_open_failed_ = false;  // Such an attempt has failed, or any has hung.
  int pending_job_count_ = 0;
  bool made_progress_ = false;
  Time last_progress_time_{};
  std::atomic<bool> has_read_header_ = false;  // Set by the job that opens the store.
  Time slow_open_deadline_ = Time::min();      // The timeout after the last such read.
  std::string write_error_;
  std::string log_error_;
  Time retry_time_ = Time::min();
};

}  // namespace farpipe
