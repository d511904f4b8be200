#include "protocol/storage/state_reader.h"

#include "protocol/storage/read_ahead_cache.h"

namespace farpipe {
namespace {

class StateReader {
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
      if (read_) blocks_ = std::make_shared<ReadAheadCache>(read_->GetStateSize(), block_bytes_);
    }
    SharedBytes resident = find_resident_();
    if (!resident.empty() || (read_ && disk_.GetError().empty())) resident_ = std::move(resident);
    return read_ || !resident_.empty();
  }

  std::optional<ObjectPart> ReadPart(uint64_t offset) {
    if (!SelectSource()) return std::nullopt;
    if (!resident_.empty()) return GetObjectPart(resident_, offset, block_bytes_);
    return blocks_->ReadPart(offset, !read_->is_busy,
                             [this](uint64_t block_offset, const auto& buffer, auto on_read) {
                               checkpoint_manager_.ReadBlock(read_, block_offset, buffer,
                                                             buffer->span(), std::move(on_read));
                             });
  }

 private:
  const uint64_t block_bytes_;
  const Disk& disk_;
  CheckpointManager& checkpoint_manager_;
  const Digest digest_;
  const std::function<SharedBytes()> find_resident_;
  SharedBytes resident_;
  std::shared_ptr<StateRead> read_;
  std::shared_ptr<ReadAheadCache> blocks_;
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
