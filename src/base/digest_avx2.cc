// Compiled with -mavx2, so it includes no header whose inline functions other files share.

#include "base/digest_avx2.h"

#define XXH_INLINE_ALL
// The default of 384 bytes hashes data in memory a fifth slower.
#define XXH_PREFETCH_DIST 2048
#include <xxhash.h>

namespace farpipe {

void HashWithAvx2(const void* bytes, size_t size_bytes, uint64_t* words) {
  const XXH128_hash_t hash = XXH3_128bits(bytes, size_bytes);
  words[0] = hash.high64;
  words[1] = hash.low64;
}

void UpdateHashWithAvx2(void* state, const void* bytes, size_t size_bytes) {
  XXH3_128bits_update(static_cast<XXH3_state_t*>(state), bytes, size_bytes);
}

}  // namespace farpipe
