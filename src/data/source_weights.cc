#include "data/source_weights.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/error.h"

namespace farpipe {

std::vector<uint64_t> QuantizeSourceWeights(const std::vector<double>& weights) {
  const double sum = std::accumulate(weights.begin(), weights.end(), 0.0);
  if (!(sum > 0)) throw Error("data.train_weights must have an entry above 0");
  std::vector<uint64_t> quantized;
  quantized.reserve(weights.size());
  for (const double weight : weights)
    quantized.push_back(std::llround(std::ldexp(weight / sum, 32)));
  return quantized;
}

bool HasSourceWeights(const Mixture& mixture, const std::vector<double>& weights) {
  if (std::ranges::none_of(weights, [](double weight) { return weight > 0; })) {
    return weights.empty() && mixture.size() == 1;
  }
  std::vector<uint64_t> quantized = QuantizeSourceWeights(weights);
  std::erase(quantized, 0);
  // The weight of a single source is not part of the data's digest.
  return (mixture.size() == 1 && quantized.size() == 1) ||
         std::ranges::equal(mixture, quantized, {}, &MixtureSource::weight);
}

}  // namespace farpipe
