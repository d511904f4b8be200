#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <span>
#include <vector>

#include "data/tokenizer.h"
#include "inference/model_tensors.h"
#include "kernels/gemm.h"
#include "model/stage_model.h"

namespace farpipe {

// A whole model that continues one sequence. Compressed boundaries project but do not quantize, as
// in the export.
class LanguageModel {
 public:
  LanguageModel(ModelTensors tensors, size_t max_context_size, ThreadPool& pool);

  // Returns the logits of the token after `tokens`, which must extend those of the previous call.
  // Only the new tokens are computed. Once the context exceeds `max_context_size`, its older half
  // is dropped.
  std::vector<float> ComputeNextLogits(std::span<const int32_t> tokens, ThreadPool& pool);

 private:
  struct Projector {
    PackedMatrix down;  // [hidden_size, rank]
    PackedMatrix up;    // Its transpose.
  };

  ConstMatrixView<float> GetMatrix(const std::string& name) const;
  void AddAnchors(Stage stage, std::span<const uint32_t> tokens, float sign,
                  MatrixView<float> hidden, ThreadPool& pool) const;
  void CrossBoundary(Stage boundary, std::span<const uint32_t> tokens, MatrixView<float> hidden,
                     ThreadPool& pool) const;

  ModelTensors tensors_;
  size_t max_context_size_;
  std::deque<StageModel> stages_;
  std::map<Stage, PackedMatrix> expansions_;  // Of the anchors, [rank, hidden_size].
  std::map<Stage, Projector> projectors_;     // By compressed boundary.
  // The keys and values of the tokens from `context_begin_` to `context_end_`, by stage.
  std::vector<ModelActivations> caches_;
  size_t context_begin_ = 0;
  size_t context_end_ = 0;
};

struct SamplingOptions {
  int max_token_count = 200;
  double temperature = 0.8;  // 0 takes the most likely token.
  int top_k = 50;            // 0 keeps every token.
  uint64_t seed = 1;
};

// Passes the prompt and then its continuation to `emit_text`, in pieces of whole characters, until
// the document ends or the token limit is reached. The text does not depend on `pool`.
// Returns a warning, which is empty unless the text has more tokens than the model has positions.
std::string GenerateText(ModelTensors tensors, const Tokenizer& tokenizer, std::string_view prompt,
                         const SamplingOptions& options, ThreadPool& pool,
                         FunctionRef<void(std::string_view)> emit_text);

}  // namespace farpipe
