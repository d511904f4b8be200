#include "data/input_stream.h"

#include <unistd.h>
#include <zlib.h>
#include <zstd.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <optional>

#include "base/error.h"
#include "data/read_only_file.h"

namespace farpipe {
namespace {

class FileStream : public InputStream {
 public:
  FileStream(const std::filesystem::path& path, std::string name) : name_(std::move(name)) {
    if (path != "-") file_.emplace(path);
  }

  size_t ReadBytes(std::span<char> output) override {
    while (true) {
      const ssize_t size =
          read(file_ ? file_->descriptor() : STDIN_FILENO, output.data(), output.size());
      if (size >= 0) return size;
      if (errno != EINTR) throw Error("cannot read {}: {}", name_, std::strerror(errno));
    }
  }

 private:
  std::string name_;
  std::optional<ReadOnlyFile> file_;
};

struct DecodingResult {
  size_t input_size = 0;
  size_t output_size = 0;
  bool ends_member = false;
  const char* error = nullptr;
};

class GzipDecoder {
 public:
  GzipDecoder() {
    constexpr int kGzipWindowBits = 16 + MAX_WBITS;
    if (inflateInit2(&stream_, kGzipWindowBits) != Z_OK) throw std::bad_alloc();
  }
  GzipDecoder(const GzipDecoder&) = delete;
  GzipDecoder& operator=(const GzipDecoder&) = delete;
  ~GzipDecoder() { inflateEnd(&stream_); }

  DecodingResult DecodeBytes(std::span<char> input, std::span<char> output) {
    // Tapes and block devices pad a member with zeros, which gzip and Python ignore.
    if (stream_.total_in == 0 && !input.empty() && input[0] == '\0') {
      const std::string_view bytes(input.data(), input.size());
      return {.input_size = std::min(bytes.find_first_not_of('\0'), bytes.size()),
              .ends_member = true};
    }
    stream_.next_in = reinterpret_cast<Bytef*>(input.data());
    stream_.avail_in = input.size();
    stream_.next_out = reinterpret_cast<Bytef*>(output.data());
    stream_.avail_out = output.size();
    const int status = inflate(&stream_, Z_NO_FLUSH);
    DecodingResult result{input.size() - stream_.avail_in, output.size() - stream_.avail_out,
                          status == Z_STREAM_END};
    if (status == Z_STREAM_END) {
      inflateReset(&stream_);
    } else if (status != Z_OK && status != Z_BUF_ERROR) {
      result.error = stream_.msg != nullptr ? stream_.msg : zError(status);
    }
    return result;
  }

 private:
  z_stream stream_{};
};

class ZstdDecoder {
 public:
  ZstdDecoder() {
    constexpr int kMaxWindowBits = 31;  // zstd --long=31
    if (!context_) throw std::bad_alloc();
    ZSTD_DCtx_setParameter(context_.get(), ZSTD_d_windowLogMax, kMaxWindowBits);
  }

  DecodingResult DecodeBytes(std::span<char> input, std::span<char> output) {
    ZSTD_inBuffer source{input.data(), input.size(), 0};
    ZSTD_outBuffer target{output.data(), output.size(), 0};
    const size_t status = ZSTD_decompressStream(context_.get(), &target, &source);
    return {source.pos, target.pos, status == 0,
            ZSTD_isError(status) != 0 ? ZSTD_getErrorName(status) : nullptr};
  }

 private:
  std::unique_ptr<ZSTD_DCtx, size_t (*)(ZSTD_DCtx*)> context_{ZSTD_createDCtx(), ZSTD_freeDCtx};
};

template <typename Decoder>
class Decompressor : public InputStream {
 public:
  Decompressor(std::string prefix, std::unique_ptr<InputStream> input, std::string name)
      : input_(std::move(input)), name_(std::move(name)), buffer_(std::move(prefix)) {}

  size_t ReadBytes(std::span<char> output) override {
    constexpr size_t kBufferBytes = 1 << 17;
    while (true) {
      if (position_ == buffer_.size()) {
        buffer_.resize(kBufferBytes);
        buffer_.resize(input_->ReadBytes(buffer_));
        position_ = 0;
        if (buffer_.empty() && is_between_members_) return 0;
      }
      const DecodingResult result =
          decoder_.DecodeBytes(std::span{buffer_}.subspan(position_), output);
      if (result.error != nullptr) throw Error("cannot decompress {}: {}", name_, result.error);
      position_ += result.input_size;
      is_between_members_ = result.ends_member;
      if (result.output_size > 0) return result.output_size;
      if (buffer_.empty() && !is_between_members_) {
        throw Error("cannot decompress {}: the file is truncated", name_);
      }
    }
  }

 private:
  std::unique_ptr<InputStream> input_;
  std::string name_;
  Decoder decoder_;
  std::string buffer_;
  size_t position_ = 0;
  bool is_between_members_ = false;
};

}  // namespace

std::unique_ptr<InputStream> OpenInputStream(const std::filesystem::path& path, std::string name) {
  return std::make_unique<FileStream>(path, std::move(name));
}

std::unique_ptr<InputStream> CreateDecompressor(FileSignature signature, std::string prefix,
                                                std::unique_ptr<InputStream> input,
                                                std::string name) {
  if (signature == FileSignature::kGzip) {
    return std::make_unique<Decompressor<GzipDecoder>>(std::move(prefix), std::move(input),
                                                       std::move(name));
  }
  return std::make_unique<Decompressor<ZstdDecoder>>(std::move(prefix), std::move(input),
                                                     std::move(name));
}

}  // namespace farpipe
