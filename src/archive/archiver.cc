#include "archive/archiver.h"

#include <pthread.h>

#include <condition_variable>
#include <mutex>
#include <random>
#include <thread>

#include "archive/command_runner.h"
#include "archive/metrics_writer.h"
#include "archive/step_writer.h"
#include "archive/token_bucket.h"
#include "base/cpu_time.h"
#include "base/url_check.h"
#include "store/stored_record.h"

namespace farpipe {
namespace {

using Clock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;
using std::chrono::milliseconds;
using std::chrono::seconds;

// Of the training's threads, on average. See journal/archive.md.
constexpr double kMaxCpuShare = 0.015;
constexpr double kBurstCpuSeconds = 0.25;
constexpr double kBurstBytes = 8 << 20;

constexpr seconds kLocalPollInterval{1};
// While the archive lacks something, the interval doubles from the first to the second.
constexpr milliseconds kMinListInterval{50};
constexpr milliseconds kMaxListInterval{4000};
constexpr seconds kIdleListInterval{30};
// After the final step, the exit depends on both.
constexpr milliseconds kFinalPollInterval{100};
constexpr milliseconds kMaxFinalListInterval{800};

// An exit waits this long for progress, which outlasts a claim. A request that has not failed yet
// gets longer, because one part of a state may take that long.
constexpr seconds kProgressTimeout{30};
constexpr seconds kRequestTimeout{120};
// The same for a pin of which no worker may have all stages.
constexpr seconds kHolderTimeout{4};
// A snapshot that has been missing for less than this raises no alert.
constexpr seconds kMinAlertDelay{5};
constexpr size_t kMaxTimedSnapshotCount = 1000;
// The unfinished uploads of killed processes are deleted at this age.
constexpr std::chrono::hours kMaxUploadAge{24};

}  // namespace

class Archiver::Implementation {
 public:
  explicit Implementation(ArchiverOptions options)
      : options_(std::move(options)),
        writer_(ArchiveReader(options_.settings.archive),
                {.source = options_.source,
                 .owner = options_.owner,
                 .keep_count = options_.settings.archive_keep_snapshots,
                 .deletes_steps = !options_.is_paused,
                 .has_command = !options_.settings.archive_command.empty(),
                 .on_block = std::bind_front(&Implementation::PaceBlock, this),
                 .on_needed_steps =
                     [this](std::set<Step> steps) {
                       const std::lock_guard lock(mutex_);
                       needed_steps_ = std::move(steps);
                     }}),
        commands_(
            writer_, options_.source.history,
            options_.is_paused ? std::vector<std::string>() : options_.settings.archive_command),
        metrics_(options_.metrics_directory, GetCurrentRunIndex(options_.source.history),
                 options_.owner),
        status_{.location = options_.settings.archive,
                .is_off_site = IsArchiveOffSite(options_.settings)} {}

  void RunThread() {
    pthread_setname_np(pthread_self(), "archive");
    std::minstd_rand random{std::random_device()()};
    std::unique_lock lock(mutex_);
    while (!is_cancelled_) {
      const uint64_t request_count = request_count_;
      round_start_time_ = Clock::now();
      lock.unlock();
      const bool has_worked = UpdateArchive(request_count);
      lock.lock();
      round_start_time_.reset();
      if (has_worked) continue;
      // Workers that have claimed one task together try again at different times.
      const Seconds delay =
          std::min<Seconds>(HasFinished() ? kFinalPollInterval : kLocalPollInterval,
                            (next_list_time_ - Clock::now()) +
                                list_interval_ * std::uniform_real_distribution()(random));
      changed_.wait_for(lock, delay,
                        [&] { return is_cancelled_ || request_count_ != request_count; });
    }
    has_ended_ = true;
    changed_.notify_all();
  }

  void Cancel() {
    writer_.archive().store().CancelRequests();
    std::unique_lock lock(mutex_);
    is_cancelled_ = true;
    changed_.notify_all();
    changed_.wait_for(lock, seconds(2), [&] { return has_ended_; });
  }

  bool OnCommit(Step step) {
    const Step snapshot_step = FindLastSnapshot(GetPolicy(), step);
    const std::lock_guard lock(mutex_);
    if (snapshot_step <= status_.snapshot_step) return false;
    status_.snapshot_step = snapshot_step;
    if (snapshot_times_.size() < kMaxTimedSnapshotCount) {
      snapshot_times_[snapshot_step] = Clock::now();
    }
    progress_time_ = Clock::now();
    ++request_count_;
    changed_.notify_all();
    return true;
  }

  void SetPeerRules(const std::set<RetentionRule>& rules) {
    const std::lock_guard lock(mutex_);
    peer_rules_ = rules;
  }

  void SetPeerRoles(const PeerRoles& roles) {
    const std::lock_guard lock(mutex_);
    peer_roles_ = roles;
    if (std::exchange(awaits_peer_roles_, false)) changed_.notify_all();
  }

  void SetMaxBytesPerSecond(double rate) {
    const std::lock_guard lock(mutex_);
    max_bytes_per_second_ = rate;
  }

  bool NeedsStep(Step step) const {
    const std::lock_guard lock(mutex_);
    return needed_steps_.contains(step);
  }

  bool IsBusy() const {
    const std::lock_guard lock(mutex_);
    if (has_refused_run_ || current_request_count_ == request_count_) return false;
    if (holder_request_count_ == request_count_) {
      return Clock::now() < progress_time_ + kHolderTimeout;
    }
    const bool awaits_request = round_start_time_ && failure_count_ == 0;
    return Clock::now() < progress_time_ + (awaits_request ? kRequestTimeout : kProgressTimeout);
  }

  ArchiveStatus GetStatus() const {
    const std::lock_guard lock(mutex_);
    ArchiveStatus status = status_;
    const Clock::time_point now = Clock::now();
    const auto missed = snapshot_times_.upper_bound(status.newest_step);
    status.is_behind = missed != snapshot_times_.end() && missed->first < status.snapshot_step &&
                       now >= missed->second + kMinAlertDelay;
    if (status.error.empty() && round_start_time_ &&
        now >= std::max(*round_start_time_, block_time_) + kRequestTimeout) {
      status.error = fmt::format("a request has not ended after {} s", kRequestTimeout.count());
    }
    return status;
  }

 private:
  RetentionPolicy GetPolicy() const {
    const std::lock_guard lock(mutex_);
    return options_.source.policy.AddRules(peer_rules_);
  }

  // Requires the lock.
  bool HasFinished() const { return status_.snapshot_step == options_.source.policy.final_step; }

  // Returns roles that are not older than the removals in `pins`.
  PeerRoles WaitForPeerRoles(const PinSet& pins) {
    const bool has_new_removal = std::ranges::any_of(
        pins, [&](const Pin& pin) { return pin.is_removal && !local_.pins.contains(pin); });
    std::unique_lock lock(mutex_);
    awaits_peer_roles_ = options_.has_peers && has_new_removal;
    changed_.wait(lock, [&] { return is_cancelled_ || !awaits_peer_roles_; });
    if (awaits_peer_roles_) throw Error("the upload was cancelled");
    return peer_roles_;
  }

  // Returns whether to continue at once.
  bool UpdateArchive(uint64_t request_count) try {
    writer_.claims().RenewClaims();
    ArchiveSource source = options_.source;
    source.policy = GetPolicy();
    writer_.SetPolicy(source.policy);
    LocalContents local = ReadLocalContents(source);
    writer_.SetPeerRoles(WaitForPeerRoles(local.pins));
    const bool has_changed = local != local_ || request_count != seen_request_count_;
    seen_request_count_ = request_count;
    local_ = std::move(local);
    if (has_changed && failure_count_ == 0) {
      list_interval_ = kMinListInterval;
    } else if (Clock::now() < next_list_time_) {
      return false;
    }
    if (has_changed) SetIdleState(request_count, /*is_current=*/false, /*awaits_holders=*/false);
    const bool has_worked = writer_.RunRound(local_) || commands_.UpdateCommand();
    PublishStatus(has_worked || commands_.IsRunning());
    if (const Step step = GetStatus().newest_step; step != metrics_step_ && writer_.has_record()) {
      metrics_.UploadNewRecords(writer_.archive().store(),
                                std::bind_front(&Implementation::PaceBlock, this));
      metrics_step_ = step;
    }
    const bool is_idle = !has_worked && commands_.IsIdle() && !HasMissedCommit();
    const bool is_current = is_idle && writer_.is_current();
    WarnOfSparedSteps();
    if (is_current) AbortOldUploads();
    SetIdleState(request_count, is_current, is_idle && writer_.awaits_other_holders());
    next_list_time_ = Clock::now();
    if (!has_worked) DelayListing(is_current);
    return has_worked;
  } catch (const std::exception& error) {
    PublishError(error);
    DelayListing(/*is_current=*/false);
    return false;
  }

  void DelayListing(bool is_current) {
    next_list_time_ = Clock::now() + (is_current ? kIdleListInterval : list_interval_);
    const std::lock_guard lock(mutex_);
    list_interval_ =
        std::min(2 * list_interval_, HasFinished() ? kMaxFinalListInterval : kMaxListInterval);
  }

  // The log on the disk may be behind the commits that OnCommit names.
  bool HasMissedCommit() const {
    const std::lock_guard lock(mutex_);
    return std::max(local_.snapshot_step, status_.newest_step) < status_.snapshot_step;
  }

  void SetIdleState(uint64_t request_count, bool is_current, bool awaits_holders) {
    const std::lock_guard lock(mutex_);
    if (current_request_count_ && !is_current) progress_time_ = Clock::now();
    current_request_count_ = is_current ? std::optional(request_count) : std::nullopt;
    holder_request_count_ = awaits_holders ? std::optional(request_count) : std::nullopt;
  }

  void WarnOfSparedSteps() {
    if (!writer_.last_spared_step() || std::exchange(has_warned_of_spared_steps_, true)) return;
    options_.on_warning(fmt::format(
        "the steps up to {} were archived with a higher checkpoint.archive_keep_snapshots, so they "
        "are kept; to free their space, delete them in {}/{}",
        writer_.last_spared_step()->step, options_.settings.archive, GetArchiveKey("steps/")));
  }

  void AbortOldUploads() {
    if (options_.is_paused || !writer_.has_record() || Clock::now() < next_abort_time_) return;
    next_abort_time_ = Clock::now() + kMaxUploadAge;
    try {
      writer_.archive().store().AbortUploads(GetArchiveKey(""), kMaxUploadAge);
    } catch (const Error& error) {
      if (const std::lock_guard lock(mutex_); is_cancelled_) return;
      options_.on_warning(fmt::format("cannot delete unfinished uploads: {}", error.what()));
    }
  }

  void PublishStatus(bool has_worked) {
    const ArchiveReader& archive = writer_.archive();
    DigestBuilder listing;
    for (const ObjectInfo& object : archive.SelectObjects("")) {
      listing.Append(AsBytes(object.key + object.version));
    }
    const bool has_changed = std::exchange(listing_digest_, listing.GetDigest()) != listing_digest_;
    if (has_worked && !commands_.IsRunning()) list_interval_ = kMinListInterval;
    std::unique_lock lock(mutex_);
    if (has_worked || has_changed) progress_time_ = Clock::now();
    failure_count_ = 0;
    has_refused_run_ = false;
    const std::string& writer_error =
        writer_.task_error().empty() ? writer_.deletion_error() : writer_.task_error();
    const bool is_new_writer_error =
        std::exchange(status_.error, writer_error).empty() && !writer_error.empty();
    status_.is_listed = true;
    status_.has_record = writer_.has_record();
    status_.SetSteps(archive.ListIntactSteps(), options_.source.history, local_.pins);
    status_.pins = archive.ListPins();
    snapshot_times_.erase(snapshot_times_.begin(),
                          snapshot_times_.upper_bound(status_.newest_step));
    const bool is_new_error =
        std::exchange(status_.command_error, commands_.error()) != commands_.error();
    lock.unlock();
    if (is_new_writer_error) options_.on_warning(writer_error);
    if (is_new_error && !commands_.error().empty()) options_.on_warning(commands_.error());
  }

  void PublishError(const std::exception& error) {
    // Retention here or elsewhere may have deleted the file or the object that was being read.
    const bool may_be_race = dynamic_cast<const LocalFileError*>(&error) != nullptr ||
                             dynamic_cast<const ObjectMismatchError*>(&error) != nullptr;
    std::unique_lock lock(mutex_);
    current_request_count_ = holder_request_count_ = std::nullopt;
    if (is_cancelled_ || (++failure_count_ == 1 && may_be_race)) return;
    has_refused_run_ = dynamic_cast<const IncompatibilityError*>(&error) != nullptr;
    if (has_refused_run_) status_.has_record = false;
    const bool is_first_error = std::exchange(status_.error, error.what()).empty();
    lock.unlock();
    if (is_first_error) {
      options_.on_warning(
          fmt::format("cannot update the archive, and training continues: {}", error.what()));
    }
  }

  void PaceBlock(size_t size_bytes) {
    const double cpu_seconds = GetThreadCpuSeconds();
    const double time_seconds = Seconds(Clock::now().time_since_epoch()).count();
    std::unique_lock lock(mutex_);
    const Seconds delay(
        std::max(cpu_bucket_.ComputeDelay(cpu_seconds - std::exchange(cpu_seconds_, cpu_seconds),
                                          kMaxCpuShare * options_.thread_count, time_seconds),
                 byte_bucket_.ComputeDelay(static_cast<double>(size_bytes), max_bytes_per_second_,
                                           time_seconds)));
    const auto end_time = Clock::now() + delay;
    do {
      lock.unlock();
      writer_.claims().RenewClaims();
      lock.lock();
      block_time_ = progress_time_ = Clock::now();
      if (is_cancelled_) throw Error("the upload was cancelled");
      if (options_.is_paused || HasFinished() || Clock::now() >= end_time) return;
      changed_.wait_for(lock, std::min<Seconds>(end_time - Clock::now(), kLocalPollInterval));
    } while (true);
  }

  const ArchiverOptions options_;

  // These belong to the thread.
  ArchiveWriter writer_;
  CommandRunner commands_;
  MetricsWriter metrics_;
  Step metrics_step_;  // The archive's newest step at the last upload of metrics.
  LocalContents local_;
  uint64_t seen_request_count_ = 0;
  bool has_warned_of_spared_steps_ = false;
  Digest listing_digest_;
  milliseconds list_interval_ = kMinListInterval;
  Clock::time_point next_list_time_;
  Clock::time_point next_abort_time_;
  TokenBucket cpu_bucket_{kBurstCpuSeconds};
  TokenBucket byte_bucket_{kBurstBytes};
  double cpu_seconds_ = 0;

  mutable std::mutex mutex_;
  std::condition_variable changed_;
  ArchiveStatus status_;
  std::map<Step, Clock::time_point> snapshot_times_;  // Of their commits, until they are archived.
  std::set<RetentionRule> peer_rules_;
  PeerRoles peer_roles_;
  bool awaits_peer_roles_ = false;
  std::set<Step> needed_steps_;
  double max_bytes_per_second_ = 0;
  uint64_t request_count_ = 0;  // Counts the snapshots of OnCommit.
  // Its value before a round that found nothing missing.
  std::optional<uint64_t> current_request_count_;
  std::optional<uint64_t> holder_request_count_;  // The same for awaits_other_holders.
  std::optional<Clock::time_point> round_start_time_;
  Clock::time_point block_time_;
  Clock::time_point progress_time_ = Clock::now();  // Of this worker or another.
  int failure_count_ = 0;                           // Of consecutive rounds.
  bool has_refused_run_ = false;
  bool is_cancelled_ = false;
  bool has_ended_ = false;
};

Archiver::Archiver(ArchiverOptions options)
    : implementation_(std::make_shared<Implementation>(std::move(options))) {
  std::thread(&Implementation::RunThread, implementation_).detach();
}

Archiver::~Archiver() { implementation_->Cancel(); }

bool Archiver::OnCommit(Step step) { return implementation_->OnCommit(step); }

void Archiver::SetPeerRules(const std::set<RetentionRule>& rules) {
  implementation_->SetPeerRules(rules);
}

void Archiver::SetPeerRoles(const PeerRoles& roles) { implementation_->SetPeerRoles(roles); }

void Archiver::SetMaxBytesPerSecond(double rate) { implementation_->SetMaxBytesPerSecond(rate); }

bool Archiver::NeedsStep(Step step) const { return implementation_->NeedsStep(step); }

bool Archiver::IsBusy() const { return implementation_->IsBusy(); }

void Archiver::WaitUntilIdle() const {
  while (IsBusy()) std::this_thread::sleep_for(milliseconds(10));
}

ArchiveStatus Archiver::GetStatus() const { return implementation_->GetStatus(); }

}  // namespace farpipe
