#include "codec/entropy_tables.h"

#include <algorithm>
#include <cmath>
#include <memory>
#include <numbers>
#include <numeric>
#include <vector>

#include "kernels/math.h"

namespace farpipe {
namespace {

// The unnormalized mass around `value` of a Student's t distribution with 15 degrees of freedom. It
// costs Gaussian data under 0.01 bit per value, and tolerates outliers and misjudged deviations.
double ComputeMass(int value, double deviation) {
  constexpr int kSampleCount = 16;
  double mass = 0;
  for (int i = 0; i < kSampleCount; ++i) {
    const double x = (value - 0.5 + (i + 0.5) / kSampleCount) / deviation;
    double density = 1 / (1 + x * x / 13);
    for (int squaring = 0; squaring < 3; ++squaring) density *= density;
    mass += density;
  }
  return mass;
}

// Returns the frequencies of the values -limit to limit. They leave one slot for the escape.
std::vector<int> ComputeFrequencies(int limit, double deviation) {
  std::vector<double> masses;
  for (int value = -limit; value <= limit; ++value) masses.push_back(ComputeMass(value, deviation));
  const double scale = kSlotCount / std::accumulate(masses.begin(), masses.end(), 0.0);
  std::vector<int> frequencies;
  int total = 1;
  for (const double mass : masses) {
    total += frequencies.emplace_back(std::max(1, static_cast<int>(std::lround(mass * scale))));
  }
  // The rounding error goes to the most frequent values, where it matters least.
  const auto spread = static_cast<int>(deviation);
  for (int i = 0; total != kSlotCount; ++i) {
    const int change = total < kSlotCount ? 1 : -1;
    frequencies[limit - spread + i % (2 * spread + 1)] += change;
    total += change;
  }
  return frequencies;
}

void FillTables(int context, EntropyTables& tables) {
  const double deviation = ComputePow(2, (context - kUnitContext) / 4.0);
  const int limit = std::min(126, 2 + static_cast<int>(5 * deviation));
  int first_slot = 0;
  const auto add_symbol = [&](int symbol, int frequency) {
    const int32_t entry = symbol << 24 | frequency << kProbabilityBits;
    // The escape comes first and fills the whole row.
    std::fill_n(&tables.encoder[context * 256 + symbol + 128], symbol == kEscape ? 256 : 1,
                entry | first_slot);
    for (int i = 0; i < frequency; ++i) {
      tables.decoder[context * kSlotCount + first_slot++] = entry | i;
    }
    const double probability = static_cast<double>(frequency) / kSlotCount;
    tables.entropies[context] -= probability * ComputeLog(probability) / std::numbers::ln2;
  };
  add_symbol(kEscape, 1);
  int value = -limit;
  for (const int frequency : ComputeFrequencies(limit, deviation)) add_symbol(value++, frequency);
}

}  // namespace

const EntropyTables& GetEntropyTables() {
  static const std::unique_ptr<const EntropyTables> tables = [] {
    auto created = std::make_unique<EntropyTables>();
    for (int context = 0; context <= kMaxContext; ++context) FillTables(context, *created);
    return created;
  }();
  return *tables;
}

double GetContextEntropy(int context) { return GetEntropyTables().entropies.at(context); }

}  // namespace farpipe
