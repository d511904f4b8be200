#pragma once

#include <string>
#include <vector>

#include "base/random.h"
#include "stage/run_inputs.h"
#include "stage/stage_engine.h"

namespace farpipe {

// Three stages whose sizes are not multiples of a vector length.
inline constexpr const char* kTinyConfig = R"(
[model]
vocab_size = 61
hidden_size = 36
intermediate_size = 43
num_attention_heads = 3
layers_per_stage = [1, 1, 1]
[data]
validation = "unused"
[training]
steps = 4
microbatches = 5
microbatch_size = 2
sequence_length = 19
validate_every = 2
validation_microbatches = 3
[optimizer]
warmup_steps = 2
[compression]
rank = 12
bits = 6
)";

// Each token is usually a function of the one before, so a model can learn the sequence.
inline std::vector<int32_t> GenerateLearnableTokens(int token_count, int vocab_size,
                                                    uint64_t seed) {
  const RandomStream random = {seed};
  std::vector<int32_t> tokens = {0};
  for (int index = 1; index < token_count; ++index) {
    const uint64_t noise = random.GetBelow(index, uint64_t{10} * vocab_size);
    tokens.push_back(noise < static_cast<uint64_t>(vocab_size)
                         ? static_cast<int32_t>(noise)
                         : (tokens.back() * 7 + 3) % vocab_size);
  }
  return tokens;
}

// The run of kTinyConfig with `overrides`, on generated tokens.
inline RunInputs CreateTinyRun(const std::vector<std::string>& overrides = {}) {
  const RunDefinition definition = ParseConfig(kTinyConfig, ".", overrides).definition;
  const int vocab_size = definition.model.vocab_size;
  return CreateRunInputs(definition,
                         Dataset::CreateFromTokens(GenerateLearnableTokens(20000, vocab_size, 1),
                                                   GenerateLearnableTokens(2000, vocab_size, 2),
                                                   GetSamplingSettings(definition)));
}

// One microbatch's forward and backward passes through every stage, from the given states.
inline std::vector<std::shared_ptr<Activations>> RunPasses(const std::vector<StageEngine>& engines,
                                                           const std::vector<StatePtr>& states,
                                                           Step step, Microbatch microbatch,
                                                           ThreadPool& pool) {
  std::vector<std::shared_ptr<Activations>> activations;
  StageInput input;
  for (size_t stage = 0; stage < engines.size(); ++stage) {
    if (stage > 0) {
      input.codec = engines[stage].DecodeCodec(step, GetCodecBytes(states[stage - 1], step), pool);
    }
    const ForwardResult result =
        engines[stage].RunForward(states[stage], step, microbatch, input, pool);
    activations.push_back(result.activations);
    input.message = result.message;
  }
  for (size_t stage = engines.size(); stage-- > 0;) {
    input.message = engines[stage].RunBackward(*activations[stage], input.message, pool);
  }
  return activations;
}

}  // namespace farpipe
