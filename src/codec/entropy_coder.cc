#include "codec/entropy_coder.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <memory>
#include <numbers>
#include <numeric>
#include <vector>

#include "kernels/buffer.h"
#include "kernels/math.h"

namespace farpipe {
namespace {

constexpr int kProbabilityBits = 12;
constexpr uint32_t kSlotCount = 1U << kProbabilityBits;
constexpr uint32_t kMinState = 1U << 16;  // States are renormalized 16 bits at a time.
// Value i uses state i % kStateCount. Independent states hide the latency of the table loads.
constexpr size_t kStateCount = 8;
// Stands for any value outside the context's range, which follows as a raw word.
constexpr int kEscape = -128;
constexpr int kReciprocalBits = 44;  // Makes the division exact for every state and frequency.

using States = std::array<uint32_t, kStateCount>;
static_assert(sizeof(uint32_t) + sizeof(States) == kStreamOverheadBytes);

struct EncoderEntry {
  uint64_t reciprocal;
  uint16_t frequency;
  uint16_t first_slot;
  bool is_escape;
};

struct Tables {
  // Indexed by the low byte of the value.
  std::array<std::array<EncoderEntry, 256>, kMaxContext + 1> encoder;
  // Indexed by slot: value << 24 | frequency << 12 | (slot - first_slot).
  std::array<std::array<uint32_t, kSlotCount>, kMaxContext + 1> decoder;
  std::array<double, kMaxContext + 1> entropies;
};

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
std::vector<uint32_t> ComputeFrequencies(int limit, double deviation) {
  std::vector<double> masses;
  for (int value = -limit; value <= limit; ++value) masses.push_back(ComputeMass(value, deviation));
  const double scale = kSlotCount / std::accumulate(masses.begin(), masses.end(), 0.0);
  std::vector<uint32_t> frequencies;
  uint32_t total = 1;
  for (const double mass : masses) {
    total += frequencies.emplace_back(std::max(1U, static_cast<uint32_t>(mass * scale + 0.5)));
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

void FillTables(int context, Tables& tables) {
  const double deviation = ComputePow(2, (context - kUnitContext) / 4.0);
  const int limit = std::min(126, 2 + static_cast<int>(5 * deviation));
  uint32_t first_slot = 0;
  const auto add_symbol = [&](int value, uint32_t frequency) {
    const EncoderEntry entry{DivideRoundingUp(uint64_t{1} << kReciprocalBits, frequency),
                             static_cast<uint16_t>(frequency), static_cast<uint16_t>(first_slot),
                             value == kEscape};
    if (value == kEscape) tables.encoder[context].fill(entry);
    tables.encoder[context][static_cast<uint8_t>(value)] = entry;
    for (uint32_t i = 0; i < frequency; ++i) {
      tables.decoder[context][first_slot++] =
          static_cast<uint32_t>(value) << 24 | frequency << kProbabilityBits | i;
    }
    const double probability = static_cast<double>(frequency) / kSlotCount;
    tables.entropies[context] -= probability * ComputeLog(probability) / std::numbers::ln2;
  };
  add_symbol(kEscape, 1);
  int value = -limit;
  for (const uint32_t frequency : ComputeFrequencies(limit, deviation)) {
    add_symbol(value++, frequency);
  }
}

const Tables& GetTables() {
  static const std::unique_ptr<const Tables> tables = [] {
    auto created = std::make_unique<Tables>();
    for (int context = 0; context <= kMaxContext; ++context) FillTables(context, *created);
    return created;
  }();
  return *tables;
}

// Writes backward: `cursor` points at the last word written. Renormalization has no branch, because
// it is unpredictable.
inline void EncodeValue(const Tables& tables, int16_t value, uint8_t context, uint32_t& state,
                        uint16_t*& cursor) {
  const int symbol = value == static_cast<int8_t>(value) ? value : kEscape;
  const EncoderEntry& entry = tables.encoder[context][static_cast<uint8_t>(symbol)];
  if (entry.is_escape) [[unlikely]] {
    *--cursor = static_cast<uint16_t>(value);
  }
  const uint32_t is_full = (state >> (32 - kProbabilityBits)) >= entry.frequency ? 1 : 0;
  cursor[-1] = static_cast<uint16_t>(state);
  cursor -= is_full;
  state >>= is_full * 16;
  const auto quotient = static_cast<uint32_t>((state * entry.reciprocal) >> kReciprocalBits);
  state += entry.first_slot + quotient * (kSlotCount - entry.frequency);
}

// Reads at most two words.
inline int16_t DecodeValue(const Tables& tables, uint8_t context, uint32_t& state,
                           const uint16_t*& cursor) {
  const uint32_t entry = tables.decoder[context][state % kSlotCount];
  state = (entry >> kProbabilityBits) % kSlotCount * (state / kSlotCount) + entry % kSlotCount;
  const uint32_t is_empty = state < kMinState ? 1 : 0;
  state = state << (is_empty * 16) | (*cursor & -is_empty);
  cursor += is_empty;
  const int32_t value = static_cast<int32_t>(entry) >> 24;
  if (value == kEscape) [[unlikely]] {
    return static_cast<int16_t>(*cursor++);
  }
  return static_cast<int16_t>(value);
}

}  // namespace

double GetContextEntropy(int context) { return GetTables().entropies.at(context); }

void EncodeIntegers(std::span<const int16_t> values, std::span<const uint8_t> contexts,
                    Bytes& output) {
  const Tables& tables = GetTables();
  Buffer<uint16_t> words(2 * values.size() + 1);
  uint16_t* const end = words.data() + words.size();
  uint16_t* cursor = end;
  States states;
  states.fill(kMinState);
  size_t index = values.size();
  while (index % kStateCount != 0) {
    --index;
    EncodeValue(tables, values[index], contexts[index], states[index % kStateCount], cursor);
  }
  for (; index > 0; index -= kStateCount) {
#pragma GCC unroll 8
    for (size_t i = 1; i <= kStateCount; ++i) {
      EncodeValue(tables, values[index - i], contexts[index - i], states[kStateCount - i], cursor);
    }
  }
  AppendValue(output, static_cast<uint32_t>(end - cursor));
  AppendValues(output, states);
  AppendValues(output, std::span(cursor, end));
}

ByteSpan ReadStream(ByteReader& reader) {
  return reader.ReadBytes(sizeof(States) + reader.ReadValue<uint32_t>() * sizeof(uint16_t));
}

void DecodeIntegers(ByteSpan stream, std::span<const uint8_t> contexts, std::span<int16_t> values) {
  const Tables& tables = GetTables();
  ByteReader reader(stream);
  auto states = reader.ReadValue<States>();
  // With the padding, one bounds check covers a value of every state.
  const size_t word_count = (stream.size() - sizeof(States)) / sizeof(uint16_t);
  std::vector<uint16_t> words(word_count + 2 * kStateCount);
  reader.ReadValues(std::span(words).first(word_count));
  const uint16_t* cursor = words.data();
  const uint16_t* const end = cursor + word_count;
  size_t index = 0;
  for (; index + kStateCount <= values.size() && cursor <= end; index += kStateCount) {
#pragma GCC unroll 8
    for (size_t i = 0; i < kStateCount; ++i) {
      values[index + i] = DecodeValue(tables, contexts[index + i], states[i], cursor);
    }
  }
  for (; index < values.size() && cursor <= end; ++index) {
    values[index] = DecodeValue(tables, contexts[index], states[index % kStateCount], cursor);
  }
  if (cursor != end || std::count(states.begin(), states.end(), kMinState) != kStateCount) {
    throw RefusalError("entropy-coded stream of {} bytes does not hold exactly {} values",
                       stream.size(), values.size());
  }
}

}  // namespace farpipe
