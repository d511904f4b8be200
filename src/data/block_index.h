#pragma once

// The block digests of a token stream in a bucket. Computing them downloads the stream, so they are
// part of the run's InputRecord, which workers replicate and the archive keeps.

#include <filesystem>
#include <limits>
#include <memory>
#include <optional>
#include <vector>

#include "data/input_record.h"
#include "data/remote_buckets.h"

namespace farpipe {

// Where a TokenStream looks for its block digests.
struct IndexSources {
  std::filesystem::path record_directory;          // May be empty.
  std::shared_ptr<const InputRecord> peer_inputs;  // May be null.
  // A larger stream in a bucket whose digests are not found is a MissingIndexError.
  int64_t max_download_bytes = std::numeric_limits<int64_t>::max();
};

class MissingIndexError : public RemoteReadError {
 public:
  using RemoteReadError::RemoteReadError;
};

// `key` covers the versions of the stream's files, and the vocabulary size that was checked.
std::optional<std::vector<Digest>> FindRemoteIndex(const IndexSources& sources, Digest key,
                                                   size_t block_count);
// A command opens its data several times before it records it.
void RememberRemoteIndex(Digest key, const std::vector<Digest>& block_digests);
void WriteRemoteIndex(const std::filesystem::path& record_directory, Digest key,
                      const std::vector<Digest>& block_digests);

}  // namespace farpipe
