#pragma once

// Consecutive values of a level-triggered message differ little, so each is compressed with the
// previous one as the dictionary. An unchanged value takes about 30 bytes, whatever its size.

#include <map>
#include <optional>

#include "protocol/context.h"
#include "protocol/messages.h"

namespace farpipe {

// Compresses with `base`, which may be empty, as the dictionary.
Bytes Compress(ByteSpan encoding, ByteSpan base, int zstd_level);
// Throws Error if `compressed` is malformed, or expands to more than `max_size_bytes`.
Bytes Decompress(ByteSpan compressed, ByteSpan base, size_t max_size_bytes);

// Codes `encoding`, a serialized Message of alternative `type`, against an earlier one. `base` may
// be empty.
Delta EncodeDelta(size_t type, ByteSpan encoding, ByteSpan base);

// Remembers the last delta-coded message of each type and stage from each sender.
class DeltaDecoder {
 public:
  // Returns nothing if `delta` has another base than the remembered one, because a message was lost
  // or overtaken. Throws Error if it is malformed.
  std::optional<Message> Decode(const WorkerName& sender, const Delta& delta, Time now);
  void DropExpired(Time now);

 private:
  struct Base {
    Bytes encoding;
    Time receive_time{};
  };

  std::map<std::tuple<WorkerName, size_t, Stage>, Base> bases_;
};

}  // namespace farpipe
