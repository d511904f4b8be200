#pragma once

#include "base/bytes.h"
#include "protocol/messages/message_fields.h"

namespace farpipe {

// A part of a client's query or of its reply. See QueryRelay.
struct RelayedQuery {
  static constexpr size_t kBlockBytes = size_t{256} << 10;
  enum class Kind : uint8_t { kRequest, kBlockRequest, kProgress, kError, kBlock };

  Kind kind = Kind::kRequest;
  uint64_t id = 0;
  uint64_t offset = 0;      // Of the block in the reply's body.
  uint64_t body_bytes = 0;  // The size of the whole body.
  Bytes bytes;              // The request, the error text or the block.
  FARPIPE_MESSAGE(RelayedQuery, kind, id, offset, body_bytes, bytes)
};

}  // namespace farpipe
