// The sampled backward pass in int8. The formulas are those of kernels/attention_backward.cc.
//
// Unlike in the other kernels, scores have one query per row and one key per lane. Rows are only
// broadcast, so the drawn queries need no transposition, and their gradients are added in place.
//
// With the tokens' scales s, a query's probability p, and one constant c per head that keeps W
// below 1/2, the two matrices that are quantized here are
//   W = P * s_dO / (p c)   per key, for dV = W^T int(dO) * c, and
//   T = dS * s_Q / (p c)   per key, for dK = T^T int(Q) * c, and
//                          per query, for dQ = T (K - mean K) * c / s_Q.
// A query's dS adds up to zero, but not that of a sample, whose error the mean key would amplify.

#include <algorithm>

#include "kernels/int8_attention.h"

#define HWY_TARGET_INCLUDE "kernels/sampled_int8_attention.cc"
#include "kernels/simd.h"
// After simd.h.
#include "kernels/attention_sampler-inl.h"
#include "kernels/int8_attention_backward-inl.h"
#include "kernels/int8_attention_weights-inl.h"
#include "kernels/int8_centered_keys-inl.h"

HWY_BEFORE_NAMESPACE();
namespace farpipe::HWY_NAMESPACE {
namespace {

static_assert(kSquareSize == AttentionSampler::kSquareSize);

// c is 2^kLogHeadroom times the largest s_dO.
constexpr int kLogHeadroom = 2 + QuerySample::kMaxLogWeight;

// What a row of scores needs of its query.
struct QueryTerms {
  // Of the products with the keys and with the values: they cancel the 128 in those bytes.
  std::array<int32_t, 2> sum_offsets;
  float scale;
  float exponent_offset;
  float scaled_mean;
  uint32_t token;
};

HWY_INLINE int32_t ComputeSumOffset(const QuantizedHead& head, size_t token) {
  const hn::ScalableTag<uint64_t> sum_tag;
  auto sums = hn::Zero(sum_tag);
  for (size_t group = 0; group < head.GetGroupCount(); ++group) {
    FARPIPE_UNROLL
    for (size_t i = 0; i < kGroupDepth; i += kLaneCount) {
      sums += hn::SumsOf8(hn::BitCast(hn::ScalableTag<uint8_t>(),
                                      hn::Load(kUint32Tag, head.GetWords(token, group) + i)));
    }
  }
  const auto sum = static_cast<int32_t>(hn::GetLane(hn::SumOfLanes(sum_tag, sums)));
  return -128 * (sum - 128 * static_cast<int32_t>(head.GetGroupCount() * kGroupSize));
}

// One square of keys or values, as the unsigned right factor of a product over features.
void TransposeSquare(const QuantizedHead& head, size_t square, RightBlock* blocks) {
  for (size_t token = 0; token < kSquareSize; token += kLaneCount) {
    ForEachTransposedVector(
        head, square, token,
        [&](Uint32Vector words, size_t group, size_t depth)
            FARPIPE_KERNEL_LAMBDA { blocks[group].block.Store(words, token, depth); });
  }
}

// Copies one group of the rows of `terms`, as signed factors of both kinds of product.
void GatherRows(const QuantizedHead& head, size_t group, const QueryTerms* terms,
                int left_zero_byte, SignedRowBlock& left, RightBlock& right) {
  PackTokenWords(
      [&](size_t depth, size_t i, size_t lane) FARPIPE_KERNEL_LAMBDA {
        const size_t row = depth * kWordBytes + i;
        const Uint32Vector words =
            hn::Load(kUint32Tag, head.GetWords(terms[row].token, group) + lane);
        left.Store(words ^ hn::Set(kUint32Tag, kByteSignBits), row, lane);
        return words;
      },
      left_zero_byte, right);
}

class SampledKernel {
 public:
  SampledKernel(const Int8AttentionInputs& inputs, const AttentionResult& result,
                MatrixView<const Bf16> output_gradient, AttentionGradientSink sink)
      : inputs_(inputs),
        sink_(sink),
        result_(result),
        output_gradients_(output_gradient, FactorRole::kRight) {}

  void Run() {
    for (size_t square = 0; square < square_count_; ++square) ComputeQueryTerms(square);
    std::ranges::fill(query_gradient_.span(), 0.0F);
    QuerySample sample(*result_.sampler, 0, output_gradients_.scales().first(length_));
    for (key_square_ = 0; key_square_ < square_count_; ++key_square_) {
      sample.DrawQueries(key_square_);
      RunKeySquare(sample);
    }
  }

 private:
  void ComputeQueryTerms(size_t square) {
    const size_t first_query = square * kSquareSize;
    if (square + 1 < square_count_) {
      PrefetchRows(result_.output.SliceRows(first_query + kSquareSize, kSquareSize));
    }
    alignas(64) std::array<float, kSquareSize> means;
    alignas(64) std::array<float, kSquareSize> log_scales;
    ComputeMeanWeightGradients(result_.output.SliceRows(first_query, kSquareSize),
                               GetRowBlocks(output_gradients_, square), means.data());
    for (size_t row = 0; row < kSquareSize; row += kLaneCount) {
      const FloatVector scales = LoadFloats(&output_gradients_.scales()[first_query + row]);
      StoreFloats(ComputeLog2(scales / Broadcast(max_gradient_scale_)) - Broadcast(kLogHeadroom),
                  &log_scales[row]);
    }
    for (size_t query = first_query; query < std::min(first_query + kSquareSize, length_);
         ++query) {
      const float scale = inputs_.query.scales()[query];
      all_terms_[query] = {
          {ComputeSumOffset(inputs_.query, query), ComputeSumOffset(output_gradients_, query)},
          scale,
          log_scales[query - first_query] - result_.log_sums[query],
          means[query - first_query] * scale,
          static_cast<uint32_t>(query)};
    }
  }

  void RunKeySquare(const QuerySample& sample) {
    TransposeSquare(inputs_.key, key_square_, transposed_keys_.data());
    TransposeSquare(inputs_.value, key_square_, transposed_values_.data());
    for (size_t group = 0; group < group_count_; ++group) {
      key_block_scales_[group] =
          centered_keys_.PackBlock(key_square_, group, gradients_.data(), key_blocks_[group]);
    }
    const size_t block_count = DivideRoundingUp(sample.queries().size(), kSquareSize);
    for (size_t block = 0; block < block_count; ++block) {
      const size_t index = block % kSquaresPerProduct;
      GatherQueries(sample, block * kSquareSize, index);
      next_queries_ =
          sample.queries().subspan(std::min((block + 1) * kSquareSize, sample.queries().size()));
      block == 0 ? ComputeSquare<true>() : ComputeSquare<false>();
      QuantizeSquare(result_.sampler->random().GetBits(~(key_square_ * square_count_ + block)),
                     weight_factors_[index], key_factors_[index]);
      for (size_t group = 0; group < group_count_; ++group) AddQueryGradients(group);
      if (index + 1 < kSquaresPerProduct && block + 1 < block_count) continue;
      MultiplyGroups<StripBlock>(key_factors_.span().first(index + 1), query_blocks_, 0, 0,
                                 key_gradient_.view(), block != index);
      MultiplyWeights(weight_factors_.span().first(index + 1), output_gradient_blocks_, 0, 0,
                      value_gradient_.view(), block != index);
    }
    EmitGradient(AttentionOperand::kKey, key_gradient_.view());
    EmitGradient(AttentionOperand::kValue, value_gradient_.view());
    EmitGradient(AttentionOperand::kQuery,
                 query_gradient_.view().SliceRows(key_square_ * kSquareSize, kSquareSize));
  }

  // Takes a square of the sample. Past its end, the last query is repeated with weights of zero.
  HWY_NOINLINE void GatherQueries(const QuerySample& sample, size_t first, size_t index) {
    const size_t count = std::min(kSquareSize, sample.queries().size() - first);
    for (size_t row = 0; row < count; ++row) {
      terms_[row] = all_terms_[sample.queries()[first + row]];
      terms_[row].exponent_offset += sample.log_weights()[first + row];
    }
    for (size_t row = count; row < kSquareSize; ++row) {
      terms_[row] = terms_[count - 1];
      terms_[row].exponent_offset = -std::numeric_limits<float>::infinity();
    }
    for (size_t group = 0; group < group_count_; ++group) {
      GatherRows(inputs_.query, group, terms_.data(), kSignedZeroByte, query_rows_[group],
                 query_blocks_(group, index));
      GatherRows(output_gradients_, group, terms_.data(), /*left_zero_byte=*/0,
                 output_gradient_rows_[group], output_gradient_blocks_(group, index));
    }
  }

  // Computes W and T of the gathered queries, and their maxima.
  template <bool kIsDiagonal>
  void ComputeSquare() {
    key_weight_maxima_ = {};
    key_gradient_maxima_ = {};
    for (size_t row = 0; row < kSquareSize; row += kLaneCount) {
      for (size_t lane = 0; lane < kSquareSize; lane += kTileWidth) {
        if (kIsDiagonal && lane >= row + kLaneCount) {
          ClearMaskedTiles(row, lane);
          continue;
        }
        ComputeExponents<kIsDiagonal>(row, lane);
        ComputeGradients(row, lane);
      }
      const Quantization quantization =
          ChooseDitheredQuantization<kSignedZeroByte>(query_maxima_.FindMaxima());
      StoreFloats(quantization.scale, &query_factor_.scales[row]);
      StoreFloats(quantization.multiplier, &query_multipliers_[row]);
    }
  }

  // A long head exceeds L2. For each row of a tile, this prefetches its query's gradient, and one
  // token's operands of the next square of scores.
  HWY_INLINE void PrefetchOperands(size_t first_row) const {
    for (size_t row = first_row; row < first_row + kTileRowCount; ++row) {
      const size_t next_token = row < next_queries_.size()
                                    ? next_queries_[row]
                                    : std::min((key_square_ + 1) * kSquareSize + row, length_ - 1);
      for (size_t group = 0; group < group_count_; ++group) {
        PrefetchRows<const float>(
            {&query_gradient_(terms_[row].token, group * kGroupSize), 1, kGroupSize});
        __builtin_prefetch(inputs_.query.GetWords(next_token, group), 0, 2);
        __builtin_prefetch(output_gradients_.GetWords(next_token, group), 0, 2);
        if (!next_queries_.empty()) continue;
        __builtin_prefetch(inputs_.key.GetWords(next_token, group), 0, 2);
        __builtin_prefetch(inputs_.value.GetWords(next_token, group), 0, 2);
      }
    }
  }

  void ClearMaskedTiles(size_t first_query, size_t lane) {
    for (size_t row = first_query; row < first_query + kLaneCount; ++row) {
      std::fill_n(&weights_[row * kSquareSize + lane], kTileWidth, 0.0F);
      std::fill_n(&gradients_[row * kSquareSize + lane], kTileWidth, 0.0F);
    }
  }

  HWY_INLINE SumTile LoadSumOffsets(size_t first_row, size_t product_index) const {
    SumTile sums;
    FARPIPE_UNROLL
    for (size_t i = 0; i < kTileRowCount; ++i) {
      FARPIPE_UNROLL
      for (Int32Vector& sum : sums[i]) {
        sum = hn::Set(kInt32Tag, terms_[first_row + i].sum_offsets[product_index]);
      }
    }
    return sums;
  }

  // Sets `weights_` to log2(W), for kLaneCount queries and kTileWidth keys.
  template <bool kIsDiagonal>
  HWY_NOINLINE void ComputeExponents(size_t first_query, size_t lane) {
    const float* const key_scales = &inputs_.key.scales()[key_square_ * kSquareSize + lane];
    const FeatureProduct product{query_rows_.data(), transposed_keys_.data(), group_count_};
    for (size_t first_row = first_query; first_row < first_query + kLaneCount;
         first_row += kTileRowCount) {
      if (lane == 0) PrefetchOperands(first_row);
      MultiplyFeatures(
          product, first_row, lane, LoadSumOffsets(first_row, 0),
          [&](size_t i, const SumRow& sums) FARPIPE_KERNEL_LAMBDA {
            const size_t row = first_row + i;
            const FloatVector query_scale = Broadcast(terms_[row].scale);
            const FloatVector offset = Broadcast(terms_[row].exponent_offset);
            FARPIPE_UNROLL
            for (size_t v = 0; v < kTileVectorCount; ++v) {
              FloatVector exponent = hn::MulAdd(
                  hn::ConvertTo(kFloatTag, sums[v]) * LoadFloats(key_scales + v * kLaneCount),
                  query_scale, offset);
              if constexpr (kIsDiagonal) {
                exponent = MaskKeysAfter(exponent, lane + v * kLaneCount, row);
              }
              StoreFloats(exponent, &weights_[row * kSquareSize + lane + v * kLaneCount]);
            }
          });
    }
  }

  // Replaces vector `index` of a tile of `weights_` by its power of 2. The calls for a tile go in
  // ascending order of `index`, and share `maximum`.
  HWY_INLINE void ExponentiateVector(size_t first_row, size_t lane, size_t index,
                                     Int32Vector& maximum) {
    const size_t i = index % kTileRowCount;
    const size_t key = lane + index / kTileRowCount * kLaneCount;
    float* const values = &weights_[(first_row + i) * kSquareSize + key];
    const FloatVector weight = ComputeWeight(LoadFloats(values));
    StoreFloats(weight, values);
    maximum = hn::Max(i == 0 ? hn::Load(kInt32Tag, &key_weight_maxima_[key]) : maximum,
                      hn::BitCast(kInt32Tag, weight));
    if (i + 1 == kTileRowCount) hn::Store(maximum, kInt32Tag, &key_weight_maxima_[key]);
    // Keeps GCC from moving these instructions away from the products around them.
    asm volatile("" : "+v"(maximum.raw) : : "memory");
  }

  // Computes W and T for the queries and keys of the last ComputeExponents.
  HWY_NOINLINE void ComputeGradients(size_t first_query, size_t lane) {
    const float* const value_scales = &inputs_.value.scales()[key_square_ * kSquareSize + lane];
    const FeatureProduct product{output_gradient_rows_.data(), transposed_values_.data(),
                                 group_count_};
    for (size_t first_row = first_query; first_row < first_query + kLaneCount;
         first_row += kTileRowCount) {
      Int32Vector weight_maximum;
      std::array<Int32Vector, kTileRowCount> row_maxima;
      SumRow column_maxima;
      MultiplyFeatures(
          product, first_row, lane, LoadSumOffsets(first_row, 1),
          [&](size_t i, const SumRow& sums) FARPIPE_KERNEL_LAMBDA {
            const size_t row = first_row + i;
            const FloatVector query_scale = Broadcast(terms_[row].scale);
            const FloatVector mean = Broadcast(terms_[row].scaled_mean);
            FARPIPE_UNROLL
            for (size_t v = 0; v < kTileVectorCount; ++v) {
              const size_t key = lane + v * kLaneCount;
              const FloatVector gradient = hn::MulSub(hn::ConvertTo(kFloatTag, sums[v]) *
                                                          LoadFloats(value_scales + v * kLaneCount),
                                                      query_scale, mean) *
                                           LoadFloats(&weights_[row * kSquareSize + key]);
              StoreFloats(gradient, &gradients_[row * kSquareSize + key]);
              const Int32Vector bits = GetMagnitudeBits(gradient);
              row_maxima[i] = v == 0 ? bits : hn::Max(row_maxima[i], bits);
              int32_t* const stored = &key_gradient_maxima_[key];
              column_maxima[v] =
                  hn::Max(i == 0 ? hn::Load(kInt32Tag, stored) : column_maxima[v], bits);
              if (i + 1 == kTileRowCount) hn::Store(column_maxima[v], kInt32Tag, stored);
            }
          },
          [&](size_t i)
              FARPIPE_KERNEL_LAMBDA { ExponentiateVector(first_row, lane, i, weight_maximum); });
      query_maxima_.AddTile(row_maxima, first_row - first_query, lane);
    }
  }

  // Rounds W per key, and T per key and per query.
  HWY_NOINLINE void QuantizeSquare(uint64_t random_bits, WeightBlock& weight_factor,
                                   ScaledBlock<StripBlock>& key_factor) {
    const size_t phase = random_bits % kDitherPeriod;
    for (size_t key = 0; key < kSquareSize; key += kLaneCount) {
      const Quantization quantization =
          ChooseDitheredQuantization<0>(hn::Load(kInt32Tag, &key_weight_maxima_[key]));
      StoreFloats(quantization.scale, &weight_factor.scales[key]);
#pragma GCC unroll 2
      for (size_t depth = 0; depth < kGroupDepth; ++depth) {
        Uint32Vector words = hn::Zero(kUint32Tag);
        FARPIPE_UNROLL
        for (size_t i = 0; i < kWordBytes; ++i) {
          const size_t row = depth * kWordBytes + i;
          InsertBytes<kDitheredByte>(
              hn::MulAdd(LoadFloats(&weights_[row * kSquareSize + key]), quantization.multiplier,
                         LoadFloats(&kDitherTable<0>[phase + row + key])),
              i, words);
        }
        weight_factor.block.Store(words, key, depth);
      }
    }
    QuantizeRowsAndColumns(gradients_.data(), &kDitherTable<kSignedZeroByte>[phase],
                           query_multipliers_.data(), key_gradient_maxima_.data(),
                           query_factor_.block, key_factor);
  }

  HWY_NOINLINE void AddQueryGradients(size_t group) {
    const RightBlock& keys = key_blocks_[group];
    alignas(64) std::array<float, kSquareSize> scales;
    for (size_t row = 0; row < kSquareSize; row += kLaneCount) {
      StoreFloats(LoadFloats(&query_factor_.scales[row]) * Broadcast(key_block_scales_[group]),
                  &scales[row]);
    }
    const MatrixView<float> gradient =
        query_gradient_.view().SliceColumns(group * kGroupSize, kGroupSize);
    for (size_t row = 0; row < kSquareSize; row += kTileRowCount) {
      for (size_t column = 0; column < kSquareSize; column += kTileWidth) {
        MultiplyTile(query_factor_.block, row, keys, column, LoadTile(&keys.offsets[column], 0),
                     [&](size_t i, const SumRow& sums) FARPIPE_KERNEL_LAMBDA {
                       float* const values = &gradient(terms_[row + i].token, column);
                       const FloatVector scale = Broadcast(scales[row + i]);
                       FARPIPE_UNROLL
                       for (size_t v = 0; v < kTileVectorCount; ++v) {
                         StoreFloats(hn::MulAdd(hn::ConvertTo(kFloatTag, sums[v]), scale,
                                                LoadFloats(values + v * kLaneCount)),
                                     values + v * kLaneCount);
                       }
                     });
      }
    }
  }

  // Undoes the rotation and the scaling of the current square's finished rows.
  HWY_NOINLINE void EmitGradient(AttentionOperand operand, MatrixView<float> rotated) const {
    const size_t first_token = key_square_ * kSquareSize;
    alignas(64) std::array<float, kSquareSize> factors;
    for (size_t row = 0; row < kSquareSize; row += kLaneCount) {
      FloatVector factor = Broadcast((1 << kLogHeadroom) * max_gradient_scale_);
      if (operand == AttentionOperand::kQuery) {
        factor /= LoadFloats(&inputs_.query.scales()[first_token + row]);
      }
      StoreFloats(factor, &factors[row]);
    }
    const MatrixView<float> rows =
        rotated.SliceRows(0, length_ - first_token).SliceColumns(0, result_.output.column_count);
    RotateRowsBack(
        rotated, 0, [&](size_t row) { return factors[row]; }, rows);
    sink_(operand, first_token, rows);
  }

  // Of the gathered queries. W and T are [query][key].
  alignas(64) std::array<float, kSquareSize * kSquareSize> weights_;
  alignas(64) std::array<int32_t, kSquareSize> key_weight_maxima_;
  alignas(64) std::array<int32_t, kSquareSize> key_gradient_maxima_;
  alignas(64) std::array<float, kSquareSize> query_multipliers_;
  RowMaxima query_maxima_;
  std::array<QueryTerms, kSquareSize> terms_;
  alignas(64) std::array<float, kSquareSize * kSquareSize> gradients_;
  ScaledBlock<RowBlock> query_factor_;

  const Int8AttentionInputs& inputs_;
  const AttentionGradientSink sink_;
  const AttentionResult result_;
  const QuantizedHead output_gradients_;
  const size_t length_ = result_.output.row_count;
  const size_t square_count_ = output_gradients_.GetSquareCount();
  const size_t group_count_ = output_gradients_.GetGroupCount();
  const float max_gradient_scale_ = FindMaxScale(output_gradients_.scales());
  const CenteredKeys centered_keys_{inputs_.key, length_};
  Buffer<QueryTerms> all_terms_{length_};
  // The gradients are still rotated, and without the factors of EmitGradient.
  Matrix<float> query_gradient_{square_count_ * kSquareSize, group_count_* kGroupSize};

  // Of the current square of keys.
  size_t key_square_ = 0;
  std::span<const uint32_t> next_queries_;  // Those of its sample after the gathered ones.
  Buffer<RightBlock> transposed_keys_{group_count_};
  Buffer<RightBlock> transposed_values_{group_count_};
  Buffer<RightBlock> key_blocks_{group_count_};
  Buffer<float> key_block_scales_{group_count_};
  Matrix<float> key_gradient_{kSquareSize, group_count_* kGroupSize};
  Matrix<float> value_gradient_{kSquareSize, group_count_* kGroupSize};

  Buffer<SignedRowBlock> query_rows_{group_count_};
  Buffer<SignedRowBlock> output_gradient_rows_{group_count_};
  // Of the squares of gathered queries that the next products over queries add.
  Matrix<RightBlock> query_blocks_{group_count_, kSquaresPerProduct};
  Matrix<RightBlock> output_gradient_blocks_{group_count_, kSquaresPerProduct};
  Buffer<WeightBlock> weight_factors_{kSquaresPerProduct};
  Buffer<ScaledBlock<StripBlock>> key_factors_{kSquaresPerProduct};
};

}  // namespace

void RunSampledInt8AttentionBackward(const Int8AttentionInputs& inputs,
                                     const AttentionResult& result,
                                     MatrixView<const Bf16> output_gradient,
                                     AttentionGradientSink sink) {
  SampledKernel(inputs, result, output_gradient, sink).Run();
}

}  // namespace farpipe::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace farpipe {

void RunSampledInt8AttentionBackward(const Int8AttentionInputs& inputs,
                                     const AttentionResult& result,
                                     MatrixView<const Bf16> output_gradient,
                                     AttentionGradientSink sink) {
  FARPIPE_DISPATCH_VNNI(RunSampledInt8AttentionBackward)(inputs, result, output_gradient, sink);
}

}  // namespace farpipe
#endif
