#include "data/dataset.h"

#include <array>
#include <bit>
#include <memory>
#include <numeric>
#include <string_view>
#include <utility>

#include "base/random.h"

namespace farpipe {
namespace {

constexpr uint64_t kWindowOrderPurpose = 0x64617461;  // "data"

// Returns the image of `index` under the permutation of [0, count) that `key` selects: a Feistel
// network on the enclosing power of four, applied until the result is in range.
uint64_t PermuteIndex(uint64_t index, uint64_t count, const RandomStream& key) {
  constexpr uint64_t kRoundCount = 8;
  const int half_bits = static_cast<int>(std::bit_width(count) + 1) / 2;
  const uint64_t half_mask = (uint64_t{1} << half_bits) - 1;
  do {
    uint64_t left = index >> half_bits;
    uint64_t right = index & half_mask;
    for (uint64_t round = 0; round < kRoundCount; ++round) {
      left = std::exchange(right, left ^ (key.GetBits(right * kRoundCount + round) & half_mask));
    }
    index = (left << half_bits) | right;
  } while (index >= count);
  return index;
}

// Returns the stride nearest above count / golden ratio that is coprime to `count`. Its multiples
// visit all of [0, count), and every prefix of them is close to evenly spaced.
uint64_t ChooseSpreadingStride(uint64_t count) {
  auto stride = static_cast<uint64_t>((__uint128_t{count} * 0x9e3779b97f4a7c15ULL) >> 64);
  while (std::gcd(stride, count) != 1) ++stride;
  return stride;
}

// Window w is tokens [w * sequence_length, (w + 1) * sequence_length], both ends included.
uint64_t CountWindows(const TokenStream& stream, const SamplingSettings& settings) {
  return (stream.token_count() - 1) / settings.sequence_length;
}

// Reads microbatch `serial` of a sequence of rows, of which row i is window select_window(i).
template <typename SelectWindow>
std::vector<int32_t> ReadMicrobatch(const TokenStream& stream, const SamplingSettings& settings,
                                    uint64_t serial, const SelectWindow& select_window) {
  const size_t row_size = settings.sequence_length + 1;
  std::vector<int32_t> tokens(settings.microbatch_size * row_size);
  for (int row = 0; row < settings.microbatch_size; ++row) {
    const uint64_t window = select_window(serial * settings.microbatch_size + row);
    stream.ReadTokens(static_cast<int64_t>(window) * settings.sequence_length,
                      std::span(tokens).subspan(row * row_size, row_size));
  }
  return tokens;
}

Digest VerifyStream(const TokenStream& stream, std::string_view setting_name,
                    const SamplingSettings& settings) {
  if (stream.has_shards() && stream.token_count() <= settings.sequence_length) {
    throw Error("{} has {} tokens, but training.sequence_length ({}) needs at least {}",
                setting_name, stream.token_count(), settings.sequence_length,
                settings.sequence_length + 1);
  }
  return stream.VerifyTokens(settings.vocab_size);
}

TokenStream WrapTokens(std::string name, std::vector<int32_t> tokens) {
  const auto owner = std::make_shared<const std::vector<int32_t>>(std::move(tokens));
  return TokenStream({{std::move(name), {owner, AsBytes(std::span(*owner))}, sizeof(int32_t)}});
}

}  // namespace

Dataset::Dataset(TokenStream train, TokenStream validation, const SamplingSettings& settings)
    : train_(std::move(train)), validation_(std::move(validation)), settings_(settings) {
  FARPIPE_CHECK(train_.has_shards() && settings.sequence_length > 0 &&
                settings.microbatch_size > 0);
  const std::array<Digest, 2> digests = {VerifyStream(train_, "data.train", settings),
                                         VerifyStream(validation_, "data.validation", settings)};
  digest_ = ComputeDigest(AsBytes(std::span(digests)));
}

Dataset Dataset::Open(const std::vector<std::string>& train_patterns,
                      const std::vector<std::string>& validation_patterns,
                      const SamplingSettings& settings) {
  return {TokenStream::OpenPatterns(train_patterns), TokenStream::OpenPatterns(validation_patterns),
          settings};
}

Dataset Dataset::CreateFromTokens(std::vector<int32_t> train_tokens,
                                  std::vector<int32_t> validation_tokens,
                                  const SamplingSettings& settings) {
  return {WrapTokens("training tokens", std::move(train_tokens)),
          WrapTokens("validation tokens", std::move(validation_tokens)), settings};
}

std::vector<int32_t> Dataset::ReadTrainingMicrobatch(Step step, Microbatch microbatch) const {
  FARPIPE_CHECK(step >= Step(1));
  FARPIPE_CHECK(microbatch.value() >= 0 && microbatch.value() < settings_.microbatch_count);
  const uint64_t window_count = CountWindows(train_, settings_);
  const uint64_t serial = (step.value() - 1) * settings_.microbatch_count + microbatch.value();
  return ReadMicrobatch(train_, settings_, serial, [&](uint64_t row) {
    const uint64_t epoch = row / window_count;
    return PermuteIndex(row % window_count, window_count,
                        {settings_.seed, kWindowOrderPurpose, epoch});
  });
}

std::vector<int32_t> Dataset::ReadValidationMicrobatch(Microbatch microbatch) const {
  FARPIPE_CHECK(microbatch.value() >= 0 && validation_.has_shards());
  const uint64_t window_count = CountWindows(validation_, settings_);
  const uint64_t stride = ChooseSpreadingStride(window_count);
  return ReadMicrobatch(validation_, settings_, microbatch.value(), [&](uint64_t row) {
    return static_cast<uint64_t>(__uint128_t{row} * stride % window_count);
  });
}

}  // namespace farpipe
