#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <span>
#include <vector>

#include "base/digest.h"
#include "data/block_index.h"
#include "data/progress.h"
#include "data/remote_blocks.h"
#include "data/shard_sequence.h"

namespace farpipe {

inline std::filesystem::path GetIndexDirectory(const std::filesystem::path& record_directory) {
  return record_directory / "data_index";
}

// A token sequence with the digest of each block, against which every read is checked: whatever
// happens to its files, it returns the tokens that digest() covers or throws. Immutable and
// thread-safe.
class TokenStream {
 public:
  // Takes the block digests from `index_sources` if they have them for these unchanged files, and
  // otherwise reads every token. Throws Error, naming the shard and the position, for the first
  // token outside [0, vocab_size).
  TokenStream(ShardSequence files, int vocab_size, const IndexSources& index_sources,
              const ProgressCallback& report_progress);
  // For tokens in memory.
  explicit TokenStream(std::vector<int32_t> tokens);

  int64_t token_count() const { return token_count_; }
  const Digest& digest() const { return digest_; }

  // Copies the tokens from `position` onward. Throws Error, naming the file, if they have changed.
  void ReadTokens(int64_t position, std::span<int32_t> output) const;
  // Whether it has a file in a bucket.
  bool is_remote() const { return is_remote_; }
  // Starts to download these tokens of a remote stream. Returns whether that had begun before.
  bool PrefetchTokens(int64_t position, int64_t count, bool is_urgent) const;

  // These two are only for a stream of files.
  const ShardSequence& files() const {
    FARPIPE_CHECK(files_ != nullptr);
    return *files_;
  }
  // Covers the tokens from `start` up to `end`, cut at the boundaries of this stream's blocks. For
  // a `start` of 0, that is the digest() of a stream of those tokens.
  Digest ComputeRangeDigest(int64_t start, int64_t end) const;

  // Stores the block digests for the constructor. Returns the path of their file in
  // GetIndexDirectory, or an empty one for a remote stream.
  std::filesystem::path SaveIndex(const std::filesystem::path& record_directory) const;

 private:
  std::vector<int32_t> ReadBlock(size_t block_index) const;
  RemoteBlock GetRemoteBlock(size_t block_index) const;
  void ScanBlockRange(size_t first_index, size_t end_index, int vocab_size);
  void IndexRemoteFiles(int vocab_size, const IndexSources& index_sources,
                        const ProgressCallback& report_progress);
  Digest GetRemoteIndexKey() const { return ComputeDigest(AsBytes(index_name_)); }
  void ScanBlocks(int vocab_size, const ProgressCallback& report_progress);
  bool LoadIndex(const std::filesystem::path& path);

  std::shared_ptr<const ShardSequence> files_;  // Prefetches share it.
  bool is_remote_ = false;
  std::vector<int32_t> tokens_;  // without files_
  int64_t token_count_;
  std::vector<Digest> block_digests_;
  Digest digest_;
  std::string index_name_;
  std::filesystem::path loaded_index_path_;
};

}  // namespace farpipe
