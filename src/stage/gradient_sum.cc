#include "stage/gradient_sum.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

#include "codec/errors.h"
#include "kernels/prefetch.h"
#include "stage/sum_kernels.h"

namespace farpipe {

void ScalarSums::Add(const ScalarSums& other, int sign) {
  const auto add = [&](auto left, auto right) { return sign > 0 ? left + right : left - right; };
  loss = static_cast<int64_t>(add(static_cast<uint64_t>(loss), static_cast<uint64_t>(other.loss)));
  input_boundary_digest = add(input_boundary_digest, other.input_boundary_digest);
  output_boundary_digest = add(output_boundary_digest, other.output_boundary_digest);
}

// One bit of the 64 is the sign, and one is headroom for rounding up.
RoundedGradient::RoundedGradient(const SumLayout& layout, RandomStream random, int microbatch_count)
    : layout_(layout),
      random_(random),
      max_exponent_(62 - kSumFractionBits -
                    static_cast<int>(std::bit_width(static_cast<unsigned>(microbatch_count - 1)))),
      values_(layout.GetValueCount()),
      row_shifts_(layout.GetRowCount(), kUnsetRow),
      row_digests_(layout.GetRowCount()),
      row_sums_(layout.GetRowCount()) {}

void RoundedGradient::SetRows(size_t tensor_index, size_t first_row, MatrixView<const float> rows) {
  const SummedTensor& tensor = layout_.tensors()[tensor_index];
  FARPIPE_CHECK(rows.column_count == tensor.column_count &&
                first_row + rows.row_count <= tensor.row_count);
  for (size_t index = 0; index < rows.row_count; ++index) {
    const std::span<const float> values = rows.GetRowSpan(index);
    const int exponent = FindMagnitudeExponent(values);
    if (exponent > max_exponent_) {
      throw NonFiniteError("the gradient of {} is non-finite or exceeds 2^{} in magnitude",
                           tensor.name, max_exponent_);
    }
    const size_t row = tensor.first_row + first_row + index;
    const int shift = std::max(0, exponent - (tensor.bits - 1) + kSumFractionBits);
    const auto scale = std::bit_cast<float>((127 + kSumFractionBits - shift) << 23);
    const std::span rounded(&values_[layout_.GetRowOffset(row)], values.size());
    RoundStochastically(values, scale, static_cast<uint32_t>(random_.GetBits(row)), rounded.data());
    row_shifts_[row] = static_cast<uint8_t>(shift);
    row_digests_[row] = ComputeDigest(AsBytes(rounded));
    row_sums_[row] = AddRoundedValues(rounded) << shift;
  }
  if (rows.row_count == 1) return;
  // The next call usually sets as many of the following values.
  const auto following =
      values_.span().subspan(layout_.GetRowOffset(tensor.first_row + first_row + rows.row_count));
  GetPrefetchQueue().Push(std::as_bytes(
      following.first(std::min(following.size(), rows.row_count * rows.column_count))));
}

Digest RoundedGradient::ComputeRowsDigest() const {
  return ComputeDigest(AsBytes(std::span(row_digests_))) + ComputeDigest(row_shifts_);
}

GradientSum::GradientSum(std::shared_ptr<const SumLayout> layout, Step step)
    : layout_(std::move(layout)),
      step_(step),
      values_(layout_->GetValueCount()),
      blocks_(layout_->GetBlockCount()),
      row_sums_(layout_->GetRowCount()) {}

void GradientSum::Add(Microbatch microbatch, const RoundedGradient& gradient,
                      const ScalarSums& scalars, int sign, ThreadPool& pool) {
  FARPIPE_CHECK(gradient.values_.size() == values_.size());
  {
    const std::lock_guard lock(scalars_mutex_);
    FARPIPE_CHECK(sign == (microbatches_.Contains(microbatch) ? -1 : 1));
    if (sign > 0) {
      microbatches_.Insert(microbatch);
    } else {
      microbatches_.Erase(microbatch);
    }
    scalars_.Add(scalars, sign);
  }
  // Concurrent microbatches start at different blocks, so that they rarely wait for a lock.
  const size_t first_block = gradient.random_.GetBelow(layout_->GetRowCount(), blocks_.size());
  pool.ParallelFor(blocks_.size(), [&](size_t index) {
    AddBlock((first_block + index) % blocks_.size(), gradient, sign);
  });
}

void GradientSum::AddBlock(size_t block, const RoundedGradient& gradient, int sign) {
  const std::lock_guard lock(blocks_[block].mutex);
  for (size_t row = layout_->GetFirstRow(block); row < layout_->GetFirstRow(block + 1); ++row) {
    if (gradient.row_shifts_[row] == RoundedGradient::kUnsetRow) continue;
    if (!std::exchange(blocks_[block].is_initialized, true)) {
      std::fill_n(&values_[layout_->GetBlockOffset(block)], layout_->GetBlockSize(block), 0);
    }
    const size_t offset = layout_->GetRowOffset(row);
    AddRounded(&gradient.values_[offset], gradient.row_shifts_[row], sign,
               values_.span().subspan(offset, layout_->GetRowSize(row)));
    row_sums_[row] += static_cast<uint64_t>(sign) * gradient.row_sums_[row];
  }
}

uint64_t GradientSum::VerifyBlock(size_t block) const {
  if (!blocks_[block].is_initialized) return 0;
  uint64_t block_sum = 0;
  for (size_t row = layout_->GetFirstRow(block); row < layout_->GetFirstRow(block + 1); ++row) {
    const auto values =
        values_.span().subspan(layout_->GetRowOffset(row), layout_->GetRowSize(row));
    if (AddValues(values) != row_sums_[row]) {
      throw ArithmeticError(
          "row {} of the gradient sum of step {} is not the sum of its microbatches, which means "
          "faulty hardware",
          row, step_);
    }
    block_sum += row_sums_[row];
  }
  return block_sum;
}

std::span<const int64_t> GradientSum::GetBlock(size_t block) const {
  if (!blocks_[block].is_initialized) return {};
  return values_.span().subspan(layout_->GetBlockOffset(block), layout_->GetBlockSize(block));
}

}  // namespace farpipe
