#pragma once

#include <optional>

#include "model/folded_input.h"
#include "model/folded_output.h"
#include "model/stage_model.h"
#include "stage/stage_context.h"

namespace farpipe {

// Whether training folds the first layer with the stage's input, or the last with its output. That
// needs compression.fold_bases, and anchors of a subspace with at most half of the hidden size.
bool FoldsInput(const StageContext& context);
bool FoldsOutput(const StageContext& context);

// The weights next to a stage's boundaries, folded with one codec version of each. Immutable.
struct StageFolds {
  // A version is null where the stage has no boundary.
  StageFolds(const StageContext& context, const StageParameters& parameters, CodecPtr input_codec,
             CodecPtr output_codec, ThreadPool& pool);

  StageFolds(StageFolds&&) = delete;

  bool UsesVersions(const CodecPtr& other_input, const CodecPtr& other_output) const;

  // The folds refer to the versions' factors.
  CodecPtr input_version;
  CodecPtr output_version;
  Matrix<float> input_decoder;  // D, if the input is folded and has a boundary.
  // D^T and E in int8, if the stage's products are, and the code is far coarser than bf16.
  PackedFactor int8_expansion;
  PackedFactor int8_projection;
  std::optional<InputFold> input;    // With FoldsInput.
  std::optional<OutputFold> output;  // With FoldsOutput.
};

// An upper bound on the memory of the stage's StageFolds.
size_t ComputeFoldSizeBytes(const StageContext& context);
// Upper bounds on what the folds add to the model's ComputeActivationSizes.
ActivationSizes ComputeFoldActivationSizes(const StageContext& context);

}  // namespace farpipe
