#include "stage/matrix_direction.h"

#include <algorithm>
#include <atomic>
#include <bit>
#include <cstring>

#include "optimizer/tensor_update.h"
#include "stage/shared_buffer.h"

namespace farpipe {
namespace {

// The high halves of all values follow, and then their low halves unless all of those are zero.
struct DirectionHeader {
  Digest checksum;  // Of every byte after this field.
  Digest input_digest;
};
using Half = uint16_t;
constexpr int kHalfBits = 16;

// No value exceeds the largest singular value, which is about 1.
constexpr float kMaxMagnitude = 4;

DirectionHeader ReadHeader(ByteSpan direction) {
  DirectionHeader header;
  std::memcpy(&header, direction.data(), sizeof(header));
  return header;
}

// A received object may be unaligned.
Half ReadHalf(const uint8_t* halves, size_t index) {
  Half half = 0;
  std::memcpy(&half, halves + index * sizeof(Half), sizeof(Half));
  return half;
}

size_t GetEncodedSize(size_t value_count, bool has_low_halves) {
  return sizeof(DirectionHeader) + value_count * sizeof(Half) * (has_low_halves ? 2 : 1);
}

void WriteHalves(std::span<const float> values, int shift, Half* halves, ThreadPool& pool) {
  pool.ParallelForRanges(values.size(), kElementRangeSize, [&](size_t begin, size_t end) {
    std::transform(values.begin() + begin, values.begin() + end, halves + begin,
                   [shift](float value) {
                     return static_cast<Half>(std::bit_cast<uint32_t>(value) >> shift);
                   });
  });
}

SharedBytes EncodeDirection(std::span<const float> values, Digest input_digest, ThreadPool& pool) {
  std::atomic<uint32_t> used_bits = 0;
  pool.ParallelForRanges(values.size(), kElementRangeSize, [&](size_t begin, size_t end) {
    uint32_t bits = 0;
    for (const float value : values.subspan(begin, end - begin))
      bits |= std::bit_cast<uint32_t>(value);
    used_bits |= bits;
  });
  const bool has_low_halves = static_cast<Half>(used_bits) != 0;
  Buffer<uint8_t> output(GetEncodedSize(values.size(), has_low_halves));
  auto* const halves = reinterpret_cast<Half*>(output.data() + sizeof(DirectionHeader));
  WriteHalves(values, kHalfBits, halves, pool);
  if (has_low_halves) WriteHalves(values, 0, halves + values.size(), pool);
  DirectionHeader header{.input_digest = input_digest};
  std::memcpy(output.data(), &header, sizeof(header));
  header.checksum = ComputeDigest(output.span().subspan(sizeof(Digest)));
  std::memcpy(output.data(), &header, sizeof(header));
  return ShareBuffer(std::move(output));
}

}  // namespace

SharedBytes ComputeDirection(const OptimizerSettings& settings, const MatrixInput& input,
                             ThreadPool& pool) {
  Matrix<float> direction(input.values.row_count, input.values.column_count);
  pool.ParallelForRanges(direction.span().size(), kElementRangeSize, [&](size_t begin, size_t end) {
    std::copy(input.values.data + begin, input.values.data + end, &direction.span()[begin]);
  });
  OrthogonalizeDirection(settings, direction.view(), pool);
  return EncodeDirection(direction.span(), input.digest, pool);
}

bool IsPlausibleDirection(ByteSpan direction, const MatrixInput& input) {
  const size_t value_count = input.values.row_count * input.values.column_count;
  if (direction.size() != GetEncodedSize(value_count, false) &&
      direction.size() != GetEncodedSize(value_count, true)) {
    return false;
  }
  const DirectionHeader header = ReadHeader(direction);
  if (header.input_digest != input.digest ||
      header.checksum != ComputeDigest(direction.subspan(sizeof(Digest)))) {
    return false;
  }
  // Without their signs, the encodings sort by magnitude, and NaN comes last.
  const uint8_t* const halves = direction.data() + sizeof(header);
  Half max_half = 0;
  for (size_t index = 0; index < value_count; ++index) {
    max_half = std::max<Half>(max_half, ReadHalf(halves, index) & 0x7fff);
  }
  return max_half < std::bit_cast<uint32_t>(kMaxMagnitude) >> kHalfBits;
}

Digest GetDirectionDigest(ByteSpan direction) { return ReadHeader(direction).checksum; }

void DecodeDirection(ByteSpan direction, std::span<float> values, ThreadPool& pool) {
  const bool has_low_halves = direction.size() == GetEncodedSize(values.size(), true);
  pool.ParallelForRanges(values.size(), kElementRangeSize, [=](size_t begin, size_t end) {
    const uint8_t* __restrict const halves = direction.data() + sizeof(DirectionHeader);
    float* __restrict const output = values.data();
    const size_t value_count = values.size();
    const bool reads_low_halves = has_low_halves;
    for (size_t index = begin; index < end; ++index) {
      const uint32_t low_half = reads_low_halves ? ReadHalf(halves, value_count + index) : 0;
      output[index] =
          std::bit_cast<float>(uint32_t{ReadHalf(halves, index)} << kHalfBits | low_half);
    }
  });
}

}  // namespace farpipe
