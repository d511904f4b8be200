#include "stage/stage_folds.h"

#include "codec/codec_version.h"
#include "codec/matrix_util.h"

namespace farpipe {
namespace {

size_t GetInputRank(const StageContext& context) {
  return context.input_codec ? context.input_codec->layout().rank : 0;
}

// Above half of the hidden size, a fold saves less than it adds (journal/folded-bases.md).
bool CanFold(const StageContext& context, size_t rank) {
  return context.definition->compression.fold_bases && context.shape.layer_count > 0 &&
         2 * rank <= context.shape.hidden_size;
}

}  // namespace

bool FoldsInput(const StageContext& context) {
  return context.HasInputAnchors() && CanFold(context, GetInputRank(context));
}

bool FoldsOutput(const StageContext& context) {
  return context.HasOutputAnchors() && CanFold(context, context.output_codec->layout().rank);
}

StageFolds::StageFolds(const StageContext& context, const StageParameters& parameters,
                       CodecPtr input_codec, CodecPtr output_codec, ThreadPool& pool)
    : input_version(std::move(input_codec)), output_version(std::move(output_codec)) {
  const auto uses_int8 = [&](const BoundaryCodec& codec) {
    return context.shape.number_format == NumberFormat::kInt8 && codec.layout().has_axis_weights;
  };
  if (FoldsInput(context) && input_version) {
    input_decoder = input_version->ComputeDecoder(kForward, pool);
    // The encoder's transpose is a left inverse of the decoder.
    const Matrix<float> rotation =
        ComputeProduct(Transpose(input_version->ComputeEncoder(kForward, pool)),
                       input_version->GetBasis(kBackward), pool);
    InputBases bases{input_decoder.view(), rotation.view(), context.anchors->GetExpansion(),
                     &input_version->GetExpansion(kForward),
                     &input_version->GetProjection(kBackward)};
    if (uses_int8(*context.input_codec)) {
      int8_expansion = {NumberFormat::kInt8, Transpose(input_decoder), pool};
      bases.expansion = &int8_expansion;
    }
    input.emplace(context.shape, parameters, bases, pool);
  } else if (FoldsInput(context)) {
    input.emplace(context.shape, parameters, InputBases(), pool);
  }
  if (FoldsOutput(context)) {
    const Matrix<float> encoder = output_version->ComputeEncoder(kForward, pool);
    OutputBases bases{encoder.view(), &output_version->GetProjection(kForward),
                      &output_version->GetExpansion(kBackward)};
    if (uses_int8(*context.output_codec)) {
      int8_projection = {NumberFormat::kInt8, encoder, pool};
      bases.projection = &int8_projection;
    }
    output.emplace(context.shape, parameters, bases, pool);
  }
}

bool StageFolds::UsesVersions(const CodecPtr& other_input, const CodecPtr& other_output) const {
  const auto get_digest = [](const CodecPtr& version) {
    return version ? version->digest() : Digest();
  };
  return get_digest(input_version) == get_digest(other_input) &&
         get_digest(output_version) == get_digest(other_output);
}

size_t ComputeFoldSizeBytes(const StageContext& context) {
  // The folds keep the input's codec version, whose matrices have about the size of this many
  // bases.
  constexpr size_t kVersionBasisCount = 6;
  // At most one basis in fp32 and one in int8.
  const auto compute_bases_size = [&](size_t rank) {
    return 2 * ComputeBlockSize(context.shape.hidden_size * rank * sizeof(float));
  };
  size_t size = 0;
  if (FoldsInput(context) || FoldsOutput(context)) {
    size += kVersionBasisCount * context.shape.hidden_size * GetInputRank(context) * sizeof(float);
  }
  if (FoldsInput(context)) {
    size += compute_bases_size(GetInputRank(context));
    size += InputFold::ComputeSizeBytes(context.shape, GetInputRank(context),
                                        context.parameters.back().column_count);
  }
  if (FoldsOutput(context)) {
    const size_t rank = context.output_codec->layout().rank;
    size += compute_bases_size(rank) + OutputFold::ComputeSizeBytes(context.shape, rank);
  }
  return size;
}

ActivationSizes ComputeFoldActivationSizes(const StageContext& context) {
  if (!FoldsInput(context)) return {};
  const size_t token_count = context.definition->GetTokensPerMicrobatch();
  const size_t anchor_rank = context.parameters.back().column_count;
  return {FoldedInput::ComputeForwardSizeBytes(context.shape, GetInputRank(context), anchor_rank,
                                               token_count),
          FoldedInput::ComputeBackwardSizeBytes(context.shape, anchor_rank, token_count)};
}

}  // namespace farpipe
