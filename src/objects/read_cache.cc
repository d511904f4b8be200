#include "objects/read_cache.h"

#include <fcntl.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <cstdlib>
#include <system_error>

#include "base/log_output.h"
#include "base/scratch_directory.h"

namespace farpipe {
namespace {

// A request to a bucket takes 20 to 100 ms, whatever its size.
constexpr size_t kMaxThreadCount = 16;
// Checkpoints may share the disk.
constexpr int64_t kFreeSpaceDivisor = 4;

}  // namespace

ReadCache::~ReadCache() {
  StopPrefetching();
  if (descriptor_ >= 0) close(descriptor_);
}

void ReadCache::SetCapacity(int64_t capacity_bytes) {
  const std::lock_guard lock(mutex_);
  capacity_bytes_ = capacity_bytes;
  if (file_size_bytes_ <= capacity_bytes || ftruncate(descriptor_, capacity_bytes) != 0) return;
  file_size_bytes_ = capacity_bytes;
}

void ReadCache::CreateFile() {
  if (std::exchange(has_tried_file_, true)) return;
  const std::string directory = GetScratchRoot();
  std::string path = directory + "/farpipe-cache-XXXXXX";
  descriptor_ = mkostemp(path.data(), O_CLOEXEC);
  if (descriptor_ >= 0) {
    unlink(path.c_str());
    return;
  }
  LogToStderr(
      "farpipe: warning: s3:// files are read without a cache, because {} is not writable ({}); "
      "set "
      "TMPDIR",
      directory, std::generic_category().message(errno));
}

bool ReadCache::MayGrowTo(int64_t size_bytes) const {
  if (size_bytes > capacity_bytes_) return false;
  if (size_bytes <= file_size_bytes_) return true;
  struct statvfs status {};
  if (fstatvfs(descriptor_, &status) != 0) return false;
  const auto free_bytes = static_cast<int64_t>(status.f_bavail * status.f_frsize);
  return size_bytes <= (free_bytes + file_size_bytes_) / kFreeSpaceDivisor;
}

// Values are written consecutively from offset 0, so none that starts earlier reaches the range.
void ReadCache::EvictRange(int64_t offset, int64_t end_offset) {
  auto position = keys_by_offset_.lower_bound(offset);
  while (position != keys_by_offset_.end() && position->first < end_offset) {
    const auto entry = entries_.find(position->second);
    if (entry != entries_.end() && entry->second.offset == position->first) entries_.erase(entry);
    position = keys_by_offset_.erase(position);
  }
}

void ReadCache::StoreValue(Digest key, ByteSpan value) {
  const int64_t size_bytes = std::ssize(value);
  const Digest digest = ComputeDigest(value);
  std::unique_lock lock(mutex_);
  CreateFile();
  if (descriptor_ < 0 || value.empty() || !MayGrowTo(size_bytes)) return;
  if (!MayGrowTo(write_offset_ + size_bytes)) write_offset_ = 0;
  const int64_t offset = std::exchange(write_offset_, write_offset_ + size_bytes);
  file_size_bytes_ = std::max(file_size_bytes_, write_offset_);
  EvictRange(offset, write_offset_);
  keys_by_offset_[offset] = key;
  entries_[key] = {offset, size_bytes, digest};
  lock.unlock();
  // A reader detects a failed or overlapping write by the digest.
  [[maybe_unused]] const ssize_t written_bytes =
      pwrite(descriptor_, value.data(), value.size(), offset);
}

SharedBytes ReadCache::LoadValue(Digest key, const Loader& load) {
  std::unique_lock lock(mutex_);
  if (const auto found = entries_.find(key);
      found != entries_.end() && !running_loads_.contains(key)) {
    const Entry entry = found->second;
    lock.unlock();
    Bytes value(entry.size_bytes);
    if (pread(descriptor_, value.data(), value.size(), entry.offset) == entry.size_bytes &&
        ComputeDigest(value) == entry.digest) {
      return SharedBytes(std::move(value));
    }
    lock.lock();
    entries_.erase(key);
  }
  if (const auto running = running_loads_.find(key); running != running_loads_.end()) {
    const std::shared_future<SharedBytes> result = running->second;
    lock.unlock();
    if (SharedBytes value = result.get(); !value.empty()) return value;
    return SharedBytes(load());  // That load has failed. Threads do not share its exception.
  }
  std::promise<SharedBytes> promise;
  running_loads_[key] = promise.get_future().share();
  lock.unlock();
  const auto finish_load = [&](const SharedBytes& value) {
    promise.set_value(value);
    lock.lock();
    running_loads_.erase(key);
  };
  SharedBytes value;
  try {
    value = SharedBytes(load());
    StoreValue(key, value.span());
  } catch (...) {
    finish_load({});
    throw;
  }
  finish_load(value);
  return value;
}

bool ReadCache::PrefetchValue(Digest key, int64_t size_bytes, bool is_urgent, Loader load) {
  const std::lock_guard lock(mutex_);
  if (entries_.contains(key) || running_loads_.contains(key)) return true;
  CreateFile();
  if (is_stopping_ || descriptor_ < 0 || queued_keys_.contains(key) ||
      !MayGrowTo(2 * (queued_bytes_ + size_bytes))) {
    return false;
  }
  queued_keys_.insert(key);
  queued_bytes_ += size_bytes;
  queue_.insert(is_urgent ? queue_.begin() : queue_.end(), {key, size_bytes, std::move(load)});
  if (threads_.size() < std::min(queued_keys_.size(), kMaxThreadCount)) {
    threads_.emplace_back([this] { RunPrefetches(); });
  }
  queue_changed_.notify_one();
  return false;
}

void ReadCache::RunPrefetches() {
  pthread_setname_np(pthread_self(), "prefetch");
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);  // The commands wait for them on other threads.
  std::unique_lock lock(mutex_);
  while (true) {
    queue_changed_.wait(lock, [this] { return is_stopping_ || !queue_.empty(); });
    if (is_stopping_) return;
    const Prefetch prefetch = std::move(queue_.front());
    queue_.pop_front();
    if (!entries_.contains(prefetch.key) && !running_loads_.contains(prefetch.key)) {
      lock.unlock();
      try {
        LoadValue(prefetch.key, prefetch.load);
        lock.lock();
      } catch (const Error&) {
        lock.lock();  // The read that needs the value reports the error.
      }
    }
    queued_keys_.erase(prefetch.key);
    queued_bytes_ -= prefetch.size_bytes;
  }
}

void ReadCache::StopPrefetching() {
  std::unique_lock lock(mutex_);
  is_stopping_ = true;
  std::vector<std::thread> threads = std::move(threads_);
  lock.unlock();
  queue_changed_.notify_all();
  for (std::thread& thread : threads) thread.join();
}

}  // namespace farpipe
