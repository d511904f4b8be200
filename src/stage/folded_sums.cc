#include "stage/folded_sums.h"

#include <algorithm>
#include <set>

#include "codec/codec_version.h"
#include "codec/matrix_util.h"

namespace farpipe {
namespace {

// A row of the gradient of W [D P] has most of its energy in a few principal axes, so it needs more
// bits for the same error.
constexpr int kExtraBits = 2;
constexpr int kMaxBits = 15;
// A decoder's values reach 2.3, and a term of kMaxMicrobatchCount microbatches must stay below 1.
constexpr float kDecoderScale = 0x1p-4F;

Matrix<float> ScaleMatrix(ConstMatrixView<float> matrix, float scale) {
  Matrix<float> scaled = CreateZeroMatrix(matrix.row_count, matrix.column_count);
  AddScaledRow(matrix.data, scale, scaled.span());
  return scaled;
}

// The indices of the tensors that a stage folds.
struct FoldedTensors {
  explicit FoldedTensors(const StageContext& context) {
    const bool folds_input = FoldsInput(context);
    const bool folds_output = FoldsOutput(context);
    const std::vector<TensorSpec> tensors = ListTensors(context.shape);
    for (size_t index = 0; index < tensors.size(); ++index) {
      const TensorSpec& tensor = tensors[index];
      if (tensor.role == TensorRole::kBias) continue;
      if (folds_input && tensor.layer == 0) {
        if (tensor.module == Module::kAttentionNorm) gain = index;
        if (std::ranges::count(kFoldedModules, tensor.module) > 0) projections.push_back(index);
      }
      if (folds_output && tensor.layer + 1 == context.shape.layer_count &&
          tensor.module == Module::kDown) {
        down = index;
      }
    }
  }

  // On the first stage, W P is W.
  bool HasInputBases(const StageContext& context) const {
    return !projections.empty() && context.input_codec;
  }

  std::vector<size_t> projections;
  size_t gain = 0;  // Its sum stays zero.
  std::optional<size_t> down;
};

MatrixView<float> GetSummedTensor(const SumLayout& layout, std::span<float> total, size_t index) {
  const SummedTensor& tensor = layout.tensors()[index];
  return {&total[layout.GetRowOffset(tensor.first_row)], tensor.row_count, tensor.column_count};
}

// Turns the gradient of weight * diag(gain) into that of `weight`, and adds to that of `gain`.
void SplitGainGradient(MatrixView<float> gradient, std::span<const float> weight,
                       std::span<const float> gain, std::span<float> gain_gradient,
                       ThreadPool& pool) {
  constexpr size_t kTaskColumnCount = 256;
  pool.ParallelForRanges(gain.size(), kTaskColumnCount, [&](size_t begin, size_t end) {
    for (size_t row = 0; row < gradient.row_count; ++row) {
      float* const values = gradient.GetRow(row);
      const float* const weights = &weight[row * gain.size()];
      for (size_t i = begin; i < end; ++i) gain_gradient[i] += values[i] * weights[i];
      for (size_t i = begin; i < end; ++i) values[i] *= gain[i];
    }
  });
}

void UnfoldInput(const StageContext& context, const FoldedTensors& folded, const StageState& parent,
                 std::span<float> total, ThreadPool& pool) {
  const SumLayout& layout = *context.sum_layout;
  if (folded.HasInputBases(context)) {
    const Matrix<float> decoder =
        ScaleMatrix(GetSummedTensor(layout, total, layout.tensors().size() - 1), 1 / kDecoderScale);
    const Matrix<float> bases = JoinBases(decoder.view(), context.anchors->GetExpansion());
    const PackedMatrix transposed_bases(Transpose(bases), pool);
    for (const size_t index : folded.projections) {
      MultiplyBf16(GetSummedTensor(layout, total, index), transposed_bases,
                   context.total_layout.GetTensor(total, index), pool);
    }
  }
  // With a partial delay, the sum is a gradient of the product at two points. The current factors
  // split all of it.
  const bool is_delayed = context.definition->training.update_delay > 0;
  const auto get_weights = [&](size_t index) {
    return context.parameters[index].GetSlot(parent.bytes.span(),
                                             is_delayed ? Slot::kPreviousWeights : Slot::kWeights);
  };
  for (const size_t index : folded.projections) {
    SplitGainGradient(context.total_layout.GetTensor(total, index), get_weights(index),
                      get_weights(folded.gain),
                      context.total_layout.GetTensor(total, folded.gain).GetRowSpan(0), pool);
  }
}

// Returns the first parameter of each group but the lowest. See
// OptimizerSettings::clip_group_parameters. A group never begins inside the attention's inputs,
// because their norm's gradient may follow from those of the projections.
std::set<size_t> ListGroupBoundaries(const StageContext& context) {
  const size_t min_count = context.definition->optimizer.clip_group_parameters;
  if (min_count == 0) return {};
  size_t remaining_count = 0;
  for (const Parameter& parameter : context.parameters)
    remaining_count += parameter.GetValueCount();
  const size_t target_count =
      std::max(min_count, DivideRoundingUp(remaining_count, kMaxSumSegmentCount));
  const std::vector<TensorSpec> tensors = ListTensors(context.shape);
  std::set<size_t> boundaries;
  size_t group_count = 0;
  for (size_t index = context.parameters.size(); index-- > 0;) {
    group_count += context.parameters[index].GetValueCount();
    remaining_count -= context.parameters[index].GetValueCount();
    const bool is_attached =
        index < tensors.size() && (tensors[index].role == TensorRole::kBias ||
                                   std::ranges::count(kFoldedModules, tensors[index].module) > 0);
    if (is_attached || std::min(group_count, remaining_count) < target_count) continue;
    boundaries.insert(index);
    group_count = 0;
  }
  return boundaries;
}

}  // namespace

void AddParameterTensors(const StageContext& context, SumLayout& layout) {
  const FoldedTensors folded(context);
  const int bits = context.definition->optimizer.gradient_bits;
  const std::set<size_t> boundaries = ListGroupBoundaries(context);
  for (size_t index = 0; index < context.parameters.size(); ++index) {
    const Parameter& parameter = context.parameters[index];
    if (boundaries.contains(index)) layout.BeginSegment();
    if (folded.HasInputBases(context) && std::ranges::count(folded.projections, index) > 0) {
      layout.AddTensor(parameter.name, parameter.row_count,
                       context.input_codec->layout().rank + context.parameters.back().column_count,
                       std::min(bits + kExtraBits, kMaxBits));
    } else {
      layout.AddTensor(
          parameter.name,
          index == folded.down ? context.output_codec->layout().rank : parameter.row_count,
          parameter.column_count, bits);
    }
  }
}

void AddDecoderTensor(const StageContext& context, SumLayout& layout) {
  if (!FoldsInput(context) || !context.input_codec) return;
  layout.AddTensor("input_decoder", context.shape.hidden_size, context.input_codec->layout().rank,
                   kMaxBits);
}

TotalLayout CreateTotalLayout(const StageContext& context) {
  const SumLayout& layout = *context.sum_layout;
  TotalLayout total{.value_count = layout.GetValueCount()};
  for (const SummedTensor& tensor : layout.tensors()) {
    total.tensors.push_back(
        {layout.GetRowOffset(tensor.first_row), tensor.row_count, tensor.column_count});
  }
  const auto append_tensor = [&](size_t index) {
    const Parameter& parameter = context.parameters[index];
    total.tensors[index] = {total.value_count, parameter.row_count, parameter.column_count};
    total.value_count += parameter.GetValueCount();
  };
  const FoldedTensors folded(context);
  if (folded.HasInputBases(context)) std::ranges::for_each(folded.projections, append_tensor);
  if (folded.down) append_tensor(*folded.down);
  return total;
}

void RoundDecoder(const StageFolds& folds, const SumLayout& layout, Microbatch microbatch,
                  RoundedGradient& rounded) {
  if (microbatch != Microbatch(0) || folds.input_decoder.row_count() == 0) return;
  rounded.SetRows(layout.tensors().size() - 1, 0,
                  ScaleMatrix(folds.input_decoder.view(), kDecoderScale).view());
}

void UnfoldTotal(const StageContext& context, const StageState& parent, std::span<float> total,
                 ThreadPool& pool, SumShard segment) {
  const FoldedTensors folded(context);
  const IndexRange tensors = context.sum_layout->GetTensorRange(segment);
  if (tensors.Contains(folded.gain)) UnfoldInput(context, folded, parent, total, pool);
  if (!folded.down || !tensors.Contains(*folded.down)) return;
  const CodecPtr version = GetCodecVersion(*parent.codec_state, parent.info.step + 1);
  MultiplyBf16(version->ComputeEncoder(kForward, pool),
               GetSummedTensor(*context.sum_layout, total, *folded.down),
               context.total_layout.GetTensor(total, *folded.down), pool);
}

}  // namespace farpipe
