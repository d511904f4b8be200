#include "inference/generate.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "base/random.h"
#include "data/document_tokens.h"
#include "kernels/gemm.h"
#include "kernels/math.h"
#include "stage/initial_weights.h"
#include "stage/stage_context.h"

namespace farpipe {
namespace {

// Returns the tokenizer's IDs, and the end tokens that only its settings add.
std::vector<int32_t> ListCandidates(const Tokenizer& tokenizer, const std::set<int32_t>& stop_ids,
                                    int vocab_size) {
  std::vector<int32_t> candidates(tokenizer.GetVocabSize());
  std::iota(candidates.begin(), candidates.end(), 0);
  std::ranges::copy_if(stop_ids, std::back_inserter(candidates), [&](int32_t id) {
    return id >= tokenizer.GetVocabSize() && id < vocab_size;
  });
  return candidates;
}

// A prompt is never cut, as in transformers, even if it exceeds the model's positions.
size_t ComputeContextSize(size_t prompt_size, size_t max_token_count, size_t position_count) {
  const size_t limit = prompt_size > position_count ? prompt_size + position_count : position_count;
  return std::min(limit, prompt_size + max_token_count);
}

int32_t SampleToken(std::span<const float> logits, std::vector<int32_t> candidates,
                    const SamplingOptions& options, size_t position) {
  const auto is_more_likely = [&](int32_t left, int32_t right) {
    return std::pair(-logits[left], left) < std::pair(-logits[right], right);
  };
  const size_t top_k = options.temperature == 0 ? 1 : options.top_k;
  if (top_k > 0 && top_k < candidates.size()) {
    std::ranges::partial_sort(candidates, candidates.begin() + static_cast<ptrdiff_t>(top_k),
                              is_more_likely);
    candidates.resize(top_k);
  } else {
    std::ranges::sort(candidates, is_more_likely);
  }
  if (top_k == 1) return candidates.front();

  std::vector<double> cumulative_weights;
  double total = 0;
  for (const int32_t token : candidates) {
    total += ComputeExp((logits[token] - logits[candidates.front()]) / options.temperature);
    cumulative_weights.push_back(total);
  }
  const double threshold = total * RandomStream{options.seed}.GetUniform(position);
  return candidates[std::upper_bound(cumulative_weights.begin(), cumulative_weights.end(),
                                     threshold) -
                    cumulative_weights.begin()];
}

}  // namespace

LanguageModel::LanguageModel(ModelTensors tensors, size_t max_context_size, ThreadPool& pool)
    : tensors_(std::move(tensors)),
      max_context_size_(max_context_size),
      caches_(tensors_.definition.GetStageCount()) {
  for (Stage stage; stage.value() < tensors_.definition.GetStageCount(); ++stage) {
    StageShape shape = tensors_.definition.GetStageShape(stage);
    shape.is_forward_only = true;
    shape.sequence_length = max_context_size;
    std::vector<std::span<const float>> parameters;
    for (const TensorSpec& spec : ListTensors(shape)) {
      parameters.emplace_back(GetMatrix(spec.name).data, spec.row_count * spec.column_count);
    }
    stages_.emplace_back(shape, parameters, pool);
    const std::string expansion = GetAnchorExpansionName(stage);
    if (tensors_.weights.contains(expansion)) {
      expansions_[stage] = {Transpose(GetMatrix(expansion)), pool};
    }
    if (const std::string name = GetProjectorName(stage); tensors_.weights.contains(name)) {
      projectors_[stage] = {{GetMatrix(name), pool}, {Transpose(GetMatrix(name)), pool}};
    }
  }
}

ConstMatrixView<float> LanguageModel::GetMatrix(const std::string& name) const {
  const StoredTensor& tensor = tensors_.weights.at(name);
  return {reinterpret_cast<const float*>(tensor.bytes.span().data()),
          tensor.shape.size() == 2 ? tensor.shape[0] : 1, tensor.shape.back()};
}

void LanguageModel::AddAnchors(Stage stage, std::span<const uint32_t> tokens, float sign,
                               MatrixView<float> hidden, ThreadPool& pool) const {
  if (stage == Stage(0)) {
    const ConstMatrixView<float> embedding = GetMatrix(DescribeEmbedding(tensors_.definition).name);
    for (size_t row = 0; row < tokens.size(); ++row) {
      for (size_t column = 0; column < hidden.column_count; ++column) {
        hidden(row, column) += sign * embedding(tokens[row], column);
      }
    }
    return;
  }
  const ConstMatrixView<float> table = GetMatrix(GetAnchorTableName(stage));
  Matrix<float> rows(tokens.size(), table.column_count);
  for (size_t row = 0; row < tokens.size(); ++row) {
    const std::span<const float> anchor = table.GetRowSpan(tokens[row]);
    std::transform(anchor.begin(), anchor.end(), &rows(row, 0),
                   [sign](float value) { return sign * value; });
  }
  MultiplyBf16(rows, expansions_.at(stage), hidden, pool, OutputMode::kAccumulate);
}

void LanguageModel::CrossBoundary(Stage boundary, std::span<const uint32_t> tokens,
                                  MatrixView<float> hidden, ThreadPool& pool) const {
  if (!projectors_.contains(boundary)) return;
  const BoundaryLayout& layout = tensors_.compression.boundaries[boundary.value()];
  if (layout.uses_anchors) AddAnchors(boundary, tokens, -1, hidden, pool);
  const Projector& projector = projectors_.at(boundary);
  Matrix<float> projected(hidden.row_count, projector.down.column_count());
  MultiplyBf16(hidden, projector.down, projected.view(), pool);
  MultiplyBf16(projected, projector.up, hidden, pool);
  if (layout.uses_anchors) AddAnchors(boundary + 1, tokens, 1, hidden, pool);
}

std::vector<float> LanguageModel::ComputeNextLogits(std::span<const int32_t> tokens,
                                                    ThreadPool& pool) {
  FARPIPE_CHECK(tokens.size() > context_end_);
  const RunDefinition& definition = tensors_.definition;
  if (definition.training.mask_documents) {
    // As in training, the last token does not see the documents that ended before it.
    for (size_t index = std::max<size_t>(context_end_, 1); index < tokens.size(); ++index) {
      if (tokens[index - 1] == definition.training.end_of_document_token ||
          tokens[index] == definition.training.start_of_document_token) {
        context_begin_ = context_end_ = index;
      }
    }
  }
  if (tokens.size() - context_begin_ > max_context_size_) {
    context_begin_ = context_end_ = tokens.size() - DivideRoundingUp(max_context_size_, size_t{2});
  }
  const size_t first_token = context_end_ - context_begin_;
  const std::vector<uint32_t> inputs(tokens.begin() + static_cast<ptrdiff_t>(context_end_),
                                     tokens.end());
  context_end_ = tokens.size();
  Matrix<float> hidden(inputs.size(), definition.model.hidden_size);
  for (Stage stage; stage.value() < definition.GetStageCount(); ++stage) {
    if (stage > Stage(0)) CrossBoundary(stage - 1, inputs, hidden.view(), pool);
    stages_[stage.value()].ExtendSequence(first_token, inputs, hidden.view(),
                                          caches_[stage.value()], pool);
  }
  std::vector<float> logits(definition.model.vocab_size);
  stages_.back().ComputeLogits(hidden.view().SliceRows(inputs.size() - 1, 1),
                               {logits.data(), 1, logits.size()}, pool);
  return logits;
}

std::string GenerateText(ModelTensors tensors, const Tokenizer& tokenizer, std::string_view prompt,
                         const SamplingOptions& options, ThreadPool& pool,
                         FunctionRef<void(std::string_view)> emit_text) {
  if (!(options.temperature >= 0)) {
    throw Error("the temperature must be 0 or more, but is {}", options.temperature);
  }
  const int vocab_size = tensors.definition.model.vocab_size;
  if (tokenizer.GetVocabSize() > vocab_size) {
    throw Error("the tokenizer has {} tokens, but model.vocab_size is {}", tokenizer.GetVocabSize(),
                vocab_size);
  }
  const TokenizerFile& file = tokenizer.GetFile();
  const auto [first_id, stop_ids] =
      SelectGenerationTokens(file, GetTokenizerUse(tensors.definition));
  std::vector<int32_t> tokens = tokenizer.Encode(prompt);
  const bool has_first_id =
      file.ParsesSpecialTokens() && !tokens.empty() && tokens.front() == first_id;
  if (first_id >= 0 && !has_first_id) tokens.insert(tokens.begin(), first_id);
  if (tokens.empty()) {
    const int32_t end_id = SelectDocumentTokens(file).end_id;
    if (end_id < 0) throw Error("the prompt is empty, and the tokenizer has no end-of-text token");
    tokens = {end_id};
  }

  const size_t prompt_size = tokens.size();
  const auto position_count = static_cast<size_t>(GetMaxPositionCount(tensors.definition));
  const size_t context_size =
      ComputeContextSize(prompt_size, options.max_token_count, position_count);
  LanguageModel model(std::move(tensors), context_size, pool);
  const std::vector<int32_t> candidates = ListCandidates(tokenizer, stop_ids, vocab_size);
  size_t input_size = 0;  // of the last call of the model

  std::string emitted_text;  // of the tokens from first_index to emitted_index
  size_t first_index = 0;
  size_t emitted_index = 0;
  const auto emit_new_text = [&](bool is_last) {
    std::string text = tokenizer.Decode(std::span(tokens).subspan(first_index));
    // A character that is split over byte tokens decodes as U+FFFD until it is complete.
    if (!is_last && text.ends_with("\uFFFD")) return;
    // One invalid byte makes a tokenizer.json replace the whole run of byte tokens around it.
    if (!text.starts_with(emitted_text) && text.find("\uFFFD") != std::string::npos) {
      first_index = emitted_index;
      emitted_text.clear();
      text = tokenizer.Decode(std::span(tokens).subspan(first_index));
    }
    emit_text(std::string_view{text}.substr(std::min(emitted_text.size(), text.size())));
    emitted_text = std::move(text);
    emitted_index = tokens.size();
  };
  for (int count = 0; count < options.max_token_count; ++count) {
    emit_new_text(/*is_last=*/false);
    const std::vector<float> logits = model.ComputeNextLogits(tokens, pool);
    input_size = tokens.size();
    if (!std::ranges::all_of(candidates, [&](int32_t id) { return std::isfinite(logits[id]); })) {
      throw Error("the model computed a logit that is NaN or infinite at token {}", tokens.size());
    }
    const int32_t token = SampleToken(logits, candidates, options, tokens.size());
    if (stop_ids.contains(token)) break;
    tokens.push_back(token);
  }
  emit_new_text(/*is_last=*/true);
  if (input_size <= position_count) return "";
  return fmt::format(
      "the {} has {} tokens, but the model was trained for at most {} (training.sequence_length or "
      "model.max_position_embeddings){}",
      prompt_size > position_count ? "prompt" : "text",
      prompt_size > position_count ? prompt_size : tokens.size(), position_count,
      input_size > context_size ? ", so the last tokens did not see the first" : "");
}

}  // namespace farpipe
