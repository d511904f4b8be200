#pragma once

#include <array>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "codec/anchors.h"
#include "codec/boundary_codec.h"
#include "config/run_definition.h"
#include "model/shape.h"
#include "optimizer/tensor_update.h"
#include "stage/sum_layout.h"

namespace farpipe {

// The fp32 arrays that a state holds for one parameter, in storage order.
enum class Slot : uint8_t {
  kWeights,
  kFirstMoment,
  kSecondMoment,  // With AdamW only.
  // For the delayed microbatches of the next step: kPredictedWeights of the parent state, or else
  // its kWeights.
  kPreviousWeights,
  kLastUpdate,  // With update_delay only.
  // For the delayed microbatches of the step after next. With a partial delay and AdamW only:
  // Muon's updates oscillate, so a prediction raises the loss (journal/delayed-microbatches.md).
  kPredictedWeights,
};
inline constexpr size_t kSlotCount = 6;

// A trainable tensor. One list of these drives initialization, the state's layout, the layout of
// gradient sums, the update and export.
struct Parameter {
  std::string name;
  size_t row_count = 0;
  size_t column_count = 0;
  float initial_mean = 0;
  float initial_deviation = 0;
  UpdateRule rule = UpdateRule::kAdamW;
  int64_t moment_reset_step = 0;  // After this step, AdamW's moments were zero.
  double peak_learning_rate = 0;
  double weight_decay = 0;
  // Where each slot starts in the state's encoding; 0 for a slot that the parameter does not have.
  std::array<size_t, kSlotCount> slot_offsets_bytes{};

  size_t GetValueCount() const { return row_count * column_count; }

  // Returns an empty span for a slot that the parameter does not have.
  template <typename Byte>
  auto GetSlot(std::span<Byte> state_bytes, Slot slot) const {
    using Float = std::conditional_t<std::is_const_v<Byte>, const float, float>;
    const size_t offset = slot_offsets_bytes[static_cast<size_t>(slot)];
    return std::span(reinterpret_cast<Float*>(state_bytes.data() + offset),
                     offset == 0 ? 0 : GetValueCount());
  }
  // For a slot of weights. Returns kWeights if the parameter does not have it.
  std::span<const float> GetWeights(ByteSpan state_bytes, Slot slot) const {
    const std::span<const float> values = GetSlot(state_bytes, slot);
    return values.empty() ? GetSlot(state_bytes, Slot::kWeights) : values;
  }
};

Parameter DescribeEmbedding(const RunDefinition& definition);
// Those of StageContext::parameters whose rule is Muon, without their slots.
std::vector<Parameter> ListMuonParameters(const RunDefinition& definition, Stage stage);

// A step's total as the update reads it: the values of the sum, followed by those gradients that
// stage/folded_sums.h computes from them.
struct TotalLayout {
  struct Tensor {
    size_t offset;
    size_t row_count;
    size_t column_count;
  };
  std::vector<Tensor> tensors;  // By their index in the sum. A gradient has its parameter's shape.
  size_t value_count = 0;

  MatrixView<float> GetTensor(std::span<float> total, size_t index) const {
    const Tensor& tensor = tensors[index];
    return {&total[tensor.offset], tensor.row_count, tensor.column_count};
  }
};

// Everything about one stage that follows from the run's definition.
struct StageContext {
  StageContext(std::shared_ptr<const RunDefinition> definition, Digest run_id, Stage stage);

  std::shared_ptr<const RunDefinition> definition;
  Digest run_id;
  Stage stage;
  // On stage 0, `anchors` look up the embedding if they exist, and then `shape` has none.
  StageShape shape;
  std::optional<BoundaryCodec> input_codec;   // Absent on the first stage.
  std::optional<BoundaryCodec> output_codec;  // Absent on the last stage.
  std::optional<Anchors> anchors;

  // What a state stores after its header, so that it can be evaluated or exported on its own.
  Bytes encoded_definition;

  // The model's tensors in the order of ListTensors, then the anchor table if there is one.
  std::vector<Parameter> parameters;
  size_t model_tensor_count = 0;
  size_t parameters_end_bytes = 0;  // In the state's encoding.

  // The parameters, then the owner's terms of `output_codec`, then the receiver's of `input_codec`,
  // then the terms of stage/attention_scores.h and of stage/folded_sums.h.
  std::shared_ptr<const SumLayout> sum_layout;
  TotalLayout total_layout;
  size_t first_receiver_term = 0;
  size_t end_receiver_term = 0;

  bool HasSlot(const Parameter& parameter, Slot slot) const;
  bool HasAttentionScoreTerm() const {
    return shape.number_format == NumberFormat::kInt8 && shape.layer_count > 0;
  }
  bool HasInputAnchors() const {
    return input_codec ? input_codec->layout().uses_anchors : anchors.has_value();
  }
  bool HasOutputAnchors() const { return output_codec && output_codec->layout().uses_anchors; }
};

}  // namespace farpipe
