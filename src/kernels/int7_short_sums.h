#pragma once

// The AVX2 microkernel for Int8Range::kNarrow, with the bits of MultiplyInt8Panel. It adds the
// results of VPMADDUBSW over a whole group in 16 bits, which that range keeps from overflowing. See
// journal/seven-bit-products.md.

#include "kernels/int8_panel.h"
#include "kernels/prefetch.h"

namespace farpipe {

// Computes a product of 16 columns, and prefetches from `next_panel` as if it advanced once per two
// words of each tile of 6 rows.
void MultiplyNarrowStrip(const Int8PanelProduct& product, PrefetchCursor& next_panel);

}  // namespace farpipe
