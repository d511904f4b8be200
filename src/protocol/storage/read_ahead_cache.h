#pragma once

#include <map>
#include <memory>

#include "kernels/buffer.h"
#include "protocol/transfer/object_reader.h"

namespace farpipe {

// The current and the next block of an object on the disk, for one subscriber. A shared_ptr must
// own it, because a read may outlast it.
class ReadAheadCache : public std::enable_shared_from_this<ReadAheadCache> {
 public:
  // Begins to fill `buffer` from `offset`. Calls `on_read` if that succeeds.
  using ReadStarter = std::function<void(uint64_t offset, std::shared_ptr<Buffer<uint8_t>> buffer,
                                         std::function<void()> on_read)>;

  ReadAheadCache(uint64_t object_size, uint64_t block_bytes)
      : object_size_(object_size), block_bytes_(block_bytes) {}

  // Returns the result of an ObjectReader. With `can_read`, it may call `start_read` once.
  std::optional<ObjectPart> ReadPart(uint64_t offset, bool can_read, const ReadStarter& start_read);

 private:
  const uint64_t object_size_;
  const uint64_t block_bytes_;
  std::map<uint64_t, SharedBytes> blocks_;  // By offset.
};

}  // namespace farpipe
