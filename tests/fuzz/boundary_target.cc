// Everything that a StageEngine decodes, for every quantizer: messages, codec versions, feedback,
// sums and states.

#include <cstring>

#include "fuzz/fuzz_target.h"
#include "kernels/thread_pool.h"
#include "stage/stage_engine.h"
#include "stage/state_format.h"
#include "support/minimal_run.h"

namespace farpipe {
namespace {

struct Decoder {
  SharedBytes sample;
  std::function<void(const SharedBytes&)> decode;
};

// Messages, versions, feedback and sums begin with the digest of their remaining bytes.
SharedBytes CorrectChecksum(const SharedBytes& object) {
  Bytes bytes = CopyBytes(object.span());
  if (bytes.size() >= sizeof(Digest)) {
    const Digest checksum = ComputeDigest(object.span().subspan(sizeof(Digest)));
    std::memcpy(bytes.data(), &checksum, sizeof(checksum));
  }
  return SharedBytes(std::move(bytes));
}

// Runs one step of two stages, and adds a decoder for each object that it produces.
void AddDecoders(const std::string& quantizer, std::vector<Decoder>& decoders) {
  static ThreadPool pool;
  const RunInputs run = CreateMinimalRun(2, quantizer, {"training.microbatches=1"});
  const auto first =
      std::make_shared<StageEngine>(run.definition, run.run_id, Stage(0), run.dataset);
  const auto last = std::make_shared<StageEngine>(run.definition, run.run_id, Stage(1), nullptr);
  const StatePtr first_state = first->CreateInitialState(pool);
  const StatePtr last_state = last->CreateInitialState(pool);
  const Step step(1);
  const auto run_first = [=] {
    return first->RunForward(first_state, step, Microbatch(0), {}, pool);
  };
  const auto run_last = [=](const SharedBytes& codec, const SharedBytes& message) {
    const StageInput input{last->DecodeCodec(step, codec, pool), message};
    return last->RunBackward(
        *last->RunForward(last_state, step, Microbatch(0), input, pool).activations, {}, pool);
  };
  const auto run_update = [=](const SharedBytes& sum, const SharedBytes& feedback) {
    return first->ApplyUpdate(first_state, std::span(&sum, 1), feedback, pool);
  };

  const ForwardResult forward = run_first();
  const SharedBytes codec = GetCodecBytes(first_state, step);
  const SharedBytes gradient = run_last(codec, forward.message);
  const SharedBytes feedback = GetFeedbackBytes(last_state);
  const std::shared_ptr<GradientSum> sum = first->CreateSum(step);
  first->RunBackward(*forward.activations, gradient, pool);
  first->RunWeightGradient(*forward.activations, sum.get(), 1, pool);
  const SharedBytes sum_bytes = first->EncodeSum(*sum, false, pool);

  const auto add_decoder = [&](const SharedBytes& sample, auto decode) {
    decoders.push_back({sample, [=](const SharedBytes& bytes) { decode(CorrectChecksum(bytes)); }});
  };
  add_decoder(codec, [=](const SharedBytes& bytes) { last->DecodeCodec(step, bytes, pool); });
  add_decoder(forward.message, [=](const SharedBytes& bytes) { run_last(codec, bytes); });
  add_decoder(gradient, [=](const SharedBytes& bytes) {
    first->RunBackward(*run_first().activations, bytes, pool);
  });
  add_decoder(feedback, [=](const SharedBytes& bytes) { run_update(sum_bytes, bytes); });
  for (const bool compact : {false, true}) {
    add_decoder(first->EncodeSum(*sum, compact, pool), [=](const SharedBytes& bytes) {
      first->MergeSums(step, std::span(&bytes, 1), compact, pool);
      run_update(bytes, feedback);
    });
  }
  decoders.push_back({GetStateBytes(first_state), [=](const SharedBytes& state) {
                        if (state.size() < kStateHeaderBytes) ParseStateInfo(state.span());
                        Bytes bytes = CopyBytes(state.span());
                        WriteStateHeader(GetStateInfo(*first_state), bytes);
                        first->DecodeState(SharedBytes(std::move(bytes)), pool);
                        ParseStateInfo(state.span());
                      }});
}

}  // namespace

FuzzTarget CreateBoundaryTarget() {
  std::vector<Decoder> decoders;
  for (const std::string& quantizer : ListMinimalQuantizers()) AddDecoders(quantizer, decoders);
  FuzzTarget target{.parse = [decoders](ByteSpan input) {
    const Decoder& decoder = decoders[ConsumeSelector(input, decoders.size())];
    decoder.decode(SharedBytes(CopyBytes(input)));
  }};
  for (size_t index = 0; index < decoders.size(); ++index) {
    target.seed_inputs.push_back(PrependSelector(index, decoders[index].sample.span()));
  }
  return target;
}

}  // namespace farpipe
