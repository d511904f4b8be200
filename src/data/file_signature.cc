#include "data/file_signature.h"

#include <array>
#include <utility>

namespace farpipe {

RecognizedFormat RecognizeFormat(std::string_view prefix) {
  using std::string_view_literals::operator""sv;
  using enum FileSignature;
  constexpr auto kFormats = std::to_array<std::pair<std::string_view, RecognizedFormat>>({
      {"\x1f\x8b\x08", {kGzip, "a gzip file"}},
      {"\x28\xb5\x2f\xfd", {kZstd, "a zstd file"}},
      {"\x50\x2a\x4d\x18", {kZstd, "a zstd file"}},  // pzstd starts with a skippable frame.
      {"PAR1\x15", {kParquet, "a Parquet file"}},
      {"PK\x03\x04", {kOther, "a zip archive, such as .npz or .pt"}},
      {"\xfd\x37zXZ", {kOther, "an xz file"}},
      {"7z\xbc\xaf\x27\x1c", {kOther, "a 7z archive"}},
      {"\x04\x22\x4d\x18", {kOther, "an LZ4 file"}},
      {"ARROW1\0"sv, {kOther, "an Arrow file"}},
      {"\x89HDF", {kOther, "an HDF5 file"}},
      {"\x80\x04\x95", {kOther, "a Python pickle"}},
      {"\x80\x05\x95", {kOther, "a Python pickle"}},
      {"version https://git-lfs.",
       {kLfsPointer, "a Git LFS pointer in place of the file's content"}},
      {"LITPKDS", {kOther, "a LitGPT packed file"}},
      {"MMIDIDX\0"sv, {kOther, "a Megatron index"}},
  });
  for (const auto& [magic, format] : kFormats) {
    if (prefix.starts_with(magic)) return format;
  }
  // The fourth byte is the compression level.
  if (prefix.starts_with("BZh") && prefix.size() > 4 && prefix.substr(4).starts_with("1AY&SY")) {
    return {kOther, "a bzip2 file"};
  }
  return {};
}

}  // namespace farpipe
