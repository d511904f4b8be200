#include "objects/object_store.h"

#include <algorithm>

#include "base/url_check.h"
#include "objects/directory_store.h"
#include "objects/s3_store.h"

namespace farpipe {

void ObjectStore::PutBytes(const std::string& key, ByteSpan bytes) {
  PutObject(key, std::ssize(bytes), [&](int64_t offset, std::span<uint8_t> buffer) {
    std::copy_n(bytes.begin() + offset, buffer.size(), buffer.begin());
  });
}

std::optional<Bytes> ObjectStore::ReadWholeObject(const std::string& key, int64_t max_size_bytes) {
  constexpr int kMaxAttemptCount = 5;
  for (int attempt_count = 1;; ++attempt_count) {
    const std::optional<ObjectInfo> object = FindObject(key);
    if (!object) return std::nullopt;
    if (object->size_bytes > max_size_bytes) {
      throw Error("object {} has {} bytes, expected at most {}", key, object->size_bytes,
                  max_size_bytes);
    }
    Bytes bytes(object->size_bytes);
    try {
      ReadObjectVersion(key, object->version, 0, bytes);
      return bytes;
    } catch (const ObjectMismatchError&) {
      // Another process has replaced or deleted the object between the two requests.
      if (attempt_count == kMaxAttemptCount) throw;
    }
  }
}

std::unique_ptr<ObjectStore> OpenObjectStore(const std::string& location) {
  CheckIsPathOrS3Url("the location of an object store", location);
  if (IsS3Url(location)) return OpenS3Store(ParseS3Url(location, location));
  return OpenDirectoryStore(location);
}

}  // namespace farpipe
