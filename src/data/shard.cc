#include "data/shard.h"

#include <algorithm>
#include <cstring>
#include <string_view>

#include "data/mapped_file.h"

namespace farpipe {
namespace {

struct LlmcVariant {
  int32_t magic;
  int32_t version;
  int token_size_bytes;
};

constexpr std::array<LlmcVariant, 2> kLlmcVariants = {{{20240520, 1, 2}, {20240801, 7, 4}}};

template <typename T>
T ReadField(const SharedBytes& file, size_t offset, const std::string& name) {
  if (file.size() < offset + sizeof(T)) {
    throw Error("{} is truncated: it has {} bytes, expected at least {}", name, file.size(),
                offset + sizeof(T));
  }
  T value;
  std::memcpy(&value, file.span().data() + offset, sizeof(T));
  return value;
}

void CheckFileSize(const std::string& name, size_t size, int64_t expected_size,
                   std::string_view source) {
  if (static_cast<int64_t>(size) == expected_size) return;
  throw Error("{} is {}: it has {} bytes, but {} declares {}", name,
              static_cast<int64_t>(size) < expected_size ? "truncated" : "malformed", size, source,
              expected_size);
}

Shard ParseLlmcShard(const std::string& name, const SharedBytes& file, const LlmcVariant& variant) {
  const auto header = ReadField<LlmcHeader>(file, 0, name);
  if (header[1] != variant.version) {
    throw Error("{} has llm.c format version {}, expected {}", name, header[1], variant.version);
  }
  const int64_t data_size = int64_t{header[2]} * variant.token_size_bytes;
  CheckFileSize(name, file.size(), int64_t{sizeof(header)} + data_size, "its header");
  return {name, file.GetSlice(sizeof(header), data_size), variant.token_size_bytes};
}

// The .bin holds the sequences back to back, so the index is needed only for the token type and
// the expected size.
Shard ParseMegatronShard(const std::string& name, const SharedBytes& file,
                         const std::string& index_name) {
  constexpr std::string_view kMagic("MMIDIDX\0\0", 9);
  constexpr size_t kVersionOffset = 9;
  constexpr size_t kTypeOffset = 17;
  constexpr size_t kSequenceCountOffset = 18;
  constexpr size_t kLengthsOffset = 34;
  constexpr int kInt32Type = 4;
  constexpr int kUint16Type = 8;

  const SharedBytes index = MapFile(index_name);
  if (!AsText(index.span()).starts_with(kMagic)) {
    throw Error("{} is not a Megatron index: it does not start with MMIDIDX", index_name);
  }
  const auto version = ReadField<uint64_t>(index, kVersionOffset, index_name);
  if (version != 1) throw Error("{} has format version {}, expected 1", index_name, version);
  const int type = ReadField<uint8_t>(index, kTypeOffset, index_name);
  if (type != kInt32Type && type != kUint16Type) {
    throw Error("{} has token type code {}, expected {} (int32) or {} (uint16)", index_name, type,
                kInt32Type, kUint16Type);
  }
  const int token_size_bytes = type == kInt32Type ? 4 : 2;
  const auto sequence_count = ReadField<uint64_t>(index, kSequenceCountOffset, index_name);
  int64_t token_count = 0;
  for (uint64_t i = 0; i < sequence_count; ++i) {
    token_count += ReadField<int32_t>(index, kLengthsOffset + i * sizeof(int32_t), index_name);
  }
  CheckFileSize(name, file.size(), token_count * token_size_bytes, index_name);
  return {name, file, token_size_bytes};
}

Shard ParseShard(const std::filesystem::path& path) {
  const std::string name = path.string();
  if (path.extension() == ".idx") {
    throw Error("{} is a Megatron index: the pattern must match only the .bin files", name);
  }
  const SharedBytes file = MapFile(path);
  const auto index_path = std::filesystem::path(path).replace_extension(".idx");
  if (std::filesystem::exists(index_path)) return ParseMegatronShard(name, file, index_path);
  const auto magic = ReadField<int32_t>(file, 0, name);
  for (const LlmcVariant& variant : kLlmcVariants) {
    if (magic == variant.magic) return ParseLlmcShard(name, file, variant);
  }
  if (file.size() % sizeof(uint16_t) != 0) {
    throw Error(
        "{} is truncated: it has no header, and {} bytes is not a whole number of 16-bit "
        "tokens",
        name, file.size());
  }
  return {name, file, sizeof(uint16_t)};
}

}  // namespace

void Shard::ReadTokens(int64_t position, std::span<int32_t> output) const {
  FARPIPE_CHECK(position >= 0 && position + std::ssize(output) <= GetTokenCount());
  const uint8_t* data = tokens.span().data();
  if (token_size_bytes == 2) {
    std::copy_n(reinterpret_cast<const uint16_t*>(data) + position, output.size(), output.begin());
  } else {
    std::copy_n(reinterpret_cast<const int32_t*>(data) + position, output.size(), output.begin());
  }
  if (is_mapped) {
    ReleaseMappedPages(tokens.span(), tokens.span().subspan(position * token_size_bytes,
                                                            output.size() * token_size_bytes));
  }
}

Shard OpenShard(const std::filesystem::path& path) {
  Shard shard = ParseShard(path);
  shard.is_mapped = true;
  return shard;
}

LlmcHeader CreateLlmcHeader(int token_size_bytes, int32_t token_count) {
  const LlmcVariant& variant = kLlmcVariants[token_size_bytes == 2 ? 0 : 1];
  return {variant.magic, variant.version, token_count};
}

}  // namespace farpipe
