#pragma once

#include <cstdint>
#include <vector>

#include "data/mixture.h"

namespace farpipe {

// Returns data.train_weights as integers, which are equal for all multiples of `weights`. Throws
// Error unless an entry is above 0.
std::vector<uint64_t> QuantizeSourceWeights(const std::vector<double>& weights);

// Whether `weights`, a value of data.train_weights, gives the sources of `mixture` their weights.
bool HasSourceWeights(const Mixture& mixture, const std::vector<double>& weights);

}  // namespace farpipe
