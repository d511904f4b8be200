#pragma once

// A short encoding of an orthogonal matrix: one Householder reflection for each of its first
// `axis_count` columns. The other columns are the reflected coordinate axes, so the size can follow
// a step's byte budget while the matrix keeps its full rank (journal/bug-l2-compact-axes.md).

#include "base/bytes.h"
#include "codec/byte_stream.h"
#include "kernels/matrix.h"
#include "kernels/thread_pool.h"

namespace farpipe {

// `axis_count` must be below `size`, the matrix's row and column count.
size_t ComputeCompactAxesSizeBytes(size_t size, size_t axis_count);
Bytes EncodeCompactAxes(const Matrix<float>& axes, size_t axis_count, ThreadPool& pool);
// The first `axis_count` columns equal the encoded ones, except for rounding and their signs.
// Throws RefusalError.
Matrix<float> ReadCompactAxes(ByteReader& reader, size_t size, size_t axis_count, ThreadPool& pool);

}  // namespace farpipe
