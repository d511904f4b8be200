#include "model/stage_model.h"

#include <algorithm>
#include <optional>
#include <vector>

#include "base/error.h"
#include "model/attention_layer.h"
#include "model/feed_forward_layer.h"
#include "model/ignored_target.h"
#include "model/output_head.h"

namespace farpipe {
namespace {

constexpr size_t kEmbeddingTensorIndex = 0;

struct DecoderLayer {
  AttentionLayer attention;
  FeedForwardLayer feed_forward;
};

struct DecoderActivations {
  AttentionLayer::Activations attention;
  FeedForwardLayer::Activations feed_forward;
};

void CheckTokens(std::span<const uint32_t> tokens, size_t token_count, size_t vocab_size,
                 bool are_targets) {
  FARPIPE_CHECK(tokens.size() == token_count);
  for (const uint32_t token : tokens) {
    if (token >= vocab_size && !(are_targets && token == kIgnoredTarget)) {
      throw Error("token ID {} is outside the vocabulary (model.vocab_size is {})", token,
                  vocab_size);
    }
  }
}

Matrix<float> CloneMatrix(MatrixView<const float> source, ThreadPool& pool) {
  Matrix<float> clone(source.row_count, source.column_count);
  ForEachTokenBlock(source.row_count, pool, [&](TokenBlock block) {
    CopyMatrix(block.Slice(source), block.Slice(clone.view()));
  });
  return clone;
}

}  // namespace

struct ModelActivations::Contents {
  size_t token_count = 0;
  std::vector<uint32_t> input_tokens;
  // Consumed by the input-gradient pass.
  std::vector<DecoderActivations> layers;
  std::optional<OutputHead::Activations> head;
  // Set by it.
  std::optional<DeferredGradients> deferred;
  Matrix<float> embedding_output_gradient;
  std::vector<AttentionLayer::Activations> caches;  // Only for ExtendSequence.
};

ModelActivations::ModelActivations() = default;
ModelActivations::ModelActivations(ModelActivations&&) noexcept = default;
ModelActivations& ModelActivations::operator=(ModelActivations&&) noexcept = default;
ModelActivations::~ModelActivations() = default;

struct StageModel::Weights {
  Weights(const StageShape& stage_shape, const StageParameters& parameters, ThreadPool& pool)
      : shape(stage_shape),
        rotary(shape.sequence_length, shape.head_size, shape.rope_theta, shape.rope_scaling) {
    if (shape.has_embedding)
      embedding = CloneMatrix(parameters.GetModule(Module::kEmbedding).weight.values, pool);
    for (size_t i = 0; i < shape.layer_count; ++i) {
      layers.push_back({{shape, rotary, parameters, i, pool}, {shape, parameters, i, pool}});
    }
    if (shape.has_head) head.emplace(shape, parameters, pool);
  }

  void LookUpEmbeddings(std::span<const uint32_t> tokens, MatrixView<float> hidden,
                        ThreadPool& pool) const {
    CheckTokens(tokens, hidden.row_count, shape.vocab_size, /*are_targets=*/false);
    pool.ParallelForRanges(tokens.size(), kTokenBlockSize, [&](size_t begin, size_t end) {
      for (size_t row = begin; row < end; ++row) {
        std::ranges::copy(embedding.view().GetRowSpan(tokens[row]), hidden.GetRow(row));
      }
    });
  }

  // Appends each layer's activations to `kept` unless it is null.
  void RunLayers(const TokenBatch& batch, MatrixView<float> hidden,
                 std::vector<DecoderActivations>* kept, ThreadPool& pool) const {
    FARPIPE_CHECK(batch.sequence_length >= 1 && batch.sequence_length <= shape.sequence_length);
    FARPIPE_CHECK(hidden.row_count % batch.sequence_length == 0);
    FARPIPE_CHECK(hidden.column_count == shape.hidden_size);
    if (shape.has_embedding) LookUpEmbeddings(batch.inputs, hidden, pool);
    const std::vector<Segment> segments =
        ListSegments(hidden.row_count, batch.sequence_length, batch.inputs,
                     shape.document_end_token, shape.document_start_token);
    std::optional<RandomStream> sampling_stream;
    if (shape.is_backward_sampled && kept != nullptr) sampling_stream = batch.sampling_stream;
    for (const DecoderLayer& layer : layers) {
      FoldedInput* const input = &layer == &layers.front() ? batch.folded_input : nullptr;
      FoldedOutput* const output = &layer == &layers.back() ? batch.folded_output : nullptr;
      DecoderActivations activations{
          layer.attention.RunForward(batch.sequence_length, segments, sampling_stream, input,
                                     hidden, pool),
          layer.feed_forward.RunForward(output, hidden, pool)};
      if (kept != nullptr) kept->push_back(std::move(activations));
    }
  }

  StageShape shape;
  RotaryTable rotary;
  Matrix<float> embedding;
  std::vector<DecoderLayer> layers;
  std::optional<OutputHead> head;
};

StageModel::StageModel(const StageShape& shape, std::span<const std::span<const float>> parameters,
                       ThreadPool& pool) {
  FARPIPE_CHECK(shape.head_size % 2 == 0 && shape.head_count % shape.key_value_head_count == 0);
  weights_ = std::make_unique<const Weights>(shape, StageParameters(shape, parameters), pool);
}

StageModel::~StageModel() = default;

double StageModel::RunForward(const TokenBatch& batch, MatrixView<float> hidden,
                              ModelActivations* activations, ThreadPool& pool) const {
  const StageShape& shape = weights_->shape;
  if (shape.has_head)
    CheckTokens(batch.targets, hidden.row_count, shape.vocab_size, /*are_targets=*/true);
  ModelActivations::Contents* kept = nullptr;
  if (activations != nullptr) {
    activations->contents_ = std::make_unique<ModelActivations::Contents>();
    kept = activations->contents_.get();
    kept->token_count = hidden.row_count;
    if (shape.has_embedding) kept->input_tokens.assign(batch.inputs.begin(), batch.inputs.end());
  }
  weights_->RunLayers(batch, hidden, kept != nullptr ? &kept->layers : nullptr, pool);
  if (!shape.has_head) return 0;
  return weights_->head->RunForward(hidden, batch.targets, batch.sampling_stream,
                                    kept != nullptr ? &kept->head : nullptr, pool);
}

double StageModel::MeasureAttentionScore(const ModelActivations& activations) {
  double score = 0;
  for (const DecoderActivations& layer : activations.contents_->layers) {
    score = std::max(score, layer.attention.MeasureScore());
  }
  return score;
}

void StageModel::RunInputGradient(ModelActivations& activations, float loss_scale,
                                  MatrixView<float> gradient, ThreadPool& pool) const {
  FARPIPE_CHECK(activations.contents_ && !activations.contents_->deferred);
  ModelActivations::Contents& kept = *activations.contents_;
  FARPIPE_CHECK(gradient.row_count == kept.token_count);
  FARPIPE_CHECK(gradient.column_count == weights_->shape.hidden_size);
  DeferredGradients& deferred = kept.deferred.emplace(weights_->shape.GetCoarseFormat());
  if (weights_->head) {
    weights_->head->RunBackward(std::move(kept.head.value()), loss_scale, gradient, deferred, pool);
  }
  for (; !kept.layers.empty(); kept.layers.pop_back()) {
    const DecoderLayer& layer = weights_->layers.at(kept.layers.size() - 1);
    layer.feed_forward.RunBackward(std::move(kept.layers.back().feed_forward), gradient, deferred,
                                   pool);
    layer.attention.RunBackward(std::move(kept.layers.back().attention), gradient, deferred, pool);
  }
  if (weights_->shape.has_embedding) kept.embedding_output_gradient = CloneMatrix(gradient, pool);
}

void StageModel::RunWeightGradient(const ModelActivations& activations, GradientSink sink,
                                   ThreadPool& pool) const {
  FARPIPE_CHECK(activations.contents_ && activations.contents_->deferred);
  const ModelActivations::Contents& kept = *activations.contents_;
  kept.deferred->EmitGradients(sink, pool);
  if (!weights_->shape.has_embedding) return;
  EmitTableGradient(
      kept.input_tokens, kept.embedding_output_gradient.view(),
      [&](size_t first_row, MatrixView<const float> rows) {
        sink(kEmbeddingTensorIndex, first_row, rows);
      },
      pool);
}

void StageModel::ExtendSequence(size_t first_token, std::span<const uint32_t> inputs,
                                MatrixView<float> hidden, ModelActivations& cache,
                                ThreadPool& pool) const {
  const StageShape& shape = weights_->shape;
  if (!cache.contents_) cache.contents_ = std::make_unique<ModelActivations::Contents>();
  ModelActivations::Contents& contents = *cache.contents_;
  FARPIPE_CHECK(first_token <= contents.token_count && hidden.column_count == shape.hidden_size);
  contents.token_count = first_token + hidden.row_count;
  if (shape.has_embedding) weights_->LookUpEmbeddings(inputs, hidden, pool);
  for (size_t index = 0; index < shape.layer_count; ++index) {
    const DecoderLayer& layer = weights_->layers[index];
    if (index == contents.caches.size()) {
      contents.caches.push_back(
          layer.attention.AllocateActivations(shape.sequence_length, shape.sequence_length));
    }
    layer.attention.ExtendSequence(first_token, hidden, contents.caches[index], pool);
    layer.feed_forward.RunForward(nullptr, hidden, pool);
  }
}

void StageModel::ComputeLogits(MatrixView<const float> hidden, MatrixView<float> logits,
                               ThreadPool& pool) const {
  const StageShape& shape = weights_->shape;
  FARPIPE_CHECK(shape.has_head && hidden.column_count == shape.hidden_size);
  FARPIPE_CHECK(logits.row_count == hidden.row_count && logits.column_count == shape.vocab_size);
  weights_->head->ComputeLogits(hidden, logits, pool);
}

}  // namespace farpipe
