#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <future>
#include <map>
#include <mutex>
#include <set>
#include <thread>
#include <vector>

#include "base/digest.h"

namespace farpipe {

// Keeps downloaded values in one unnamed temporary file, and overwrites the oldest when that is
// full. Each value is checked against its digest when it is read back, so a failing or full disk
// only costs downloads. Thread-safe.
class ReadCache {
 public:
  using Loader = std::function<Bytes()>;

  explicit ReadCache(int64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}
  ReadCache(const ReadCache&) = delete;
  ReadCache& operator=(const ReadCache&) = delete;
  ~ReadCache();

  void SetCapacity(int64_t capacity_bytes);

  // Returns the cached value, or the result or exception of `load`. Concurrent callers share a
  // load.
  SharedBytes LoadValue(Digest key, const Loader& load);
  // Loads a value of about `size_bytes` in the background, unless the queued ones would displace
  // each other. Urgent values are loaded first. Returns whether it is already cached or loading.
  bool PrefetchValue(Digest key, int64_t size_bytes, bool is_urgent, Loader load);
  // Waits for the running prefetches, and starts no more.
  void StopPrefetching();

 private:
  struct Entry {
    int64_t offset = 0;
    int64_t size_bytes = 0;
    Digest digest;
  };
  struct Prefetch {
    Digest key;
    int64_t size_bytes = 0;
    Loader load;
  };

  // These three need the lock.
  void CreateFile();
  bool MayGrowTo(int64_t size_bytes) const;
  void EvictRange(int64_t offset, int64_t end_offset);

  void StoreValue(Digest key, ByteSpan value);
  void RunPrefetches();

  std::mutex mutex_;
  int64_t capacity_bytes_;
  bool has_tried_file_ = false;
  int descriptor_ = -1;
  int64_t file_size_bytes_ = 0;
  int64_t write_offset_ = 0;
  std::map<Digest, Entry> entries_;
  std::map<int64_t, Digest> keys_by_offset_;
  std::map<Digest, std::shared_future<SharedBytes>> running_loads_;

  std::condition_variable queue_changed_;
  std::deque<Prefetch> queue_;
  std::set<Digest> queued_keys_;
  int64_t queued_bytes_ = 0;
  bool is_stopping_ = false;
  std::vector<std::thread> threads_;
};

}  // namespace farpipe
