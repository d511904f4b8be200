#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"

namespace farpipe {

struct ObjectInfo {
  std::string key;  // Relative to the store's location, with '/' between its parts.
  int64_t size_bytes = 0;
  std::string version;  // Changes when the content does.
  bool operator==(const ObjectInfo&) const = default;
};

// The store has answered, and the object is absent, shorter than the range, or of another version.
class ObjectMismatchError : public Error {
 public:
  using Error::Error;
};

// The store gave no usable answer to any attempt. A later call may succeed.
class StoreUnavailableError : public Error {
 public:
  using Error::Error;
};

// Fills `buffer` with an object's bytes from `offset`. It is called once for each range, in
// ascending order, with at most kMaxSourceRangeBytes. It throws to cancel the upload.
using ObjectSource = std::function<void(int64_t offset, std::span<uint8_t> buffer)>;
inline constexpr int64_t kMaxSourceRangeBytes = 1 << 20;

// Objects in a directory or under a prefix of a bucket. All methods block, may be called from any
// thread, retry transient failures, and throw Error with the location and the cause. An unreachable
// store or a missing bucket is an error, and never an absent object.
class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  // Stores the object durably, in bounded memory. Readers see all of it or none of it.
  virtual void PutObject(const std::string& key, int64_t size_bytes,
                         const ObjectSource& source) = 0;
  // Fills `buffer` from `offset`. Throws ObjectMismatchError if the object is absent, ends before
  // the range does, or has another version than a nonempty `version`. The caller verifies the
  // bytes.
  virtual void ReadObjectVersion(const std::string& key, const std::string& version, int64_t offset,
                                 std::span<uint8_t> buffer) = 0;
  virtual std::optional<ObjectInfo> FindObject(const std::string& key) = 0;
  // Returns the objects whose keys start with `prefix`, sorted by key.
  virtual std::vector<ObjectInfo> ListObjects(const std::string& prefix) = 0;
  // An absent object is no error.
  virtual void DeleteObject(const std::string& key) = 0;
  // Frees the space of the unfinished uploads, such as those of killed processes, that are at least
  // `min_age` old and whose keys start with `prefix`. One that is still running then fails.
  virtual void AbortUploads(const std::string& prefix, std::chrono::seconds min_age) = 0;
  // Makes running and later calls throw promptly, so that a process can exit.
  virtual void CancelRequests() = 0;

  void ReadObject(const std::string& key, int64_t offset, std::span<uint8_t> buffer) {
    ReadObjectVersion(key, "", offset, buffer);
  }
  // For small objects.
  void PutBytes(const std::string& key, ByteSpan bytes);
  // Returns nothing if the object is absent. Throws Error if it is larger than `max_size_bytes`.
  std::optional<Bytes> ReadWholeObject(const std::string& key, int64_t max_size_bytes);
};

// `location` is a directory or s3://BUCKET/PREFIX. Sends no request. A missing directory is an
// empty store if its parent exists, and the first upload creates it.
std::unique_ptr<ObjectStore> OpenObjectStore(const std::string& location);

}  // namespace farpipe
