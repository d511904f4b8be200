#pragma once

#include <memory>

#include "kernels/buffer.h"
#include "protocol/transfer/object_reader.h"

namespace farpipe {

// Joins the chunks of one copy of an object, and lets readers pass them on before it is complete.
class ObjectAssembly {
 public:
  size_t GetReceivedSize() const { return received_ != nullptr ? received_->size : 0; }
  // Returns the object if `payload`, which is not empty, completes it, and otherwise nothing.
  SharedBytes AppendChunk(uint64_t object_size, const SharedBytes& payload);
  // Returns null before the first chunk. If this assembly is destroyed or replaced before it is
  // complete, the reader yields an empty part, which makes its subscriber start again: another
  // copy may have another encoding.
  ObjectReader CreateReader() const;

 private:
  struct ReceivedBytes {
    Buffer<uint8_t> buffer;
    size_t size = 0;
  };

  std::shared_ptr<ReceivedBytes> received_;  // Readers do not own it.
  std::shared_ptr<SharedBytes> object_;
  uint64_t object_size_ = 0;
};

}  // namespace farpipe
