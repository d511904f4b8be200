#pragma once

// The state metrics that reveal runaway attention scores. Only int8 runs have them: a state's
// digest covers its metrics, and bf16 runs keep the digests of earlier releases.

#include <map>
#include <string>

#include "config/run_definition.h"

namespace farpipe {

// A microbatch's term of the step's sum, given StageModel::MeasureAttentionScore.
float ComputeAttentionScoreTerm(const RunDefinition& definition, double score);

// Sets "attention_score" to the geometric mean over the microbatches, given the sum of their terms,
// and "attention_score_limit".
void AddAttentionScoreMetrics(const RunDefinition& definition, float term_sum,
                              const std::map<std::string, double>& parent_metrics,
                              std::map<std::string, double>& metrics);

// Returns a sentence if the score in a state's `metrics` is above its limit, or an empty string.
std::string DescribeRunawayScores(Stage stage, const std::map<std::string, double>& metrics);

inline constexpr const char* kRunawayScoresAdvice =
    "Fork the run from an earlier snapshot, with a lower optimizer.learning_rate or a higher "
    "optimizer.weight_decay.";

}  // namespace farpipe
