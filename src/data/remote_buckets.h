#pragma once

// The process's connections to the buckets of its input files, their listings and their cache.

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "data/data_file.h"
#include "objects/read_cache.h"
#include "objects/s3_store.h"

namespace farpipe {

// A request has failed, which says nothing about the file. Code that skips unusable files rethrows
// this, or it would select other data.
class RemoteReadError : public FileReadError {
 public:
  using FileReadError::FileReadError;
};

// The failure is transient.
class RemoteOutageError : public RemoteReadError {
 public:
  using RemoteReadError::RemoteReadError;
};

ReadCache& GetRemoteCache();

// Calls `send` with the whole bucket, and converts the errors of its requests: ObjectMismatchError
// stays, and all others become RemoteReadError.
void SendRemoteRequests(const std::string& bucket, const std::function<void(S3Store&)>& send);

// Repeats `read` while it throws RemoteOutageError, and logs why.
void RetryDuringOutage(const std::function<void()>& read);

// Returns the listing of a directory's URL, with keys relative to the bucket. It is that of an
// earlier call, unless that is old and `needs_refresh`. An outage is an error only until the bucket
// has answered once, because a wrong endpoint looks the same.
std::shared_ptr<const DirectoryListing> ListRemoteDirectory(const std::string& url,
                                                            bool needs_refresh = false);
// Makes all listings old.
void ExpireRemoteListings();
// Looks in the listing of the object's directory.
std::optional<ObjectInfo> FindRemoteObject(const std::string& url);

// Ends the requests and the threads. It must precede a return from main, which unloads OpenSSL.
void StopRemoteReads();

}  // namespace farpipe
