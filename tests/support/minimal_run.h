#pragma once

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "support/tiny_run.h"

namespace farpipe {

// A run whose tasks take microseconds. `quantizer` compresses every boundary; empty means none.
inline RunInputs CreateMinimalRun(int stage_count, const std::string& quantizer,
                                  const std::vector<std::string>& overrides) {
  std::vector<std::string> settings = {
      "model.vocab_size=16",
      "model.hidden_size=16",
      "model.intermediate_size=16",
      "model.num_attention_heads=1",
      fmt::format("model.layers_per_stage=[{}]", fmt::join(std::vector(stage_count, 1), ",")),
      "training.microbatch_size=1",
      "training.sequence_length=8",
      quantizer.empty() ? "compression.ratio=1"
                        : fmt::format("compression.quantizer={}", quantizer),
      fmt::format("compression.rank={}", quantizer.empty() ? 0 : 8),
      fmt::format("compression.bits={}", quantizer.empty()     ? 0
                                         : quantizer == "bf16" ? 16
                                                               : 2)};
  settings.insert(settings.end(), overrides.begin(), overrides.end());
  return CreateTinyRun(settings);
}

// Every value of CreateMinimalRun's `quantizer`.
inline std::vector<std::string> ListMinimalQuantizers() {
  return {"", "bf16", "scalar", "transform", "rvq", "transform_rvq"};
}

}  // namespace farpipe
