#include "data/line_reader.h"

#include <algorithm>
#include <regex>
#include <utility>

#include "base/error.h"
#include "data/characters.h"

namespace farpipe {
namespace {

constexpr size_t kBlockBytes = 1 << 16;
constexpr size_t kMaxCharacterBytes = 4;

class CountingStream : public InputStream {
 public:
  CountingStream(std::unique_ptr<InputStream> input, int64_t& byte_count)
      : input_(std::move(input)), byte_count_(byte_count) {}

  size_t ReadBytes(std::span<char> output) override {
    const size_t size = input_->ReadBytes(output);
    byte_count_ += static_cast<int64_t>(size);
    return size;
  }

 private:
  std::unique_ptr<InputStream> input_;
  int64_t& byte_count_;
};

// The amount of text that such a file has lost is unknown, so it cannot count as a bad line.
void CheckContentMatchesName(const std::string& name, std::string_view prefix) {
  static const std::regex kBinaryExtensionPattern(
      R"(\.(gz|gzip|zstd?|xz|lzma|bz2|lz4|zip|7z|parquet|parq|pq))", std::regex::icase);
  const std::string extension = std::filesystem::path(name).extension();
  const RecognizedFormat format = RecognizeFormat(prefix);
  const bool is_binary_format =
      format.signature != FileSignature::kNone && format.signature != FileSignature::kLfsPointer;
  if (is_binary_format || !std::regex_match(extension, kBinaryExtensionPattern)) return;
  std::string_view description = format.description;
  if (description.empty()) description = prefix.empty() ? "empty" : "damaged or misnamed";
  throw Error("{} does not start like a {} file: it is {}", name, extension, description);
}

}  // namespace

LineReader::LineReader(const InputFile& file, int64_t& input_bytes)
    : input_(std::make_unique<CountingStream>(OpenInputStream(file.path, file.name), input_bytes)) {
  CheckContentMatchesName(file.name, PeekBytes(kBlockBytes));
  const FileSignature signature = RecognizeFormat(PeekBytes(kBlockBytes)).signature;
  if (signature == FileSignature::kGzip || signature == FileSignature::kZstd) {
    input_ =
        CreateDecompressor(signature, std::exchange(buffer_, {}), std::move(input_), file.name);
    is_exhausted_ = false;
  }
  if (PeekBytes(kByteOrderMark.size()) == kByteOrderMark) position_ += kByteOrderMark.size();
}

std::string_view LineReader::PeekBytes(size_t size) {
  while (buffer_.size() - position_ < size && !is_exhausted_) {
    buffer_.erase(0, std::exchange(position_, 0));
    const size_t old_size = buffer_.size();
    buffer_.resize(old_size + kBlockBytes);
    buffer_.resize(old_size + input_->ReadBytes(std::span{buffer_}.subspan(old_size)));
    is_exhausted_ = buffer_.size() == old_size;
  }
  return std::string_view{buffer_}.substr(position_, size);
}

std::string_view LineReader::ReadLine(size_t max_size_bytes) {
  std::string_view text;
  size_t end = std::string_view::npos;
  for (size_t searched_size = 0; end == std::string_view::npos; searched_size = text.size()) {
    PeekBytes(searched_size + 1);
    text = std::string_view{buffer_}.substr(position_, max_size_bytes + 1);
    if (text.size() == searched_size) break;
    end = text.find('\n', searched_size);
  }
  size_t size = end == std::string_view::npos ? text.size() : end + 1;
  is_line_incomplete_ = end == std::string_view::npos && size > max_size_bytes;
  if (is_line_incomplete_) {
    size = max_size_bytes;
    while (IsUtf8ContinuationByte(text[size]) && max_size_bytes - size < kMaxCharacterBytes) --size;
  }
  position_ += size;
  if (std::exchange(is_at_line_start_, end != std::string_view::npos)) ++line_number_;
  return text.substr(0, size);
}

}  // namespace farpipe
