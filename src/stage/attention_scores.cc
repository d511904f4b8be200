#include "stage/attention_scores.h"

#include <fmt/format.h>

#include <algorithm>

#include "kernels/math.h"

namespace farpipe {
namespace {

constexpr const char* kScoreName = "attention_score";
constexpr const char* kLimitName = "attention_score_limit";

// See journal/int8-attention.md for the scores of healthy and of diverging runs.
constexpr double kMinLimit = 256;
// Trained weights with key and query biases may start with much larger scores.
constexpr double kMaxGrowthFromTrainedWeights = 4;

}  // namespace

// The logarithm keeps the term within the range of integer sums.
float ComputeAttentionScoreTerm(const RunDefinition& definition, double score) {
  return static_cast<float>(ComputeLog(1 + score) / definition.training.microbatches);
}

void AddAttentionScoreMetrics(const RunDefinition& definition, float term_sum,
                              const std::map<std::string, double>& parent_metrics,
                              std::map<std::string, double>& metrics) {
  const double score = ComputeExp(term_sum) - 1;
  metrics[kScoreName] = score;
  if (const auto limit = parent_metrics.find(kLimitName); limit != parent_metrics.end()) {
    metrics.insert(*limit);
  } else if (definition.origin.initial_weights_digest.empty()) {
    metrics[kLimitName] = kMinLimit;
  } else {
    metrics[kLimitName] = std::max(kMinLimit, kMaxGrowthFromTrainedWeights * score);
  }
}

std::string DescribeRunawayScores(Stage stage, const std::map<std::string, double>& metrics) {
  const auto score = metrics.find(kScoreName);
  const auto limit = metrics.find(kLimitName);
  if (score == metrics.end() || limit == metrics.end() || score->second <= limit->second) return "";
  return fmt::format(
      "the attention scores of stage {} have grown to {:.0f}, above the limit of {:.0f}", stage,
      score->second, limit->second);
}

}  // namespace farpipe
