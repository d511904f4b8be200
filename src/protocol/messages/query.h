#pragma once

#include "base/bytes.h"
#include "protocol/messages/message_fields.h"

namespace farpipe {

// A part of a client's query or of its reply. See QueryRelay.
struct RelayedQuery {
  static constexpr size_t kBlockBytes = size_t{256} << 10;
  enum class Kind : uint8_t {
    // To the worker that answers.
    kRequestBlock,
    kBlockRequest,  // For the reply's block at `offset`.
    kPoll,
    kClose,
    // From it.
    kPending,   // It has `offset` bytes of the request, and no reply.
    kHasReply,  // Only in answer to kPoll.
    kProgress,
    kError,
    kReplyBlock,
  };

  Kind kind = Kind::kRequestBlock;
  uint64_t id = 0;
  uint64_t sequence = 0;  // Counts the relay's requests. kPending and kHasReply return it.
  uint64_t reply_id = 0;  // Differs if the worker has restarted, and has answered again.
  uint64_t offset = 0;
  // The size of the sender's whole request or reply. It selects the priority, so that a poll and
  // its answer do not overtake a block.
  uint64_t body_bytes = 0;
  Bytes bytes;  // The block or the error text.
  FARPIPE_MESSAGE(RelayedQuery, kind, id, sequence, reply_id, offset, body_bytes, bytes)
};

}  // namespace farpipe
