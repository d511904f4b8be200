#include "data/numpy_header.h"

#include <algorithm>
#include <cctype>
#include <regex>
#include <string>

#include "base/error.h"

namespace farpipe {
namespace {

// Returns the header, a Python literal such as {'descr': '<u2', 'fortran_order': False, 'shape':
// (3, 4), }, without spaces and with single quotes. Writers differ in both, and in the keys' order.
std::string ReadDictionary(const DataFile& file, NumpyHeader& header) {
  constexpr int64_t kVersionOffset = 6;
  constexpr int64_t kLengthOffset = 8;
  constexpr uint32_t kMaxHeaderBytes = 1 << 20;
  constexpr size_t kMaxDictionaryBytes = 1024;
  uint8_t version = 0;
  file.ReadBytes(kVersionOffset, std::as_writable_bytes(std::span(&version, 1)));
  if (version < 1 || version > 3) {
    throw Error("{} has NumPy format version {}, expected 1 to 3", file.name(), version);
  }
  const int length_size_bytes = version == 1 ? 2 : 4;
  uint32_t size_bytes = 0;
  file.ReadBytes(kLengthOffset,
                 std::as_writable_bytes(std::span(&size_bytes, 1)).first(length_size_bytes));
  std::string text(std::min(size_bytes, kMaxHeaderBytes), '\0');
  file.ReadBytes(kLengthOffset + length_size_bytes, std::as_writable_bytes(std::span(text)));
  header.data_offset_bytes = kLengthOffset + length_size_bytes + size_bytes;
  std::erase_if(text, [](unsigned char character) { return std::isspace(character); });
  std::ranges::replace(text, '"', '\'');
  return text.size() <= kMaxDictionaryBytes ? text : "";
}

std::string FindValue(const DataFile& file, const std::string& dictionary, const char* key,
                      const char* value_pattern) {
  std::smatch match;
  if (!std::regex_search(dictionary, match,
                         std::regex(fmt::format("[{{,]'{}':{}[,}}]", key, value_pattern)))) {
    throw Error("{} has a NumPy header that does not describe an array of integers", file.name());
  }
  return match[1];
}

void ParseType(const DataFile& file, const std::string& type, NumpyHeader& header) {
  static const std::regex kTypePattern("([<>|=]?)(?:([iu])([1248])|(u?)int(8|16|32|64))");
  std::smatch parts;
  if (!std::regex_match(type, parts, kTypePattern)) {
    throw Error("{} has NumPy type '{}', expected integers of 8 to 64 bits", file.name(), type);
  }
  header.is_big_endian = parts[1] == ">";
  header.is_signed = parts[2] != "u" && parts[4] != "u";
  header.element_size_bytes = parts[3].matched ? std::stoi(parts[3]) : std::stoi(parts[5]) / 8;
}

}  // namespace

NumpyHeader ReadNumpyHeader(const DataFile& file) {
  NumpyHeader header;
  const std::string dictionary = ReadDictionary(file, header);
  ParseType(file, FindValue(file, dictionary, "descr", "'([^']*)'"), header);
  header.is_column_major = FindValue(file, dictionary, "fortran_order", "(True|False)") == "True";
  // Python 2 appends L to an integer.
  const std::string shape = FindValue(file, dictionary, "shape", R"(\(([0-9,L]*)\))");
  static const std::regex kDimensionPattern("[0-9]+");
  for (std::sregex_iterator match(shape.begin(), shape.end(), kDimensionPattern);
       match != std::sregex_iterator(); ++match) {
    constexpr int kMaxDigitCount = 15;
    if (match->length() > kMaxDigitCount ||
        __builtin_mul_overflow(header.element_count,
                               header.shape.emplace_back(std::stoll(match->str())),
                               &header.element_count)) {
      throw Error("{} is malformed: its NumPy shape is ({})", file.name(), shape);
    }
  }
  return header;
}

}  // namespace farpipe
