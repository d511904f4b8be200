#pragma once

#include <algorithm>
#include <map>
#include <mutex>

#include "base/digest.h"
#include "objects/object_store.h"

namespace farpipe {

// The objects that several MemoryStores share. As in a bucket, a version is a content's digest.
struct MemoryBucket {
  std::recursive_mutex mutex;
  std::map<std::string, Bytes> objects;
  std::map<std::string, int> put_counts;
  std::function<void()> on_change = [] {};  // Called with the lock held.
};

// Ends a simulated process. It is no Error, so the product cannot handle it.
struct ProcessKill {};

class MemoryStore final : public ObjectStore {
 public:
  explicit MemoryStore(MemoryBucket& bucket) : bucket_(bucket) {}

  // Called before and after each request takes effect, and may throw.
  std::function<void(const std::string& key)> on_request = [](const std::string& /*key*/) {};

  void PutObject(const std::string& key, int64_t size_bytes, const ObjectSource& source) override {
    on_request(key);
    Bytes content(size_bytes);
    for (int64_t offset = 0; offset < size_bytes; offset += kMaxSourceRangeBytes) {
      source(offset, std::span(content).subspan(
                         offset, std::min(kMaxSourceRangeBytes, size_bytes - offset)));
    }
    {
      const std::lock_guard lock(bucket_.mutex);
      bucket_.objects[key] = std::move(content);
      ++bucket_.put_counts[key];
      bucket_.on_change();
    }
    on_request(key);
  }

  void ReadObjectVersion(const std::string& key, const std::string& /*version*/, int64_t offset,
                         std::span<uint8_t> buffer) override {
    on_request(key);
    const std::lock_guard lock(bucket_.mutex);
    const auto object = bucket_.objects.find(key);
    if (object == bucket_.objects.end() || offset + buffer.size() > object->second.size()) {
      throw ObjectMismatchError("cannot read {}", key);
    }
    std::copy_n(object->second.begin() + offset, buffer.size(), buffer.begin());
  }

  std::optional<ObjectInfo> FindObject(const std::string& key) override {
    const std::vector<ObjectInfo> objects = ListObjects(key);
    if (objects.empty() || objects.front().key != key) return std::nullopt;
    return objects.front();
  }

  std::vector<ObjectInfo> ListObjects(const std::string& prefix) override {
    on_request(prefix);
    const std::lock_guard lock(bucket_.mutex);
    std::vector<ObjectInfo> objects;
    for (const auto& [key, content] : bucket_.objects) {
      if (!key.starts_with(prefix)) continue;
      objects.push_back({key, std::ssize(content), ComputeDigest(content).ToHex()});
    }
    return objects;
  }

  void DeleteObject(const std::string& key) override {
    on_request(key);
    {
      const std::lock_guard lock(bucket_.mutex);
      bucket_.objects.erase(key);
      bucket_.on_change();
    }
    on_request(key);
  }

  void AbortUploads(const std::string& /*prefix*/, std::chrono::seconds /*min_age*/) override {}
  void CancelRequests() override {}

 private:
  MemoryBucket& bucket_;
};

}  // namespace farpipe
