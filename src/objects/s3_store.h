#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/url_check.h"
#include "objects/object_store.h"

namespace farpipe {

// The keys that follow a prefix, up to the next '/'.
struct DirectoryListing {
  std::vector<ObjectInfo> objects;
  std::vector<std::string> subdirectories;  // Each ends with '/'.
  bool operator==(const DirectoryListing&) const = default;
};

// The objects under a prefix of a bucket.
class S3Store : public ObjectStore {
 public:
  // As ListObjects, but without the objects in subdirectories.
  virtual DirectoryListing ListDirectory(const std::string& prefix) = 0;
  // Without TLS, nothing detects bytes that are damaged on their way from the server.
  virtual bool UsesTls() const = 0;
};

// Throws Error if the module cannot be loaded or the AWS settings are invalid.
std::unique_ptr<S3Store> OpenS3Store(const S3Url& location);

// Returns the size of an upload's parts, and of its buffer. Throws Error above S3's limit.
int64_t ChoosePartSize(int64_t object_size_bytes);

}  // namespace farpipe
