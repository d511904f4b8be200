#include "fork/data_description.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "data/source_weights.h"

namespace farpipe {
namespace {

// Returns the patterns of each source with a weight above 0.
std::vector<std::string> ListSourcePatterns(const DataConfig& table) {
  if (table.train_weights.empty()) return {fmt::to_string(fmt::join(table.train, ", "))};
  const std::vector<uint64_t> weights = QuantizeSourceWeights(table.train_weights);
  std::vector<std::string> patterns;
  for (size_t index = 0; index < std::min(weights.size(), table.train.size()); ++index) {
    if (weights[index] > 0) patterns.push_back(table.train[index]);
  }
  return patterns;
}

std::string DescribeFileCount(const TokenFileList& file_list, size_t index) {
  if (index >= file_list.sources.size()) return "";
  const size_t count = file_list.sources[index].files.size();
  return fmt::format(" ({} {})", count, count == 1 ? "file" : "files");
}

}  // namespace

std::string DescribeData(const DataConfig& table, const Mixture& mixture,
                         const TokenFileList& file_list) {
  const std::vector<std::string> patterns = ListSourcePatterns(table);
  double weight_sum = 0;
  for (const MixtureSource& source : mixture) weight_sum += static_cast<double>(source.weight);
  const bool has_patterns = !table.train.empty() && patterns.size() == mixture.size();
  std::string text;
  for (size_t index = 0; index < mixture.size(); ++index) {
    text += fmt::format("  weight {:.4g}: {}{}\n",
                        static_cast<double>(mixture[index].weight) / weight_sum,
                        has_patterns ? patterns[index] : fmt::format("source {}", index),
                        DescribeFileCount(file_list, index));
  }
  if (table.validation.empty()) return text;
  return text + fmt::format("  validation: {}{}\n", fmt::join(table.validation, ", "),
                            DescribeFileCount(file_list, mixture.size()));
}

}  // namespace farpipe
