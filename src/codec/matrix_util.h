#pragma once

#include <span>

#include "base/bytes.h"
#include "codec/byte_stream.h"
#include "kernels/gemm.h"
#include "kernels/matrix.h"

namespace farpipe {

inline constexpr size_t kRowsPerTask = 128;

Matrix<float> CreateZeroMatrix(size_t row_count, size_t column_count);
Matrix<float> CreateIdentityMatrix(size_t size);
// Returns columns of one fixed orthogonal size x size matrix: the identity if `is_axis_aligned`,
// else the DCT-IV. Initial projectors are its first columns and the anchors' expansion its last, so
// that they overlap least.
Matrix<float> CreateBasisColumns(size_t size, size_t first_column, size_t column_count,
                                 bool is_axis_aligned);
Matrix<float> CopyMatrix(const Matrix<float>& matrix);
Matrix<float> ComputeProduct(const Operand& left, const Operand& right, ThreadPool& pool);

float ComputeDot(std::span<const float> left, std::span<const float> right);
void SubtractRow(std::span<const float> left, const float* right, float* difference);
// destination += factor * source, with one rounding.
void AddScaledRow(const float* source, float factor, std::span<float> destination);
void AddScaledRow(const Bf16* source, float factor, std::span<float> destination);
// The sum of squares. It is not finite if any element is not.
double ComputeEnergy(ConstMatrixView<float> matrix, ThreadPool& pool);

// The "narrow" encoding, for versions and feedback: per row, an fp32 scale and signed integers of
// `bit_count` bits.
size_t ComputeNarrowSizeBytes(size_t row_count, size_t column_count, int bit_count);
void AppendNarrowMatrix(Bytes& output, ConstMatrixView<float> matrix, int bit_count);
Matrix<float> ReadNarrowMatrix(ByteReader& reader, size_t row_count, size_t column_count,
                               int bit_count);

}  // namespace farpipe
