#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "data/input_files.h"
#include "data/input_stream.h"

namespace farpipe {

inline constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";

// Reads the lines of an input, after decompression and without a byte order mark. Returned views
// are valid until the next call.
class LineReader {
 public:
  // Adds the bytes that it takes from the file, before decompression, to `input_bytes`.
  LineReader(const InputFile& file, int64_t& input_bytes);

  // The number of the line that ReadLine last returned, from 1.
  int64_t line_number() const { return line_number_; }

  // Returns the next `size` bytes, or fewer at the end, without consuming them.
  std::string_view PeekBytes(size_t size);

  // Returns the next line with its LF, or nothing at the end. A line of more than `max_size_bytes`
  // comes in parts, which divide neither a character nor a CRLF.
  std::string_view ReadLine(size_t max_size_bytes);
  // Whether the last result of ReadLine was cut at `max_size_bytes`.
  bool is_line_incomplete() const { return is_line_incomplete_; }

 private:
  std::unique_ptr<InputStream> input_;
  bool is_exhausted_ = false;
  std::string buffer_;
  size_t position_ = 0;
  int64_t line_number_ = 0;
  bool is_line_incomplete_ = false;
  bool is_at_line_start_ = true;
};

}  // namespace farpipe
