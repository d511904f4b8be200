#pragma once

#include <vector>

#include "protocol/messages.h"

namespace farpipe {

// One end of one direction of a session. It compresses packets against those that preceded them,
// which removes their headers and what the assignments to different replicas have in common.
class BundleCodec {
 public:
  // Returns several bundles if one would be too large for a frame.
  std::vector<Bundle> Encode(const std::vector<Packet>& packets);
  // Throws Error if `bundle` is malformed, or does not follow the previous one.
  std::vector<Packet> Decode(const Bundle& bundle);

 private:
  void ExtendHistory(ByteSpan encoding);

  Bytes history_;  // The end of the encodings so far.
  uint64_t position_ = 0;
};

}  // namespace farpipe
