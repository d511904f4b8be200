#include "protocol/storage/read_ahead_cache.h"

namespace farpipe {

std::optional<ObjectPart> ReadAheadCache::ReadPart(uint64_t offset, bool can_read,
                                                   const ReadStarter& start_read) {
  if (offset >= object_size_) return ObjectPart{{}, object_size_};
  const uint64_t block_offset = offset - offset % block_bytes_;
  const uint64_t next_offset = block_offset + block_bytes_;
  std::erase_if(blocks_, [&](const auto& block) {
    return block.first != block_offset && block.first != next_offset;
  });
  const auto block = blocks_.find(block_offset);
  const uint64_t read_offset = block == blocks_.end() ? block_offset : next_offset;
  if (can_read && read_offset < object_size_ && !blocks_.contains(read_offset)) {
    const auto buffer =
        std::make_shared<Buffer<uint8_t>>(std::min(block_bytes_, object_size_ - read_offset));
    start_read(read_offset, buffer, [self = weak_from_this(), read_offset, buffer] {
      if (const auto cache = self.lock()) cache->blocks_[read_offset] = {buffer, buffer->span()};
    });
  }
  if (block == blocks_.end()) return std::nullopt;
  return ObjectPart{GetObjectPart(block->second, offset - block_offset).bytes, object_size_};
}

}  // namespace farpipe
