#include "data/remote_buckets.h"

#include <algorithm>
#include <map>
#include <mutex>
#include <thread>

#include "base/log_output.h"
#include "data/outage_scope.h"

namespace farpipe {
namespace {

using Clock = std::chrono::steady_clock;

// Until a configuration gives data.cache_mib.
constexpr int64_t kInitialCacheBytes = int64_t{1} << 30;
// Opening a run's data expands each pattern several times.
constexpr std::chrono::seconds kMinListingLifetime{5};
constexpr std::chrono::seconds kOutageRetryInterval{1};
constexpr std::chrono::seconds kWarningInterval{60};

struct CachedListing {
  std::shared_ptr<const DirectoryListing> listing;
  Clock::time_point expiry_time;
};

struct Bucket {
  std::unique_ptr<S3Store> store;
  std::map<std::string, CachedListing> listings;  // By prefix.
};

struct RemoteState {
  std::mutex mutex;
  std::map<std::string, Bucket> buckets;
  Clock::time_point next_warning_time;
  ReadCache cache{kInitialCacheBytes};
};

// It is never destroyed, because a thread that waits for the end of an outage may outlive main.
RemoteState& GetState() {
  static auto* state = new RemoteState;
  return *state;
}

S3Store& GetStore(const std::string& bucket) {
  RemoteState& state = GetState();
  const std::lock_guard lock(state.mutex);
  std::unique_ptr<S3Store>& store = state.buckets[bucket].store;
  if (!store) store = OpenS3Store({bucket});
  return *store;
}

// Without TLS, a damaged key would silently take a file out of a new run.
DirectoryListing ReadConfirmedListing(S3Store& store, const S3Url& directory) {
  constexpr size_t kMaxCopyCount = 6;
  std::vector<DirectoryListing> copies;
  while (copies.size() < kMaxCopyCount) {
    DirectoryListing listing = store.ListDirectory(directory.key);
    if (store.UsesTls() || std::ranges::count(copies, listing) > 0) return listing;
    copies.push_back(std::move(listing));
  }
  throw StoreUnavailableError("cannot list {}{}/{}: no two of {} listings are equal", kS3Scheme,
                              directory.bucket, directory.key, kMaxCopyCount);
}

}  // namespace

ReadCache& GetRemoteCache() { return GetState().cache; }

void SendRemoteRequests(const std::string& bucket, const std::function<void(S3Store&)>& send) try {
  send(GetStore(bucket));
} catch (const ObjectMismatchError&) {
  throw;
} catch (const StoreUnavailableError& error) {
  throw RemoteOutageError("{}", error.what());
} catch (const Error& error) {
  throw RemoteReadError("{}", error.what());
}

void RetryDuringOutage(const std::function<void()>& read) {
  RemoteState& state = GetState();
  while (true) {
    try {
      return read();
    } catch (const RemoteOutageError& error) {
      if (FailOnOutageScope::IsActive()) throw;
      const std::lock_guard lock(state.mutex);
      if (Clock::now() >= state.next_warning_time) {
        state.next_warning_time = Clock::now() + kWarningInterval;
        LogToStderr("farpipe: warning: waiting for the bucket: {}", error.what());
      }
    }
    std::this_thread::sleep_for(kOutageRetryInterval);
  }
}

std::shared_ptr<const DirectoryListing> ListRemoteDirectory(const std::string& url,
                                                            bool needs_refresh) {
  constexpr int kLifetimeFactor = 10;
  S3Url directory = ParseS3Url(url, url);
  if (!directory.key.empty() && !directory.key.ends_with('/')) directory.key += '/';
  RemoteState& state = GetState();
  std::unique_lock lock(state.mutex);
  std::map<std::string, CachedListing>& listings = state.buckets[directory.bucket].listings;
  if (const auto cached = listings.find(directory.key);
      cached != listings.end() && (!needs_refresh || Clock::now() < cached->second.expiry_time)) {
    return cached->second.listing;
  }
  const bool has_answered = !listings.empty();
  lock.unlock();
  CachedListing result;
  const auto list = [&] {
    SendRemoteRequests(directory.bucket, [&](S3Store& store) {
      const Clock::time_point start_time = Clock::now();
      result.listing = std::make_shared<DirectoryListing>(ReadConfirmedListing(store, directory));
      result.expiry_time =
          Clock::now() + kMinListingLifetime + kLifetimeFactor * (Clock::now() - start_time);
    });
  };
  has_answered ? RetryDuringOutage(list) : list();
  lock.lock();
  listings[directory.key] = result;
  return result.listing;
}

void ExpireRemoteListings() {
  RemoteState& state = GetState();
  const std::lock_guard lock(state.mutex);
  for (auto& [name, bucket] : state.buckets) {
    for (auto& [prefix, listing] : bucket.listings) listing.expiry_time = {};
  }
}

std::optional<ObjectInfo> FindRemoteObject(const std::string& url) {
  const std::string key = ParseS3Url(url, url).key;
  if (key.empty()) return std::nullopt;
  const auto listing = ListRemoteDirectory(url.substr(0, url.rfind('/')));
  const auto object = std::ranges::lower_bound(listing->objects, key, {}, &ObjectInfo::key);
  if (object == listing->objects.end() || object->key != key) return std::nullopt;
  return *object;
}

void StopRemoteReads() {
  RemoteState& state = GetState();
  {
    const std::lock_guard lock(state.mutex);
    for (const auto& [name, bucket] : state.buckets) {
      if (bucket.store) bucket.store->CancelRequests();
    }
  }
  state.cache.StopPrefetching();
}

}  // namespace farpipe
