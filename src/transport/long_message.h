#pragma once

// Messages whose size depends on the run, such as a history or a request that contains one.

#include "transport/connection.h"

namespace farpipe {

// Bounds the memory that a peer can make the receiver allocate.
inline constexpr size_t kMaxLongMessageBytes = size_t{1} << 30;

// Flushes `message` in blocks, after what was appended before. `timeout` applies to each block, and
// remains set. A message of one block is the frame of Connection::AppendMessage. The peer must be
// reading: if both ends write at once, the sockets' buffers fill, and neither continues.
Task<> WriteLongMessage(Connection& connection, SharedBytes message, Duration timeout);
// `timeout` is set anew after each block that is not the last.
Task<Bytes> ReadLongMessage(Connection& connection, Duration timeout);

// The runs of a history repeat most of their predecessors' settings and paths, so this finds
// repetitions that are many megabytes apart.
Bytes CompressLongMessage(ByteSpan message);
// Throws Error if `compressed` is malformed.
Bytes DecompressLongMessage(ByteSpan compressed);

}  // namespace farpipe
