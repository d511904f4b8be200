#pragma once

#include <functional>
#include <vector>

#include "base/bytes.h"

namespace farpipe {

// A parser under test. `parse` may throw Error, which is a refusal; any other exception, sanitizer
// report or allocation beyond the limit is a bug. It must accept every seed input.
//
// A mutated input almost never has a valid checksum, so targets also parse it with a corrected one.
struct FuzzTarget {
  std::vector<Bytes> seed_inputs;
  std::function<void(ByteSpan)> parse;
};

FuzzTarget CreateFrameTarget();
FuzzTarget CreateMessageTarget();
FuzzTarget CreateBoundaryTarget();
FuzzTarget CreateCheckpointTarget();
FuzzTarget CreateCommitLogTarget();
FuzzTarget CreateEventTarget();
FuzzTarget CreateShardTarget();

inline Bytes CopyBytes(ByteSpan bytes) { return {bytes.begin(), bytes.end()}; }

// Removes the first byte of `input`, and returns it modulo `count`.
inline size_t ConsumeSelector(ByteSpan& input, size_t count) {
  if (input.empty()) throw Error("the input is empty");
  const size_t selector = input.front() % count;
  input = input.subspan(1);
  return selector;
}

inline Bytes PrependSelector(size_t selector, ByteSpan bytes) {
  Bytes input(1 + bytes.size(), static_cast<uint8_t>(selector));
  std::copy(bytes.begin(), bytes.end(), input.begin() + 1);
  return input;
}

}  // namespace farpipe
