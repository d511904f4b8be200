#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "data/data_file.h"

namespace farpipe {

inline constexpr std::string_view kNumpyMagic = "\x93NUMPY";

// The description of an array of integers in a .npy file.
struct NumpyHeader {
  int64_t data_offset_bytes = 0;
  int64_t element_count = 1;
  int element_size_bytes = 0;
  bool is_signed = false;
  bool is_big_endian = false;
  bool is_column_major = false;
  std::vector<int64_t> shape;
};

// Throws Error if the header is malformed, or describes other elements than integers.
NumpyHeader ReadNumpyHeader(const DataFile& file);

}  // namespace farpipe
