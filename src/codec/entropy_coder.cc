// Value i is coded by state i % kStateCount, whatever the vector length. States lie in
// [2^15, 2^31) and are renormalized 16 bits at a time. rANS is last in, first out: the encoder
// takes the groups of values in descending order, and the decoder reads the words from the end.
//
// Each group waits for the one before it, through a table lookup that takes longer than all its
// arithmetic. So several streams take turns, group by group.

#include "codec/entropy_coder.h"

#include <algorithm>
#include <array>
#include <type_traits>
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
  static_assert(sizeof(T) == sizeof(uint16_t));
#if HWY_TARGET == HWY_AVX2
  const hn::Rebind<T, hn::ScalableTag<int32_t>> tag;
  hn::StoreU(hn::DemoteTo(tag, values), tag, destination);
#else
  _mm256_storeu_epi16(destination, _mm512_maskz_cvtepi32_epi16(0xffff, values.raw));
#endif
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
  return IntVector{_mm512_mask_expand_epi32(values.raw, mask.raw, values.raw)};
#endif
}

// The inverse of ExpandLanes. On AVX2, Highway 1.0's Compress copies a table of 1 KiB in each call.
HWY_INLINE IntVector CompressLanes(IntVector values, IntMask mask) {
#if HWY_TARGET == HWY_AVX2
  const auto lanes = static_cast<int32_t>(_pext_u32(0x76543210, _mm256_movemask_epi8(mask.raw)));
  const IntVector indices = SetInt(lanes) >> hn::ShiftLeft<2>(hn::Iota(kInt32Tag, 0));
  return IntVector{_mm256_permutevar8x32_epi32(values.raw, indices.raw)};
#else
  // Merging into `values` avoids a false dependency on the destination on Zen 4 and Zen 5.
  return IntVector{_mm512_mask_compress_epi32(values.raw, mask.raw, values.raw)};
#endif
}

HWY_INLINE IntVector GetFrequency(IntVector entry) {
  return hn::ShiftRight<kProbabilityBits>(entry) & SetInt(kSlotCount - 1);
}

// Appends the words that leave the state at `cursor`, and may overwrite a vector beyond them.
HWY_INLINE IntVector EncodeEntries(IntVector state, IntVector entry, uint16_t*& cursor) {
  const IntVector frequency = GetFrequency(entry);
  const IntMask is_full = hn::Not(hn::ShiftRight<31 - kProbabilityBits>(state) < frequency);
  StoreInts(CompressLanes(state & SetInt(0xffff), is_full), cursor);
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

// Returns `values` in whole groups: in place if possible, else in `storage`. The added zeros cost
// almost nothing in context 0.
template <typename T>
std::span<T> PadToGroups(std::span<T> values, std::vector<std::remove_const_t<T>>& storage) {
  if (values.size() % kStateCount == 0) return values;
  storage.assign(values.begin(), values.end());
  storage.resize(RoundUp(values.size(), kStateCount));
  return storage;
}

class StreamEncoder {
 public:
  static constexpr size_t kChunkSize = 32 * kStateCount;

  StreamEncoder(std::span<const int16_t> values, std::span<const uint8_t> contexts)
      : values_(PadToGroups(values, padded_values_)),
        contexts_(PadToGroups(contexts, padded_contexts_)),
        words_(values_.size() + kStateCount) {
    states_.fill(kMinState);
  }

  // Looks up the table entries of the kChunkSize values from `chunk_start`, as far as they exist.
  // They do not depend on the states, and scalar loads in bulk are faster than gathers.
  void LoadEntries(const EntropyTables& tables, size_t chunk_start) {
    if (chunk_start >= values_.size()) return;
    const size_t size = std::min(kChunkSize, values_.size() - chunk_start);
    const int16_t* const values = &values_[chunk_start];
    const uint8_t* const contexts = &contexts_[chunk_start];
    alignas(64) std::array<uint16_t, kChunkSize> indices;
    for (size_t i = 0; i < size; ++i) {
      indices[i] = static_cast<uint16_t>(
          contexts[i] * 256 + 128 + std::min<int16_t>(std::max<int16_t>(values[i], -128), 127));
    }
    for (size_t first = 0; first < size; first += kStateCount) {
#pragma GCC unroll 16
      for (size_t i = first; i < first + kStateCount; ++i) {
        // `volatile` keeps GCC from assembling vectors lane by lane.
        *static_cast<volatile int32_t*>(&entries_[i]) = tables.encoder[indices[i]];
      }
    }
  }

  // The group must be in the chunk of the last LoadEntries. Does nothing past the end of the
  // values.
  HWY_INLINE void EncodeGroup(size_t group_start) {
    if (group_start >= values_.size()) return;
    uint16_t* cursor = cursor_;
    for (size_t i = 0; i < kVectorCount; ++i) {
      const size_t first = group_start + i * kLaneCount;
      const int32_t* const entries = &entries_[first % kChunkSize];
      const IntVector entry = hn::Load(kInt32Tag, entries);
      if (!hn::AllFalse(kInt32Tag, hn::ShiftRight<24>(entry) == SetInt(kEscape))) [[unlikely]] {
        for (size_t lane = 0; lane < kLaneCount; ++lane) {
          if (entries[lane] >> 24 == kEscape) escaped_.push_back(values_[first + lane]);
        }
      }
      int32_t* const states = &states_[i * kLaneCount];
      hn::Store(EncodeEntries(hn::Load(kInt32Tag, states), entry, cursor), kInt32Tag, states);
    }
    cursor_ = cursor;
  }

  void AppendStream(Bytes& output) {
    AppendValue(output, static_cast<uint32_t>(cursor_ - words_.data() + escaped_.size()));
    AppendValues(output, states_);
    AppendValues(output, escaped_);
    AppendValues(output, std::span(words_.data(), cursor_));
  }

 private:
  alignas(64) std::array<int32_t, kStateCount> states_;
  alignas(64) std::array<int32_t, kChunkSize> entries_;
  std::vector<int16_t> padded_values_;
  std::vector<uint8_t> padded_contexts_;
  std::span<const int16_t> values_;
  std::span<const uint8_t> contexts_;
  Buffer<uint16_t> words_;
  uint16_t* cursor_ = words_.data();
  std::vector<int16_t> escaped_;
};

class StreamDecoder {
 public:
  StreamDecoder(ByteSpan stream, std::span<const uint8_t> contexts, std::span<int16_t> output)
      : stream_size_bytes_(stream.size()),
        output_(output),
        values_(PadToGroups(output, padded_values_)),
        contexts_(PadToGroups(contexts, padded_contexts_)) {
    ByteReader reader(stream);
    reader.ReadValues(states_);
    // With the padding, one bounds check covers a group.
    const size_t word_count = (stream.size() - sizeof(states_)) / sizeof(uint16_t);
    words_.resize(word_count + 2 * kStateCount);
    reader.ReadValues(std::span(words_).subspan(kStateCount, word_count));
    cursor_ = &words_[kStateCount + word_count];
  }

  // Does nothing past the end of the values.
  HWY_INLINE void DecodeGroup(const EntropyTables& tables, size_t group_start) {
    if (group_start >= values_.size()) return;
    const uint16_t* cursor = cursor_;
    for (size_t i = kVectorCount; i-- > 0;) {
      const size_t first = group_start + i * kLaneCount;
      const IntVector row = hn::ShiftLeft<kProbabilityBits>(LoadInts(&contexts_[first]));
      const IntVector previous = hn::Load(kInt32Tag, &states_[i * kLaneCount]);
      const IntVector entry = hn::GatherIndex(kInt32Tag, tables.decoder.data(),
                                              row | (previous & SetInt(kSlotCount - 1)));
      const IntVector state = GetFrequency(entry) * hn::ShiftRight<kProbabilityBits>(previous) +
                              (entry & SetInt(kSlotCount - 1));
      const IntMask is_empty = state < SetInt(kMinState);
      cursor -= hn::CountTrue(kInt32Tag, is_empty);
      const IntVector refilled = hn::ShiftLeft<16>(state) | ExpandLanes(LoadInts(cursor), is_empty);
      hn::Store(hn::IfThenElse(is_empty, refilled, state), kInt32Tag, &states_[i * kLaneCount]);
      const IntVector symbols = hn::ShiftRight<24>(entry);
      StoreInts(symbols, &values_[first]);
      if (!hn::AllFalse(kInt32Tag, symbols == SetInt(kEscape))) [[unlikely]] {
        for (size_t index = first + kLaneCount; index-- > first;) {
          if (values_[index] == kEscape) escaped_.push_back(index);
        }
      }
    }
    cursor_ = cursor;
    if (cursor < &words_[kStateCount]) RefuseStream();
  }

  void Finish() {
    if (cursor_ - &words_[kStateCount] != std::ssize(escaped_)) RefuseStream();
    for (const size_t index : escaped_) values_[index] = static_cast<int16_t>(*--cursor_);
    if (std::ranges::count(states_, kMinState) != kStateCount) RefuseStream();
    if (!padded_values_.empty()) std::copy_n(values_.begin(), output_.size(), output_.begin());
  }

 private:
  [[noreturn]] HWY_NOINLINE void RefuseStream() const {
    throw RefusalError("entropy-coded stream of {} bytes does not hold exactly {} values",
                       stream_size_bytes_, output_.size());
  }

  alignas(64) std::array<int32_t, kStateCount> states_;
  size_t stream_size_bytes_;
  std::span<int16_t> output_;
  std::vector<int16_t> padded_values_;
  std::vector<uint8_t> padded_contexts_;
  std::span<int16_t> values_;
  std::span<const uint8_t> contexts_;
  std::vector<uint16_t> words_;
  const uint16_t* cursor_;
  std::vector<size_t> escaped_;  // Indices into `values_`.
};

template <typename T>
std::span<T> SliceStream(std::span<T> all, size_t index, size_t stream_size) {
  const std::span<T> rest = all.subspan(index * stream_size);
  return rest.first(std::min(stream_size, rest.size()));
}

void EncodeStreams(std::span<const int16_t> values, std::span<const uint8_t> contexts,
                   size_t stream_size, Bytes& output) {
  std::vector<StreamEncoder> encoders;
  for (size_t i = 0; i == 0 || i * stream_size < values.size(); ++i) {
    encoders.emplace_back(SliceStream(values, i, stream_size),
                          SliceStream(contexts, i, stream_size));
  }
  const EntropyTables& tables = GetEntropyTables();
  for (size_t end = RoundUp(stream_size, kStateCount); end > 0;) {
    const size_t chunk_start = (end - 1) / StreamEncoder::kChunkSize * StreamEncoder::kChunkSize;
    for (StreamEncoder& encoder : encoders) encoder.LoadEntries(tables, chunk_start);
    for (; end > chunk_start; end -= kStateCount) {
      for (StreamEncoder& encoder : encoders) encoder.EncodeGroup(end - kStateCount);
    }
  }
  for (StreamEncoder& encoder : encoders) encoder.AppendStream(output);
}

void DecodeStreams(std::span<const ByteSpan> streams, size_t stream_size,
                   std::span<const uint8_t> contexts, std::span<int16_t> values) {
  std::vector<StreamDecoder> decoders;
  for (size_t i = 0; i < streams.size(); ++i) {
    decoders.emplace_back(streams[i], SliceStream(contexts, i, stream_size),
                          SliceStream(values, i, stream_size));
  }
  const EntropyTables& tables = GetEntropyTables();
  for (size_t start = 0; start < stream_size; start += kStateCount) {
    for (StreamDecoder& decoder : decoders) decoder.DecodeGroup(tables, start);
  }
  for (StreamDecoder& decoder : decoders) decoder.Finish();
}

}  // namespace farpipe::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace farpipe {

void EncodeIntegers(std::span<const int16_t> values, std::span<const uint8_t> contexts,
                    Bytes& output, size_t max_stream_size) {
  FARPIPE_CHECK(values.size() == contexts.size() && max_stream_size > 0);
  FARPIPE_DISPATCH(EncodeStreams)
  (values, contexts, std::min(max_stream_size, values.size()), output);
}

ByteSpan ReadStream(ByteReader& reader) {
  return reader.ReadBytes(kStateCount * sizeof(int32_t) +
                          reader.ReadValue<uint32_t>() * sizeof(uint16_t));
}

void DecodeIntegers(std::span<const ByteSpan> streams, std::span<const uint8_t> contexts,
                    std::span<int16_t> values, size_t max_stream_size) {
  FARPIPE_CHECK(values.size() == contexts.size() && max_stream_size > 0);
  FARPIPE_CHECK(streams.size() == (values.empty() ? 0 : (values.size() - 1) / max_stream_size) + 1);
  FARPIPE_DISPATCH(DecodeStreams)
  (streams, std::min(max_stream_size, values.size()), contexts, values);
}

}  // namespace farpipe
#endif
