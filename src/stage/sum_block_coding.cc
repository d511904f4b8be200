#include "stage/sum_block_coding.h"

#include <zstd.h>

#include <algorithm>
#include <cstring>
#include <memory>

#include "codec/errors.h"
#include "kernels/matrix.h"
#include "stage/sum_kernels.h"

namespace farpipe {
namespace {

// Values are packed in groups of 8, through 64-bit loads and stores that may pass the data's end.
constexpr size_t kGroupSize = 8;
constexpr int kZstdLevel = 1;

struct BlockHeader {
  uint32_t high_size_bytes = 0;
  uint32_t stored_high_size_bytes = 0;  // Smaller than high_size_bytes if zstd was applied.
};

constexpr uint64_t RepeatMask(int bit_count, uint64_t pattern) {
  return ((uint64_t{1} << bit_count) - 1) * pattern;
}

// Packs the low `bits` bits of each byte, by merging neighbouring fields three times.
void PackBits(const uint8_t* bytes, size_t group_count, int bits, uint8_t* packed) {
  const uint64_t mask_8 = RepeatMask(bits, 0x0101010101010101);
  for (size_t group = 0; group < group_count; ++group) {
    uint64_t word = 0;
    std::memcpy(&word, bytes + group * kGroupSize, sizeof(word));
    word &= mask_8;
    word = (word & 0x00ff00ff00ff00ff) | ((word & 0xff00ff00ff00ff00) >> (8 - bits));
    word = (word & 0x0000ffff0000ffff) | ((word & 0xffff0000ffff0000) >> (16 - 2 * bits));
    word = (word & 0x00000000ffffffff) | ((word & 0xffffffff00000000) >> (32 - 4 * bits));
    std::memcpy(packed + group * bits, &word, sizeof(word));
  }
}

void UnpackBits(const uint8_t* packed, size_t group_count, int bits, uint8_t* bytes) {
  const uint64_t mask_32 = RepeatMask(4 * bits, 1);
  const uint64_t mask_16 = RepeatMask(2 * bits, 0x0000000100000001);
  const uint64_t mask_8 = RepeatMask(bits, 0x0001000100010001);
  for (size_t group = 0; group < group_count; ++group) {
    uint64_t word = 0;
    std::memcpy(&word, packed + group * bits, sizeof(word));
    word = (word & mask_32) | ((word >> (4 * bits) & mask_32) << 32);
    word = (word & mask_16) | ((word >> (2 * bits) & mask_16) << 16);
    word = (word & mask_8) | ((word >> bits & mask_8) << 8);
    std::memcpy(bytes + group * kGroupSize, &word, sizeof(word));
  }
}

// Returns the next `size` bytes of `stream` and advances it.
template <typename Byte>
Byte* TakeBytes(std::span<Byte>& stream, size_t size) {
  if (size > stream.size()) throw RefusalError("a gradient sum's block is truncated");
  Byte* bytes = stream.data();
  stream = stream.subspan(size);
  return bytes;
}

// Calls visit(shift, bits) for each plane of up to 8 bits below the top byte of `range`, and
// returns the shift of the top byte.
template <typename Visitor>
int VisitLowPlanes(BitRange range, const Visitor& visit) {
  const int top_shift = range.shift + std::max(0, range.width - 8);
  for (int shift = range.shift; shift < top_shift; shift += 8) {
    visit(shift, std::min(8, top_shift - shift));
  }
  return top_shift;
}

// Appends `high` to `output`, coded by zstd if that is requested and shorter.
void AppendHighStream(ByteSpan high, bool compact, Bytes& output) {
  const size_t offset = output.size();
  if (compact) {
    static thread_local const std::unique_ptr<ZSTD_CCtx, size_t (*)(ZSTD_CCtx*)> context(
        ZSTD_createCCtx(), ZSTD_freeCCtx);
    output.resize(offset + high.size());
    const size_t size = ZSTD_compressCCtx(context.get(), &output[offset], high.size() - 1,
                                          high.data(), high.size(), kZstdLevel);
    if (ZSTD_isError(size) == 0) return output.resize(offset + size);
    output.resize(offset);
  }
  output.insert(output.end(), high.begin(), high.end());
}

void DecompressHighStream(ByteSpan stored, std::span<uint8_t> high) {
  static thread_local const std::unique_ptr<ZSTD_DCtx, size_t (*)(ZSTD_DCtx*)> context(
      ZSTD_createDCtx(), ZSTD_freeDCtx);
  if (ZSTD_decompressDCtx(context.get(), high.data(), high.size(), stored.data(), stored.size()) !=
      high.size()) {
    throw RefusalError("a gradient sum's block has a malformed zstd frame");
  }
}

size_t GetBlockRowCount(const SumLayout& layout, size_t block) {
  return layout.GetFirstRow(block + 1) - layout.GetFirstRow(block);
}

size_t GetMaxHighSizeBytes(const SumLayout& layout, size_t block) {
  return 2 * GetBlockRowCount(layout, block) + layout.GetBlockSize(block);
}

}  // namespace

Bytes EncodeSumBlock(const SumLayout& layout, size_t block, std::span<const int64_t> values,
                     bool compact) {
  if (values.empty()) return {};
  const size_t row_count = GetBlockRowCount(layout, block);
  Buffer<uint8_t> high(GetMaxHighSizeBytes(layout, block));
  Buffer<uint8_t> low(sizeof(int64_t) * (values.size() + kGroupSize * row_count));
  Buffer<uint8_t> plane(values.size() + kGroupSize);
  std::span<uint8_t> high_rest = high.span();
  std::span<uint8_t> low_rest = low.span();
  uint8_t* ranges = TakeBytes(high_rest, 2 * row_count);

  for (size_t row = layout.GetFirstRow(block); row < layout.GetFirstRow(block + 1); ++row) {
    const auto sums = values.subspan(layout.GetRowOffset(row) - layout.GetBlockOffset(block),
                                     layout.GetRowSize(row));
    const BitRange range = FindBitRange(sums);
    *ranges++ = static_cast<uint8_t>(range.shift);
    *ranges++ = static_cast<uint8_t>(range.width);
    if (range.width == 0) continue;
    const size_t group_count = DivideRoundingUp(sums.size(), kGroupSize);
    std::fill_n(&plane[sums.size()], kGroupSize, 0);
    const int top_shift = VisitLowPlanes(range, [&](int shift, int bits) {
      ExtractBytes(sums, shift, plane.data());
      PackBits(plane.data(), group_count, bits, TakeBytes(low_rest, group_count * bits));
    });
    ExtractBytes(sums, top_shift, TakeBytes(high_rest, sums.size()));
  }
  const ByteSpan high_bytes(high.data(), high_rest.data());
  if (high_bytes.size() == 2 * row_count) return {};

  Bytes output(sizeof(BlockHeader));
  output.reserve(sizeof(BlockHeader) + high_bytes.size() + (low_rest.data() - low.data()) +
                 kGroupSize);
  AppendHighStream(high_bytes, compact, output);
  const BlockHeader header{static_cast<uint32_t>(high_bytes.size()),
                           static_cast<uint32_t>(output.size() - sizeof(BlockHeader))};
  std::memcpy(output.data(), &header, sizeof(header));
  output.insert(output.end(), low.data(), low_rest.data());
  output.resize(output.size() + kGroupSize);
  return output;
}

void AddSumBlock(const SumLayout& layout, size_t block, ByteSpan bytes, std::span<int64_t> values) {
  if (bytes.empty()) return;
  BlockHeader header;
  std::memcpy(&header, TakeBytes(bytes, sizeof(header)), sizeof(header));
  ByteSpan high(TakeBytes(bytes, header.stored_high_size_bytes), header.stored_high_size_bytes);
  if (header.high_size_bytes > GetMaxHighSizeBytes(layout, block) || bytes.size() < kGroupSize) {
    throw RefusalError("a gradient sum's block has impossible sizes");
  }
  ByteSpan low = bytes.first(bytes.size() - kGroupSize);
  Buffer<uint8_t> decompressed;
  if (header.stored_high_size_bytes != header.high_size_bytes) {
    decompressed = Buffer<uint8_t>(header.high_size_bytes);
    DecompressHighStream(high, decompressed.span());
    high = decompressed.span();
  }
  Buffer<uint8_t> plane(values.size() + kGroupSize);
  const uint8_t* ranges = TakeBytes(high, 2 * GetBlockRowCount(layout, block));

  for (size_t row = layout.GetFirstRow(block); row < layout.GetFirstRow(block + 1); ++row) {
    const auto sums = values.subspan(layout.GetRowOffset(row) - layout.GetBlockOffset(block),
                                     layout.GetRowSize(row));
    const BitRange range{ranges[0], ranges[1]};
    ranges += 2;
    if (range.width == 0) continue;
    if (range.shift + range.width > 64) throw RefusalError("a gradient sum's row exceeds 64 bits");
    const size_t group_count = DivideRoundingUp(sums.size(), kGroupSize);
    const int top_shift = VisitLowPlanes(range, [&](int shift, int bits) {
      UnpackBits(TakeBytes(low, group_count * bits), group_count, bits, plane.data());
      AddBytes(plane.data(), /*is_signed=*/false, shift, sums);
    });
    AddBytes(TakeBytes(high, sums.size()), /*is_signed=*/true, top_shift, sums);
  }
}

}  // namespace farpipe
