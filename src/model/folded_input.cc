#include "model/folded_input.h"

#include <algorithm>
#include <functional>

#include "kernels/convert.h"
#include "kernels/indexed_rows.h"

namespace farpipe {
namespace {

constexpr size_t kTaskRowCount = 128;  // Of a weight's gradient.

// Returns `bases` with each row multiplied by its `gain`.
Matrix<float> ApplyRowGain(ConstMatrixView<float> bases, std::span<const float> gain) {
  Matrix<float> gained(bases.row_count, bases.column_count);
  for (size_t row = 0; row < bases.row_count; ++row) {
    std::ranges::transform(bases.GetRowSpan(row), &gained(row, 0),
                           [&](float value) { return value * gain[row]; });
  }
  return gained;
}

Matrix<float> ApplyColumnGain(ConstMatrixView<float> weight, std::span<const float> gain) {
  Matrix<float> gained(weight.row_count, weight.column_count);
  for (size_t row = 0; row < weight.row_count; ++row) {
    std::ranges::transform(weight.GetRowSpan(row), gain, &gained(row, 0), std::multiplies());
  }
  return gained;
}

PerProjection<size_t> ListOutputSizes(const StageShape& shape) {
  return {shape.GetQuerySize(), shape.GetKeyValueSize(), shape.GetKeyValueSize()};
}

size_t ComputeFactorSizeBytes(const StageShape& shape, size_t row_count, size_t column_count) {
  return ComputeBlockSize(PackedFactor::ComputeSizeBytes(shape.GetCoarseFormat(), row_count,
                                                         column_count, kTokenBlockSize));
}

// A part of one projection's output: a head, or the rows of one task of its weight's gradient.
struct OutputRange {
  size_t projection;
  size_t first;
  size_t count;
};

template <typename Projections>
std::vector<OutputRange> SplitOutputs(const Projections& projections, size_t range_size) {
  std::vector<OutputRange> ranges;
  for (size_t index = 0; index < projections.size(); ++index) {
    const size_t size = projections[index].GetOutputSize();
    for (size_t first = 0; first < size; first += range_size) {
      ranges.push_back({index, first, std::min(range_size, size - first)});
    }
  }
  return ranges;
}

}  // namespace

Matrix<float> JoinBases(ConstMatrixView<float> decoder, ConstMatrixView<float> anchor_expansion) {
  const size_t rank = decoder.column_count;
  Matrix<float> bases(decoder.row_count, rank + anchor_expansion.column_count);
  CopyMatrix(decoder, bases.view().SliceColumns(0, rank));
  CopyMatrix(anchor_expansion, bases.view().SliceColumns(rank, anchor_expansion.column_count));
  return bases;
}

InputFold::InputFold(const StageShape& shape, const StageParameters& parameters,
                     const InputBases& bases, ThreadPool& pool)
    : format_(shape.GetCoarseFormat()),
      head_size_(shape.head_size),
      rank_(bases.decoder.column_count),
      expansion_(bases.expansion),
      gradient_projection_(bases.gradient_projection) {
  const ParameterView& gain = parameters.GetModule(Module::kAttentionNorm).weight;
  gain_.assign(gain.values.data, gain.values.GetRow(1));

  PackedMatrix gained_bases;
  if (rank_ > 0) {
    rotation_ = {format_, bases.rotation, pool};
    gained_bases = {ApplyRowGain(JoinBases(bases.decoder, bases.anchor_expansion).view(), gain_),
                    pool};
  }

  PerProjection<Matrix<float>> folded;  // W [D P]
  LeftQuantization codes;
  LeftQuantization anchors;
  for (size_t i = 0; i < kFoldedProjectionCount; ++i) {
    const ParameterView& weight = parameters.GetModule(kFoldedModules[i]).weight;
    projections_[i].tensor_index = weight.tensor_index;
    if (rank_ > 0) {
      folded[i] = {weight.values.row_count, gained_bases.column_count()};
      MultiplyBf16(weight.values, gained_bases, folded[i].view(), pool);
    } else {
      folded[i] = ApplyColumnGain(weight.values, gain_);
    }
    codes.shared_factors.push_back(Transpose(folded[i].view().SliceColumns(0, rank_)));
    anchors.shared_factors.push_back(
        Transpose(folded[i].view().SliceColumns(rank_, shape.hidden_size)));
  }
  for (size_t i = 0; i < kFoldedProjectionCount; ++i) {
    Projection& projection = projections_[i];
    // The forward products have the format of LinearOutput::kHeads.
    projection.from_anchors = {shape.number_format, anchors.shared_factors[i], pool, anchors};
    projection.to_anchors = {format_, Transpose(anchors.shared_factors[i]), pool};
    if (rank_ == 0) continue;
    projection.from_codes = {shape.number_format, codes.shared_factors[i], pool, codes};
    projection.to_codes = {format_, Transpose(codes.shared_factors[i]), pool};
  }
}

size_t InputFold::ComputeSizeBytes(const StageShape& shape, size_t rank, size_t anchor_rank) {
  size_t size = ComputeFactorSizeBytes(shape, rank, rank);
  for (const size_t output_size : ListOutputSizes(shape)) {
    for (const size_t input_size : {rank, anchor_rank}) {
      size += ComputeFactorSizeBytes(shape, input_size, output_size) +
              ComputeFactorSizeBytes(shape, output_size, input_size);
    }
  }
  return size;
}

FoldedInput::FoldedInput(const InputFold& fold, Matrix<float> codes, const TokenAnchors& anchors,
                         RowSelection sample, ThreadPool& pool)
    : fold_(&fold),
      anchors_(anchors),
      sample_(sample),
      codes_(std::move(codes)),
      normalized_codes_(anchors.row_to_distinct.size(), fold.rank_),
      anchor_factor_(fold.format_, anchors.table_rows.row_count, anchors.table_rows.column_count,
                     kTokenBlockSize, FactorSide::kRight) {
  const size_t distinct_count = anchors.table_rows.row_count;
  for (size_t i = 0; i < kFoldedProjectionCount; ++i) {
    tables_[i] = {distinct_count, fold.projections_[i].GetOutputSize()};
  }
  ForEachTokenBlock(distinct_count, pool, [&](TokenBlock block) {
    anchor_factor_.PackRows(block.GetFirstToken(), block.Slice(anchors.table_rows));
    GainedRows rows(block.Slice(anchors.table_rows));
    for (size_t i = 0; i < kFoldedProjectionCount; ++i) {
      block.Prefetch(tables_[i].view());
      const auto store_panel = [&](size_t column, MatrixView<float> panel) {
        RoundToBf16(panel, block.Slice(tables_[i].view()).SliceColumns(column, kPanelWidth));
      };
      fold.projections_[i].from_anchors.MultiplyFromLeft(rows, store_panel, pool);
    }
  });
}

GainedRows FoldedInput::ExpandBlock(TokenBlock block, MatrixView<float> hidden, const Norm& norm,
                                    Norm::Activations& activations, ThreadPool& pool) {
  const size_t token = block.GetFirstToken();
  const MatrixView<float> rows = block.Slice(hidden);
  const MatrixView<Bf16> normalized_codes = block.Slice(normalized_codes_.view());
  if (fold_->rank_ > 0) {
    fold_->expansion_->MultiplyFromLeft(block.Slice(codes_.view()), rows, pool);
  } else {
    std::fill(rows.data, rows.GetRow(rows.row_count), 0.0F);
  }
  AddIndexedRows(anchors_.offsets, anchors_.row_to_distinct.subspan(token), 1, rows);
  norm.RunForward(block, hidden, activations);
  if (fold_->rank_ > 0) {
    ScaleRows(block.Slice(codes_.view()), activations.inverse_rms.span().subspan(token),
              normalized_codes);
    block.GetNext().Prefetch(codes_.view());
  }
  return GainedRows(normalized_codes);
}

Matrix<float> FoldedInput::ProjectBlock(size_t projection, TokenBlock block, GainedRows& input,
                                        const Norm::Activations& activations,
                                        ThreadPool& pool) const {
  const size_t token = block.GetFirstToken();
  Matrix<float> output(input.GetRowCount(), tables_[projection].column_count());
  if (fold_->rank_ > 0) {
    fold_->projections_[projection].from_codes.MultiplyFromLeft(input, output.view(), pool);
  } else {
    std::ranges::fill(output.span(), 0.0F);
  }
  AddIndexedRows(tables_[projection].view(), anchors_.row_to_distinct.subspan(token),
                 activations.inverse_rms.span().subspan(token), output.view());
  return output;
}

// With g = dy W and n = x / rms(x), the norm's backward pass is dx = (g - n (g . n) / size) /
// rms(x). g is never computed: g . n is the dot product of the gradients of the codes and of the
// tables with their values.
void FoldedInput::RunBackward(const PerProjection<const Linear*>& linears,
                              const PerProjection<const HeadMatrix*>& output_gradients,
                              const Norm::Activations& norm, MatrixView<float> gradient,
                              DeferredGradients& deferred, ThreadPool& pool) {
  const size_t token_count = gradient.row_count;
  const size_t rank = fold_->rank_;
  const Matrix<float> table_dots =
      BackpropagateTables(output_gradients, norm.inverse_rms.span(), pool);

  PerProjection<Matrix<Bf16>> samples;
  for (size_t i = 0; i < kFoldedProjectionCount; ++i) {
    if (rank == 0 && !linears[i]->HasBias()) continue;
    token_gradients_[i] = linears[i]->CreateOutputGradientFactor(token_count);
    linears[i]->DeferBiasGradient(token_gradients_[i], deferred);
    samples[i] = {sample_.count, linears[i]->GetOutputSize()};
  }
  if (rank > 0) {
    code_factor_ = {fold_->format_, token_count, rank, kTokenBlockSize, FactorSide::kRight};
    input_gradient_ = {{token_count, rank}, {sample_.count, gradient.column_count}};
  }

  ForEachTokenBlock(token_count, pool, [&](TokenBlock block) {
    const size_t token = block.GetFirstToken();
    const MatrixView<float> rows = block.Slice(gradient);
    const std::span<const float> inverse_rms = norm.inverse_rms.span().subspan(token);
    const Matrix<float> code_gradient =
        BackpropagateCodes(block, output_gradients, norm, gradient, samples, pool);

    std::array<float, kTokenBlockSize> scales{};
    ComputeRowDots(code_gradient.view(), block.Slice(normalized_codes_.view()), scales);
    std::array<float, kTokenBlockSize> dots{};
    for (size_t head = 0; head < table_dots.row_count(); ++head) {
      for (size_t row = 0; row < rows.row_count; ++row) dots[row] += table_dots(head, token + row);
    }
    for (size_t row = 0; row < rows.row_count; ++row) {
      scales[row] = -(scales[row] + dots[row] * inverse_rms[row]) * inverse_rms[row] /
                    static_cast<float>(rows.column_count);
    }
    AddScaledRows(block.Slice(norm.normalized.view()), scales, rows);
    if (rank == 0) return;

    sample_.CopyFromBlock<float>(token, rows, input_gradient_.sample.view());
    Matrix<Bf16> scaled(rows.row_count, rank);
    ScaleRows(code_gradient.view(), inverse_rms, scaled.view());
    code_factor_.PackRows(token, block.Slice(normalized_codes_.view()));
    const MatrixView<float> codes = block.Slice(input_gradient_.codes.view());
    fold_->gradient_projection_->MultiplyFromLeft(rows, codes, pool);
    fold_->rotation_.MultiplyFromLeft(scaled, codes, pool, OutputMode::kAccumulate);
  });
  if (rank > 0) CompleteSample(linears, samples, norm.inverse_rms.span(), pool);
  normalized_codes_ = {};
}

// One task takes one head, so that its rows of the table and of its gradient stay in L2.
Matrix<float> FoldedInput::BackpropagateTables(
    const PerProjection<const HeadMatrix*>& output_gradients, std::span<const float> inverse_rms,
    ThreadPool& pool) {
  const size_t distinct_count = anchor_factor_.GetRowCount();
  const std::vector<OutputRange> heads = SplitOutputs(fold_->projections_, fold_->head_size_);
  Matrix<float> dots(heads.size(), inverse_rms.size());
  pool.ParallelFor(heads.size(), [&](size_t index) {
    const OutputRange& head = heads[index];
    const MatrixView<Bf16> columns =
        tables_[head.projection].view().SliceColumns(head.first, head.count);
    Matrix<Bf16> table(distinct_count, head.count);
    CopyShortRows(columns, table.view());
    Matrix<float> sums(distinct_count, head.count);
    std::ranges::fill(sums.span(), 0.0F);
    BackpropagateIndexedRows(output_gradients[head.projection]->ViewHead(head.first / head.count),
                             table.view(), anchors_.row_to_distinct, inverse_rms, sums.view(),
                             dots.view().GetRowSpan(index));
    RoundToBf16(sums.view(), columns);
  });

  // `tables_` now holds its gradient.
  anchor_gradient_ = {distinct_count, anchor_factor_.GetColumnCount()};
  for (size_t i = 0; i < kFoldedProjectionCount; ++i) {
    table_gradients_[i] = {fold_->format_, distinct_count, tables_[i].column_count(),
                           kTokenBlockSize, FactorSide::kTransposedLeft};
  }
  ForEachTokenBlock(distinct_count, pool, [&](TokenBlock block) {
    for (size_t i = 0; i < kFoldedProjectionCount; ++i) {
      const MatrixView<Bf16> rows = block.Slice(tables_[i].view());
      table_gradients_[i].PackRows(block.GetFirstToken(), rows);
      const size_t next = (i + 1) % kFoldedProjectionCount;
      const TokenBlock next_block = next > 0 ? block : block.GetNext();
      next_block.Prefetch(tables_[next].view());
      table_gradients_[next].PrefetchBlock(next_block.GetFirstToken());
      fold_->projections_[i].to_anchors.MultiplyFromLeft(
          rows, block.Slice(anchor_gradient_.view()), pool,
          i == 0 ? OutputMode::kOverwrite : OutputMode::kAccumulate);
    }
  });
  tables_ = {};
  return dots;
}

Matrix<float> FoldedInput::BackpropagateCodes(
    TokenBlock block, const PerProjection<const HeadMatrix*>& output_gradients,
    const Norm::Activations& norm, MatrixView<float> gradient, PerProjection<Matrix<Bf16>>& samples,
    ThreadPool& pool) {
  const size_t token = block.GetFirstToken();
  Matrix<float> code_gradient(block.Slice(gradient).row_count, fold_->rank_);
  for (size_t i = 0; i < kFoldedProjectionCount; ++i) {
    if (token_gradients_[i].GetRowCount() == 0) continue;
    const Matrix<Bf16> rows = output_gradients[i]->GatherBlock(block);
    token_gradients_[i].PackRows(token, rows);
    if (fold_->rank_ == 0) continue;
    sample_.CopyFromBlock(token, rows.view(), samples[i].view());
    const size_t next = (i + 1) % kFoldedProjectionCount;
    const TokenBlock next_block = next > 0 ? block : block.GetNext();
    if (i == 0) block.Prefetch(norm.normalized.view());
    if (i == 1) block.Prefetch(normalized_codes_.view());
    if (i == 2) block.Prefetch(gradient);
    output_gradients[next]->Prefetch(next_block);
    token_gradients_[next].PrefetchBlock(next_block.GetFirstToken());
    fold_->projections_[i].to_codes.MultiplyFromLeft(
        rows, code_gradient.view(), pool,
        i == 0 ? OutputMode::kOverwrite : OutputMode::kAccumulate);
  }
  return code_gradient;
}

// Adds g / rms(x) to the sampled rows.
void FoldedInput::CompleteSample(const PerProjection<const Linear*>& linears,
                                 const PerProjection<Matrix<Bf16>>& samples,
                                 std::span<const float> inverse_rms, ThreadPool& pool) {
  Matrix<float> sum = linears[0]->ComputeInputGradient(samples[0], pool);
  for (size_t i = 1; i < kFoldedProjectionCount; ++i) {
    linears[i]->AddInputGradient(samples[i], sum.view(), pool);
  }
  const std::span<const float> gain = fold_->gain_;
  for (size_t index = 0; index < sample_.count; ++index) {
    const float scale = inverse_rms[sample_.GetRow(index)];
    const float* const terms = &sum(index, 0);
    float* const row = &input_gradient_.sample(index, 0);
    for (size_t i = 0; i < gain.size(); ++i) row[i] += terms[i] * gain[i] * scale;
  }
}

void FoldedInput::EmitGradients(GradientSink sink, ThreadPool& pool) const {
  const size_t rank = fold_->rank_;
  const size_t anchor_rank = anchor_factor_.GetColumnCount();
  const std::vector<OutputRange> tasks = SplitOutputs(fold_->projections_, kTaskRowCount);
  pool.ParallelFor(tasks.size(), [&](size_t index) {
    const OutputRange& task = tasks[index];
    Matrix<float> rows(task.count, rank + anchor_rank);
    table_gradients_[task.projection].MultiplyTransposedRows(
        anchor_factor_, task.first, rows.view().SliceColumns(rank, anchor_rank));
    if (rank > 0) {
      token_gradients_[task.projection].MultiplyTransposedRows(code_factor_, task.first,
                                                               rows.view().SliceColumns(0, rank));
    }
    sink(fold_->projections_[task.projection].tensor_index, task.first, rows.view());
  });
}

size_t FoldedInput::ComputeForwardSizeBytes(const StageShape& shape, size_t rank,
                                            size_t anchor_rank, size_t token_count) {
  const size_t distinct_count = std::min(token_count, shape.vocab_size);
  size_t size = ComputeBlockSize(token_count * rank * sizeof(Bf16)) +
                ComputeFactorSizeBytes(shape, distinct_count, anchor_rank);
  for (const size_t output_size : ListOutputSizes(shape)) {
    size += ComputeBlockSize(distinct_count * output_size * sizeof(Bf16));
  }
  return size;
}

// The factors by token take the place of the model's, and are no larger.
size_t FoldedInput::ComputeBackwardSizeBytes(const StageShape& shape, size_t anchor_rank,
                                             size_t token_count) {
  const size_t distinct_count = std::min(token_count, shape.vocab_size);
  size_t size = ComputeFactorSizeBytes(shape, distinct_count, anchor_rank);
  for (const size_t output_size : ListOutputSizes(shape)) {
    size += ComputeFactorSizeBytes(shape, distinct_count, output_size);
  }
  return size;
}

}  // namespace farpipe
