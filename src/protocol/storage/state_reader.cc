#include "protocol/storage/state_reader.h"

namespace farpipe {
namespace {

class StateReader : public std::enable_shared_from_this<StateReader> {
 public:
  StateReader(const Context& context, const Disk& disk, CheckpointManager& checkpoint_manager,
              Digest digest, std::function<SharedBytes()> find_resident)
      : block_bytes_(context.options.GetTransferBlockBytes()),
        disk_(disk),
        checkpoint_manager_(checkpoint_manager),
        digest_(digest),
        find_resident_(std::move(find_resident)) {}

  // Returns whether there is a source.
  bool SelectSource() {
    if (!read_ || read_->has_failed) {
      read_ = checkpoint_manager_.BeginRead(digest_);
      blocks_.clear();
    }
    SharedBytes resident = find_resident_();
    if (!resident.empty() || (read_ && disk_.GetError().empty())) resident_ = std::move(resident);
    return read_ || !resident_.empty();
  }

  std::optional<ObjectPart> ReadPart(uint64_t offset) {
    if (!SelectSource()) return std::nullopt;
    if (!resident_.empty()) return GetObjectPart(resident_, offset, block_bytes_);
    const uint64_t state_size_bytes = read_->GetStateSize();
    if (offset >= state_size_bytes) return ObjectPart{{}, state_size_bytes};
    const uint64_t block_offset = offset - offset % block_bytes_;
    const uint64_t next_offset = block_offset + block_bytes_;
    std::erase_if(blocks_, [&](const auto& block) {
      return block.first != block_offset && block.first != next_offset;
    });
    RequestBlock(block_offset);
    RequestBlock(next_offset);
    const SharedBytes* block = FindOrNull(blocks_, block_offset);
    if (block == nullptr) return std::nullopt;
    return ObjectPart{GetObjectPart(*block, offset - block_offset).bytes, state_size_bytes};
  }

 private:
  void RequestBlock(uint64_t offset) {
    if (read_->is_busy || offset >= read_->GetStateSize() || blocks_.contains(offset)) return;
    const auto buffer =
        std::make_shared<Buffer<uint8_t>>(std::min(block_bytes_, read_->GetStateSize() - offset));
    checkpoint_manager_.ReadBlock(read_, offset, buffer, buffer->span(),
                                  [self = weak_from_this(), offset, buffer] {
                                    if (const auto reader = self.lock()) {
                                      reader->blocks_[offset] = {buffer, buffer->span()};
                                    }
                                  });
  }

  const uint64_t block_bytes_;
  const Disk& disk_;
  CheckpointManager& checkpoint_manager_;
  const Digest digest_;
  const std::function<SharedBytes()> find_resident_;
  SharedBytes resident_;
  std::shared_ptr<StateRead> read_;
  std::map<uint64_t, SharedBytes> blocks_;  // By offset.
};

}  // namespace

ObjectReader CreateStateReader(const Context& context, const Disk& disk,
                               CheckpointManager& checkpoint_manager, Digest digest,
                               std::function<SharedBytes()> find_resident) {
  const auto reader = std::make_shared<StateReader>(context, disk, checkpoint_manager, digest,
                                                    std::move(find_resident));
  if (!reader->SelectSource()) return nullptr;
  return [reader](uint64_t offset) { return reader->ReadPart(offset); };
}

}  // namespace farpipe
