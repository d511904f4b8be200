// The innermost loop of every matrix product. Include after kernels/simd.h.

#if defined(FARPIPE_KERNELS_TILE_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef FARPIPE_KERNELS_TILE_INL_H_
#undef FARPIPE_KERNELS_TILE_INL_H_
#else
#define FARPIPE_KERNELS_TILE_INL_H_
#endif

#include <array>
#include <cstring>
#include <utility>

#include "kernels/panel.h"
#include "kernels/vector-inl.h"

// Loops over a tile must be unrolled for it to stay in registers. With a sanitizer's checks in each
// copy of the body, a file would take minutes to compile.
#ifdef FARPIPE_HAS_SANITIZER
#define FARPIPE_UNROLL
#else
#define FARPIPE_UNROLL _Pragma("GCC unroll 16")
#endif

HWY_BEFORE_NAMESPACE();
namespace farpipe::HWY_NAMESPACE {

// The widest tile, in vectors, of which 6 rows fit in the registers beside their operands.
inline constexpr size_t kTileVectorCount = HWY_TARGET == HWY_AVX2 ? 2 : 4;
inline constexpr size_t kTileWidth = kTileVectorCount * kLaneCount;

inline constexpr size_t kMaxTileRowCount = 6;

// Returns the height and the number of the next tiles. A tile of fewer than 4 rows is bound by
// latency, so the last 7 or 8 rows are split as 4 and the rest.
inline std::pair<size_t, size_t> ChooseTiles(size_t row_count) {
  if (row_count <= kMaxTileRowCount) return {row_count, 1};
  if (row_count <= 8) return {4, row_count / 4};
  return {kMaxTileRowCount, (row_count - 3) / kMaxTileRowCount};
}

template <size_t kRowCount, size_t kVectorCount>
using Tile = std::array<std::array<FloatVector, kVectorCount>, kRowCount>;

// What one multiply-add instruction takes from each word.
enum class WordPart { kFloat, kPair, kOdd, kEven };

template <WordPart kPart>
HWY_INLINE FloatVector ExtractPart(Uint32Vector words) {
  if constexpr (kPart == WordPart::kOdd) words = words & hn::Set(kUint32Tag, 0xffff0000);
  if constexpr (kPart == WordPart::kEven) words = hn::ShiftLeft<16>(words);
  return hn::BitCast(kFloatTag, words);
}

template <WordPart kPart, size_t kRowCount, size_t kVectorCount>
HWY_INLINE void AddOuterProduct(const LeftWords& left, const uint32_t* right,
                                Tile<kRowCount, kVectorCount>& tile) {
  std::array<FloatVector, kVectorCount> columns;
  FARPIPE_UNROLL
  for (size_t v = 0; v < kVectorCount; ++v) {
    columns[v] = ExtractPart<kPart>(hn::LoadU(kUint32Tag, right + v * kLaneCount));
  }
  FARPIPE_UNROLL
  for (size_t row = 0; row < kRowCount; ++row) {
    uint32_t word = 0;
    std::memcpy(&word, left.data + row * left.row_stride_bytes, kWordBytes);
    const FloatVector factor = ExtractPart<kPart>(hn::Set(kUint32Tag, word));
    FARPIPE_UNROLL
    for (size_t v = 0; v < kVectorCount; ++v) {
      if constexpr (kPart == WordPart::kPair) {
        asm("vdpbf16ps %1, %2, %0" : "+v"(tile[row][v].raw) : "v"(columns[v].raw), "v"(factor.raw));
      } else {
        tile[row][v] = hn::MulAdd(factor, columns[v], tile[row][v]);
      }
    }
  }
}

// Adds the product of one word of each left row and one row of the panel at `right`.
template <Precision kPrecision, size_t kRowCount, size_t kVectorCount>
HWY_INLINE void AccumulateWord(const LeftWords& left, const uint32_t* right,
                               Tile<kRowCount, kVectorCount>& tile) {
  if constexpr (kPrecision == Precision::kFp32) {
    AddOuterProduct<WordPart::kFloat>(left, right, tile);
  } else if constexpr (HWY_TARGET == HWY_AVX3_DL) {
    AddOuterProduct<WordPart::kPair>(left, right, tile);
  } else {
    AddOuterProduct<WordPart::kOdd>(left, right, tile);
    // Forces the words to be loaded again: keeping them in registers would spill the tile.
    LeftWords reloaded = left;
    asm("" : "+r"(reloaded.data), "+r"(right));
    AddOuterProduct<WordPart::kEven>(reloaded, right, tile);
  }
}

template <size_t kRowCount, size_t kVectorCount>
HWY_INLINE void ClearTile(Tile<kRowCount, kVectorCount>& tile) {
  FARPIPE_UNROLL
  for (size_t row = 0; row < kRowCount; ++row) {
    FARPIPE_UNROLL
    for (size_t v = 0; v < kVectorCount; ++v) tile[row][v] = hn::Zero(kFloatTag);
  }
}

}  // namespace farpipe::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
