#pragma once

// XXH3 compiled for AVX2, which is about twice as fast as the static library's SSE2 code and gives
// the same hashes. Both functions require a CPU with AVX2.

#include <cstddef>
#include <cstdint>

namespace farpipe {

// `words` receives the high and the low half.
void HashWithAvx2(const void* bytes, size_t size_bytes, uint64_t* words);
// `state` is an XXH3_state_t.
void UpdateHashWithAvx2(void* state, const void* bytes, size_t size_bytes);

}  // namespace farpipe
