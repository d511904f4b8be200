#include "data/shard.h"

#include <utf8.h>

#include <algorithm>
#include <cstring>
#include <limits>
#include <numeric>
#include <regex>
#include <string_view>
#include <vector>

#include "base/url_check.h"
#include "data/file_signature.h"
#include "data/numpy_header.h"

namespace farpipe {
namespace {

using File = std::shared_ptr<const DataFile>;

struct LlmcVariant {
  int32_t magic;
  int32_t version;
  int token_size_bytes;
  bool has_prompt_flags = false;
};

// The last one is farpipe's own. Readers of the second refuse it by its version.
constexpr std::array<LlmcVariant, 3> kLlmcVariants = {
    {{20240520, 1, 2}, {20240801, 7, 4}, {20240801, 1007, 4, true}}};
// In the part of the header that llm.c leaves unused, this marker precedes a TokenizerIdentity.
constexpr int32_t kTokenizerMarker = 0x50524146;  // "FARP"
constexpr size_t kTokenizerMarkerIndex = 3;

struct StoredIdentity {
  Digest digest;
  int32_t vocab_size = 0;
  int32_t end_id = 0;
  int32_t has_layout = 0;  // Release 0.3.0 left this and the following fields zero.
  int32_t start_id = 0;
  int32_t parses_special_tokens = 0;
  DocumentDelimiters delimiters{0, 0};
  int32_t padding = 0;
};
static_assert(sizeof(StoredIdentity) == 48);

constexpr int64_t kInspectedBytes = 1 << 16;

template <typename T>
T ReadField(const File& file, int64_t offset) {
  T value;
  file->ReadBytes(offset, std::as_writable_bytes(std::span(&value, 1)));
  return value;
}

// Throws Error unless the tokens end where the file does.
Shard CheckFileSize(Shard shard, std::string_view source) {
  const __int128_t expected_size =
      shard.offset_bytes + __int128_t{shard.token_count} * shard.token_size_bytes;
  const int64_t size = shard.file->size_bytes();
  if (size == expected_size) return shard;
  throw Error("{} is {}: it has {} bytes, but {} declares {}", shard.file->name(),
              size < expected_size ? "truncated" : "malformed", size, source, expected_size);
}

// `default_variant` is the first one with the file's magic number.
Shard ParseLlmcShard(const File& file, const LlmcVariant& default_variant) {
  const auto header = ReadField<LlmcHeader>(file, 0);
  const LlmcVariant& chats = kLlmcVariants.back();
  const LlmcVariant& variant =
      header[0] == chats.magic && header[1] == chats.version ? chats : default_variant;
  if (header[1] != variant.version) {
    throw Error("{} has llm.c format version {}, expected {}", file->name(), header[1],
                variant.version);
  }
  Shard shard{file, sizeof(header), header[2], variant.token_size_bytes};
  shard.has_prompt_flags = variant.has_prompt_flags;
  if (header[kTokenizerMarkerIndex] == kTokenizerMarker) {
    const auto stored =
        ReadField<StoredIdentity>(file, (kTokenizerMarkerIndex + 1) * sizeof(int32_t));
    TokenizerIdentity identity{stored.digest, stored.vocab_size, stored.end_id};
    if (stored.has_layout != 0) {
      identity.layout = {stored.start_id, stored.parses_special_tokens != 0, stored.delimiters};
    }
    shard.tokenizer = identity;
  }
  return CheckFileSize(shard, "its header");
}

// The .bin holds the sequences back to back, so the index is needed only for the token type and
// the expected size.
Shard ParseMegatronShard(const File& file, const File& index) {
  constexpr std::string_view kMagic("MMIDIDX\0\0", 9);
  constexpr int64_t kVersionOffset = 9;
  constexpr int64_t kTypeOffset = 17;
  constexpr int64_t kSequenceCountOffset = 18;
  constexpr int64_t kLengthsOffset = 34;
  constexpr int kInt32Type = 4;
  constexpr int kUint16Type = 8;

  if (index->ReadPrefix(kMagic.size()) != kMagic) {
    throw Error("{} is not a Megatron index: it does not start with MMIDIDX", index->name());
  }
  const auto version = ReadField<uint64_t>(index, kVersionOffset);
  if (version != 1) throw Error("{} has format version {}, expected 1", index->name(), version);
  const int type = ReadField<uint8_t>(index, kTypeOffset);
  if (type != kInt32Type && type != kUint16Type) {
    throw Error("{} has token type code {}, expected {} (int32) or {} (uint16)", index->name(),
                type, kInt32Type, kUint16Type);
  }
  const auto sequence_count = ReadField<uint64_t>(index, kSequenceCountOffset);
  int64_t token_count = 0;
  std::vector<int32_t> lengths;
  for (uint64_t first = 0; first < sequence_count; first += lengths.size()) {
    lengths.resize(std::min<uint64_t>(sequence_count - first, 1 << 18));
    index->ReadBytes(static_cast<int64_t>(kLengthsOffset + first * sizeof(int32_t)),
                     std::as_writable_bytes(std::span(lengths)));
    token_count = std::accumulate(lengths.begin(), lengths.end(), token_count);
  }
  return CheckFileSize({file, 0, token_count, type == kInt32Type ? 4 : 2}, index->name());
}

Shard ParseNumpyShard(const File& file) {
  const NumpyHeader header = ReadNumpyHeader(*file);
  Shard shard{.file = file,
              .offset_bytes = header.data_offset_bytes,
              .token_count = header.element_count,
              .token_size_bytes = header.element_size_bytes,
              .is_signed = header.is_signed,
              .is_big_endian = header.is_big_endian};
  if (header.is_column_major && header.shape.size() > 1) shard.column_major_shape = header.shape;
  if (!shard.column_major_shape.empty() && IsS3Url(file->name())) {
    throw Error(
        "{} is in Fortran order, which would take a request for each column; save "
        "numpy.ascontiguousarray of it",
        file->name());
  }
  // numpy.load would ignore further bytes, and with them the tokens of an appended array.
  return CheckFileSize(shard, "its header");
}

// Tokens below 256 contain a zero byte, and most others are not UTF-8.
bool IsText(std::string_view prefix) {
  constexpr ptrdiff_t kMaxCharacterBytes = 4;
  return prefix.size() >= 16 && prefix.find('\0') == std::string_view::npos &&
         prefix.end() - utf8::find_invalid(prefix.begin(), prefix.end()) < kMaxCharacterBytes;
}

// Read as 16-bit tokens, wider ones alternate with their high halves, which are zero or very small.
bool HasWideTokens(std::string_view prefix) {
  std::vector<uint32_t> words(prefix.size() / sizeof(uint32_t));
  if (words.size() < 8) return false;
  std::memcpy(words.data(), prefix.data(), words.size() * sizeof(uint32_t));
  const uint32_t bits = std::accumulate(words.begin(), words.end(), 0U, std::bit_or());
  const uint32_t low_bits = bits & 0xffff;
  const uint32_t high_bits = bits >> 16;
  return high_bits == 0 ? low_bits != 0 : high_bits < 16 && low_bits >= 4096;
}

// A header or padding can hide wide tokens from the prefix, and shift them by half a word. So the
// majority of evenly spaced samples decides, each of which starts after any zeros.
bool HasWideTokensAfterPrefix(const DataFile& file) {
  constexpr int64_t kSampleCount = 8;
  constexpr int64_t kSampleBytes = 4096;
  constexpr int64_t kMinNonzeroBytes = 32;
  const int64_t block_count = (file.size_bytes() + kSampleBytes - 1) / kSampleBytes;
  int vote_balance = 0;
  for (int64_t block = 0; block < block_count; ++block) {
    std::string sample(std::min(kSampleBytes, file.size_bytes() - block * kSampleBytes), '\0');
    file.ReadBytes(block * kSampleBytes, std::as_writable_bytes(std::span(sample)));
    if (std::ssize(sample) - std::ranges::count(sample, '\0') < kMinNonzeroBytes) continue;
    const std::string reversed(sample.rbegin(), sample.rend());  // for big-endian tokens
    const bool is_wide =
        HasWideTokens(sample) || HasWideTokens(sample.substr(2)) || HasWideTokens(reversed);
    vote_balance += is_wide ? 1 : -1;
    block += block_count / kSampleCount;
  }
  return vote_balance > 0;
}

// A chunk starts with its item count, each item's offset and its own size.
bool IsLitDataChunk(const File& file) {
  constexpr int64_t kFieldBytes = sizeof(uint32_t);
  const int64_t header_bytes = (ReadField<uint32_t>(file, 0) + int64_t{2}) * kFieldBytes;
  return header_bytes < file->size_bytes() &&
         ReadField<uint32_t>(file, kFieldBytes) == header_bytes &&
         ReadField<uint32_t>(file, header_bytes - kFieldBytes) == file->size_bytes();
}

Shard ParseHeaderlessShard(const File& file, std::string_view prefix) {
  static const std::regex kOtherExtensionPattern(
      R"(\.(txt|md|csv|tsv|jsonl?|ndjson|parquet|arrow|gz|zstd?|xz|bz2|zip|tar|npz|pth?|pkl|h5|)"
      R"(safetensors|model|mds|tfrecords?))",
      std::regex::icase);
  const std::string extension = std::filesystem::path(file->name()).extension();
  std::string description(RecognizeFormat(prefix).description);
  if (description.empty() && IsText(prefix)) description = "text";
  if (description.empty() && std::regex_match(extension, kOtherExtensionPattern)) {
    description = fmt::format("a {} file", extension);
  }
  if (!description.empty()) {
    throw Error("{} is {}, not a token file; `farpipe prepare` converts text to tokens",
                file->name(), description);
  }
  if (IsLitDataChunk(file)) {
    throw Error(
        "{} is a LitData chunk, which does not state the type of its tokens; convert it with "
        "numpy.save",
        file->name());
  }
  if (HasWideTokens(prefix) || HasWideTokensAfterPrefix(*file)) {
    throw Error(
        "{} has no header, and its tokens are wider than 16 bits; put its Megatron .idx beside "
        "it, or convert it with numpy.save",
        file->name());
  }
  if (file->size_bytes() % 2 != 0) {
    throw Error(
        "{} is truncated: it has no header, and {} bytes is not a whole number of 16-bit tokens",
        file->name(), file->size_bytes());
  }
  return {file, 0, file->size_bytes() / 2, 2};
}

// Reads the tokens from `position` on, in row-major order. Each column of the rows that they touch
// is contiguous in the file.
template <typename Token>
void ReadColumnMajor(const Shard& shard, int64_t position, std::span<Token> tokens) {
  const std::vector<int64_t>& shape = shard.column_major_shape;
  const int64_t row_size = shard.token_count / shape[0];
  std::vector<Token> column;
  for (int64_t first = 0; first < std::min(row_size, std::ssize(tokens)); ++first) {
    int64_t stored_index = 0;
    int64_t remaining_index = position + first;
    for (size_t axis = shape.size(); axis-- > 0;) {
      stored_index = stored_index * shape[axis] + remaining_index % shape[axis];
      remaining_index /= shape[axis];
    }
    column.resize((tokens.size() - first - 1) / row_size + 1);
    shard.file->ReadBytes(shard.offset_bytes + stored_index * shard.token_size_bytes,
                          std::as_writable_bytes(std::span(column)));
    for (size_t row = 0; row < column.size(); ++row) tokens[first + row * row_size] = column[row];
  }
}

template <typename Token>
void ReadAndConvert(const Shard& shard, int64_t position, std::span<int32_t> output,
                    ReadMode mode) {
  using Limits = std::numeric_limits<int32_t>;
  const auto storage = std::make_unique_for_overwrite<Token[]>(output.size());
  const std::span tokens(storage.get(), output.size());
  if (shard.column_major_shape.empty()) {
    shard.file->ReadRange(shard.offset_bytes + position * shard.token_size_bytes,
                          std::as_writable_bytes(tokens), mode);
  } else if (!tokens.empty()) {
    ReadColumnMajor(shard, position, tokens);
  }
  if (shard.is_big_endian) {
    for (Token& token : tokens) std::ranges::reverse(std::as_writable_bytes(std::span(&token, 1)));
  }
  std::ranges::transform(tokens, output.begin(), [](Token token) {
    return static_cast<int32_t>(std::clamp<int64_t>(token, Limits::min(), Limits::max()));
  });
}

}  // namespace

void Shard::ReadTokens(int64_t position, std::span<int32_t> output, ReadMode mode) const {
  FARPIPE_CHECK(position >= 0 && position + std::ssize(output) <= token_count);
  switch (token_size_bytes) {
    case 1:
      return (is_signed ? ReadAndConvert<int8_t> : ReadAndConvert<uint8_t>)(*this, position, output,
                                                                            mode);
    case 2:
      return (is_signed ? ReadAndConvert<int16_t> : ReadAndConvert<uint16_t>)(*this, position,
                                                                              output, mode);
    case 4:
      return ReadAndConvert<int32_t>(*this, position, output, mode);
    default:
      return ReadAndConvert<int64_t>(*this, position, output, mode);
  }
}

Shard OpenShard(const std::filesystem::path& path) {
  if (path.extension() == ".idx") {
    throw Error("{} is a Megatron index: the pattern must match only the .bin files",
                path.string());
  }
  const File file = OpenDataFile(path);
  const std::string prefix = file->ReadPrefix(kInspectedBytes);
  if (prefix.starts_with(kNumpyMagic)) return ParseNumpyShard(file);
  const auto index_path = std::filesystem::path(path).replace_extension(".idx");
  if (DataPathExists(index_path)) {
    return ParseMegatronShard(file, OpenDataFile(index_path));
  }
  const auto magic = ReadField<int32_t>(file, 0);
  for (const LlmcVariant& variant : kLlmcVariants) {
    if (magic == variant.magic) return ParseLlmcShard(file, variant);
  }
  return ParseHeaderlessShard(file, prefix);
}

LlmcHeader CreateLlmcHeader(int token_size_bytes, int32_t token_count,
                            const std::optional<TokenizerIdentity>& tokenizer,
                            bool has_prompt_flags) {
  FARPIPE_CHECK(!has_prompt_flags || token_size_bytes == 4);
  const LlmcVariant& variant =
      has_prompt_flags ? kLlmcVariants.back() : kLlmcVariants[token_size_bytes == 2 ? 0 : 1];
  LlmcHeader header = {variant.magic, variant.version, token_count};
  if (tokenizer) {
    header[kTokenizerMarkerIndex] = kTokenizerMarker;
    StoredIdentity stored{tokenizer->digest, tokenizer->vocab_size, tokenizer->end_of_document_id};
    if (const auto& layout = tokenizer->layout) {
      stored.has_layout = 1;
      stored.start_id = layout->start_id;
      stored.parses_special_tokens = layout->parses_special_tokens ? 1 : 0;
      stored.delimiters = layout->delimiters;
    }
    std::memcpy(&header[kTokenizerMarkerIndex + 1], &stored, sizeof(stored));
  }
  return header;
}

}  // namespace farpipe
