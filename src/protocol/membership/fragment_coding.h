#pragma once

// Lists of checkpoints and of pins have no fixed bound, so a packet may exceed a frame.

#include <optional>
#include <vector>

#include "protocol/messages.h"

namespace farpipe {

// `encoding` is a serialized Packet. The fragments must cross one session in order.
std::vector<Fragment> SplitIntoFragments(ByteSpan encoding);

// Joins the fragments that arrive on one session.
class FragmentAssembler {
 public:
  // Returns the packet that `fragment` completes. Throws Error if that is malformed or too long.
  std::optional<Packet> AddFragment(const Fragment& fragment);

 private:
  Bytes encoding_;
};

}  // namespace farpipe
