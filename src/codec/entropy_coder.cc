// Value i is coded by state i % kStateCount, whatever the vector length. States lie in
// [2^15, 2^31) and are renormalized 16 bits at a time. rANS is last in, first out: the encoder
// takes the groups of values in descending order, and the decoder reads the words from the end.

#include "codec/entropy_coder.h"

#include <algorithm>
#include <array>
#include <vector>

#include "codec/entropy_tables.h"
#include "kernels/buffer.h"

#define HWY_TARGET_INCLUDE "codec/entropy_coder.cc"
#include "kernels/simd.h"

HWY_BEFORE_NAMESPACE();
namespace farpipe::HWY_NAMESPACE {

using IntVector = hn::Vec<hn::ScalableTag<int32_t>>;
using IntMask = hn::Mask<hn::ScalableTag<int32_t>>;
constexpr int32_t kMinState = 1 << 15;
constexpr size_t kVectorCount = kStateCount / kLaneCount;

HWY_INLINE IntVector SetInt(int32_t value) { return hn::Set(kInt32Tag, value); }

template <typename T>
HWY_INLINE IntVector LoadInts(const T* source) {
  return hn::PromoteTo(kInt32Tag, hn::LoadU(hn::Rebind<T, hn::ScalableTag<int32_t>>(), source));
}

template <typename T>
HWY_INLINE void StoreInts(IntVector values, T* destination) {
  const hn::Rebind<T, hn::ScalableTag<int32_t>> tag;
  hn::StoreU(hn::DemoteTo(tag, values), tag, destination);
}

// Moves the first lanes of `values` to the lanes of `mask`, in order. Highway 1.0 has no Expand.
HWY_INLINE IntVector ExpandLanes(IntVector values, IntMask mask) {
#if HWY_TARGET == HWY_AVX2
  // Bit 4 * lane of `nibbles` is the lane's mask bit, and the product sums the bits below each
  // lane.
  const uint32_t nibbles = _mm256_movemask_epi8(mask.raw) & 0x11111111U;
  const auto sums = static_cast<int32_t>(nibbles * 0x11111110U);
  const IntVector indices = SetInt(sums) >> hn::ShiftLeft<2>(hn::Iota(kInt32Tag, 0));
  return IntVector{_mm256_permutevar8x32_epi32(values.raw, indices.raw)};
#else
  return IntVector{_mm512_maskz_expand_epi32(mask.raw, values.raw)};
#endif
}

HWY_INLINE IntVector GetFrequency(IntVector entry) {
  return hn::ShiftRight<kProbabilityBits>(entry) & SetInt(kSlotCount - 1);
}

// Appends the words that leave the state at `cursor`, and may overwrite a vector beyond them.
HWY_INLINE IntVector EncodeEntries(IntVector state, IntVector entry, uint16_t*& cursor) {
  const IntVector frequency = GetFrequency(entry);
  const IntMask is_full = hn::Not(hn::ShiftRight<31 - kProbabilityBits>(state) < frequency);
  StoreInts(hn::Compress(state & SetInt(0xffff), is_full), cursor);
  cursor += hn::CountTrue(kInt32Tag, is_full);
  state = hn::IfThenElse(is_full, hn::ShiftRight<16>(state), state);
  // The quotient is below 2^19, so with a reciprocal rounded down the estimate is exact or 1 short.
  const FloatVector reciprocal = Broadcast(1 - 0x1p-21F) / hn::ConvertTo(kFloatTag, frequency);
  const IntVector estimate = hn::ConvertTo(kInt32Tag, hn::ConvertTo(kFloatTag, state) * reciprocal);
  const IntVector remainder = state - estimate * frequency;
  const IntVector carry = hn::IfThenZeroElse(remainder < frequency, SetInt(kSlotCount) - frequency);
  return hn::ShiftLeft<kProbabilityBits>(estimate) + remainder + carry +
         (entry & SetInt(kSlotCount - 1));
}

void EncodeStream(std::span<const int16_t> values, const uint8_t* contexts, Bytes& output) {
  const EntropyTables& tables = GetEntropyTables();
  Buffer<uint16_t> words(values.size() + kStateCount);
  uint16_t* cursor = words.data();
  std::vector<int16_t> escaped;
  std::array<IntVector, kVectorCount> states;
  states.fill(SetInt(kMinState));
  for (size_t end = values.size(); end > 0; end -= kStateCount) {
    for (size_t i = 0; i < kVectorCount; ++i) {
      const size_t first = end - kStateCount + i * kLaneCount;
      const IntVector clamped = hn::Clamp(LoadInts(&values[first]), SetInt(-128), SetInt(127));
      const IntVector entry = hn::GatherIndex(
          kInt32Tag, &tables.encoder[128], hn::ShiftLeft<8>(LoadInts(contexts + first)) + clamped);
      if (!hn::AllFalse(kInt32Tag, hn::ShiftRight<24>(entry) == SetInt(kEscape))) [[unlikely]] {
        std::array<int32_t, kLaneCount> entries;
        hn::StoreU(entry, kInt32Tag, entries.data());
        for (size_t lane = 0; lane < kLaneCount; ++lane) {
          if (entries[lane] >> 24 == kEscape) escaped.push_back(values[first + lane]);
        }
      }
      states[i] = EncodeEntries(states[i], entry, cursor);
    }
  }
  AppendValue(output, static_cast<uint32_t>(cursor - words.data() + escaped.size()));
  AppendValues(output, states);
  AppendValues(output, escaped);
  AppendValues(output, std::span(words.data(), cursor));
}

// Returns whether the stream held exactly these values.
bool DecodeStream(ByteSpan stream, const uint8_t* contexts, std::span<int16_t> values) {
  const EntropyTables& tables = GetEntropyTables();
  ByteReader reader(stream);
  std::array<IntVector, kVectorCount> states;
  reader.ReadValues(states);
  // With the padding, one bounds check covers a group.
  const size_t word_count = (stream.size() - sizeof(states)) / sizeof(uint16_t);
  std::vector<uint16_t> words(word_count + 2 * kStateCount);
  reader.ReadValues(std::span(words).subspan(kStateCount, word_count));
  const uint16_t* const begin = &words[kStateCount];
  const uint16_t* cursor = begin + word_count;
  std::vector<size_t> escaped;  // Indices into `values`.
  for (size_t group = 0; group < values.size(); group += kStateCount) {
    for (size_t i = kVectorCount; i-- > 0;) {
      const size_t first = group + i * kLaneCount;
      const IntVector row = hn::ShiftLeft<kProbabilityBits>(LoadInts(contexts + first));
      const IntVector entry = hn::GatherIndex(kInt32Tag, tables.decoder.data(),
                                              row | (states[i] & SetInt(kSlotCount - 1)));
      const IntVector state = GetFrequency(entry) * hn::ShiftRight<kProbabilityBits>(states[i]) +
                              (entry & SetInt(kSlotCount - 1));
      const IntMask is_empty = state < SetInt(kMinState);
      cursor -= hn::CountTrue(kInt32Tag, is_empty);
      states[i] = hn::IfThenElse(
          is_empty, hn::ShiftLeft<16>(state) | ExpandLanes(LoadInts(cursor), is_empty), state);
      const IntVector symbols = hn::ShiftRight<24>(entry);
      StoreInts(symbols, &values[first]);
      if (!hn::AllFalse(kInt32Tag, symbols == SetInt(kEscape))) [[unlikely]] {
        for (size_t index = first + kLaneCount; index-- > first;) {
          if (values[index] == kEscape) escaped.push_back(index);
        }
      }
    }
    if (cursor < begin) return false;
  }
  if (cursor - begin != std::ssize(escaped)) return false;
  for (const size_t index : escaped) values[index] = static_cast<int16_t>(*--cursor);
  for (const IntVector& state : states) {
    if (!hn::AllTrue(kInt32Tag, state == SetInt(kMinState))) return false;
  }
  return true;
}

}  // namespace farpipe::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace farpipe {
namespace {

// Fills the last group with zeros, which cost almost nothing in context 0.
template <typename T>
std::vector<T> PadToGroups(std::span<const T> values) {
  std::vector<T> padded(RoundUp(values.size(), kStateCount));
  std::copy(values.begin(), values.end(), padded.begin());
  return padded;
}

}  // namespace

void EncodeIntegers(std::span<const int16_t> values, std::span<const uint8_t> contexts,
                    Bytes& output) {
  FARPIPE_CHECK(values.size() == contexts.size());
  if (values.size() % kStateCount == 0) {
    FARPIPE_DISPATCH(EncodeStream)(values, contexts.data(), output);
  } else {
    FARPIPE_DISPATCH(EncodeStream)(PadToGroups(values), PadToGroups(contexts).data(), output);
  }
}

ByteSpan ReadStream(ByteReader& reader) {
  return reader.ReadBytes(kStateCount * sizeof(int32_t) +
                          reader.ReadValue<uint32_t>() * sizeof(uint16_t));
}

void DecodeIntegers(ByteSpan stream, std::span<const uint8_t> contexts, std::span<int16_t> values) {
  FARPIPE_CHECK(values.size() == contexts.size());
  bool is_valid = false;
  if (values.size() % kStateCount == 0) {
    is_valid = FARPIPE_DISPATCH(DecodeStream)(stream, contexts.data(), values);
  } else {
    std::vector<int16_t> padded(RoundUp(values.size(), kStateCount));
    is_valid = FARPIPE_DISPATCH(DecodeStream)(stream, PadToGroups(contexts).data(), padded);
    std::copy_n(padded.begin(), values.size(), values.begin());
  }
  if (!is_valid) {
    throw RefusalError("entropy-coded stream of {} bytes does not hold exactly {} values",
                       stream.size(), values.size());
  }
}

}  // namespace farpipe
#endif
