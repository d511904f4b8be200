#pragma once

// The lossless encoding of one block of a sum. Each row keeps only the bit range that its values
// use. The top 8 bits of that range, which carry all the redundancy, form a byte stream that zstd
// can code; the bits below are noise and are packed. docs/formats.md has the layout.

#include <cstdint>
#include <span>

#include "base/bytes.h"
#include "stage/sum_layout.h"

namespace farpipe {

// An empty `values` stands for zeros.
Bytes EncodeSumBlock(const SumLayout& layout, size_t block, std::span<const int64_t> values,
                     bool compact);

// Adds the encoded block to `values`. Throws RefusalError if `bytes` is malformed.
void AddSumBlock(const SumLayout& layout, size_t block, ByteSpan bytes, std::span<int64_t> values);

}  // namespace farpipe
