#include "stage/run_definition.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/serialize.h"
#include "stage/settings_table.h"

namespace farpipe {
namespace {

// Increment with every change that alters the bits of a state.
constexpr int kNumericsVersion = 1;
constexpr int64_t kMaxTokensPerMicrobatch = 1 << 20;

std::vector<std::string> ListMissingLines(const std::vector<std::string>& lines,
                                          const std::vector<std::string>& reference) {
  std::vector<std::string> missing;
  for (const std::string& line : lines) {
    if (!std::count(reference.begin(), reference.end(), line)) missing.push_back(line);
  }
  return missing;
}

}  // namespace

bool RunDefinition::IsValidationStep(Step step) const {
  if (training.validation_microbatches == 0 || step < Step(1)) return false;
  return step == Step(training.steps) ||
         (training.validate_every > 0 && step.value() % training.validate_every == 0);
}

PipelineShape RunDefinition::GetPipelineShape() const {
  return {.stage_count = GetStageCount(),
          .hidden_size = model.hidden_size,
          .vocab_size = model.vocab_size,
          .microbatch_count = training.microbatches,
          .microbatch_size = training.microbatch_size,
          .sequence_length = training.sequence_length,
          .update_delay = training.update_delay};
}

void ValidateDefinition(const RunDefinition& definition) {
  const TrainingSettings& training = definition.training;
  if (int64_t{training.microbatch_size} * training.sequence_length > kMaxTokensPerMicrobatch) {
    throw Error("training.microbatch_size ({}) x training.sequence_length ({}) must be at most {}",
                training.microbatch_size, training.sequence_length, kMaxTokensPerMicrobatch);
  }
}

std::vector<std::string> ListDefinition(const RunDefinition& definition) {
  RunDefinition copy = definition;
  std::vector<std::string> lines = {fmt::format("numerics_version = {}", kNumericsVersion)};
  for (const Setting& setting : ListSettings(copy)) {
    lines.push_back(fmt::format("{} = {}", setting.name, FormatSettingValue(setting)));
  }
  return lines;
}

std::string DescribeRunMismatch(const std::vector<std::string>& other_definition,
                                const std::vector<std::string>& own_definition) {
  const std::vector<std::string> other_lines = ListMissingLines(other_definition, own_definition);
  const std::vector<std::string> own_lines = ListMissingLines(own_definition, other_definition);
  if (other_lines.empty() && own_lines.empty()) {
    return "the settings are equal, but the content of data.train or data.validation differs";
  }
  return fmt::format("that run has ({}), this one has ({})", fmt::join(other_lines, "; "),
                     fmt::join(own_lines, "; "));
}

Digest ComputeDefinitionDigest(const RunDefinition& definition) {
  return ComputeDigest(Serialize(ListDefinition(definition)));
}

Digest ComputeRunId(Digest definition_digest, Digest data_digest) {
  return ComputeDigest(Serialize(std::pair(definition_digest, data_digest)));
}

}  // namespace farpipe
