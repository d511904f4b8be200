#include "data/remote_file.h"

#include <algorithm>
#include <cstring>
#include <set>

namespace farpipe {
namespace {

// The units of ReadMode::kCached. The first has all that OpenShard inspects.
constexpr int64_t kTokenChunkBytes = 64 << 10;
// The other files are read entirely, so their chunks amortize a request's latency.
constexpr int64_t kLargeChunkBytes = 2 << 20;
constexpr int64_t kReadAheadChunkCount = 32;
constexpr size_t kPrefetchedHeaderCount = 32;

int64_t ChooseChunkSize(const std::filesystem::path& path) {
  const std::filesystem::path extension = path.extension();
  const bool is_read_entirely = extension == ".safetensors" || extension == ".idx" ||
                                extension == ".json" || extension == ".model";
  return is_read_entirely ? kLargeChunkBytes : kTokenChunkBytes;
}

class RemoteFile final : public DataFile, public std::enable_shared_from_this<RemoteFile> {
 public:
  RemoteFile(std::string url, ObjectInfo object)
      : url_(std::move(url)), bucket_(ParseS3Url(url_, url_).bucket), object_(std::move(object)) {}

  const std::string& name() const override { return url_; }
  int64_t size_bytes() const override { return object_.size_bytes; }
  std::string GetFileId() const override { return url_; }

  // They are the same on every machine, and for a copy in another bucket that keeps the ETag.
  std::vector<int64_t> ListVersionValues() const override {
    const Digest digest =
        ComputeDigest(AsBytes(url_.substr(url_.rfind('/')) + "/" + object_.version));
    return {static_cast<int64_t>(digest.high), static_cast<int64_t>(digest.low), size_bytes()};
  }

  void ReadRange(int64_t offset, std::span<std::byte> output, ReadMode mode) const override {
    if (output.empty()) return;
    if (offset + std::ssize(output) > size_bytes()) {
      throw Error("{} is truncated: expected at least {} bytes", url_, offset + std::ssize(output));
    }
    const std::span bytes(reinterpret_cast<uint8_t*>(output.data()), output.size());
    switch (mode) {
      case ReadMode::kCached:
        return ReadChunks(offset, bytes);
      case ReadMode::kConfirmed:
        return ReadConfirmedRange(offset, bytes);
      case ReadMode::kUnverified:
        return SendRemoteRequests(
            bucket_, [&](S3Store& store) { store.ReadObject(object_.key, offset, bytes); });
    }
  }

  void PrefetchContent() const override { PrefetchChunks(0, CountChunks()); }

  void PrefetchChunks(int64_t first_index, int64_t end_index) const {
    for (int64_t index = first_index; index < std::min(end_index, CountChunks()); ++index) {
      GetRemoteCache().PrefetchValue(
          GetChunkKey(index), std::min(chunk_size_bytes_, size_bytes()), /*is_urgent=*/false,
          [file = shared_from_this(), index] { return file->DownloadChunk(index); });
    }
  }

 private:
  int64_t CountChunks() const { return (size_bytes() + chunk_size_bytes_ - 1) / chunk_size_bytes_; }

  Digest GetChunkKey(int64_t index) const {
    return ComputeDigest(AsBytes(fmt::format("{} {} {}", index, object_.version, url_)));
  }

  Bytes DownloadChunk(int64_t index) const {
    const int64_t offset = index * chunk_size_bytes_;
    Bytes chunk(std::min(chunk_size_bytes_, size_bytes() - offset));
    ReadConfirmedRange(offset, chunk);
    return chunk;
  }

  void ReadChunks(int64_t offset, std::span<uint8_t> output) const {
    const int64_t end_index = (offset + std::ssize(output) - 1) / chunk_size_bytes_ + 1;
    for (int64_t index = offset / chunk_size_bytes_; index < end_index; ++index) {
      PrefetchChunks(index + 1, std::min(end_index, index + kReadAheadChunkCount));
      SharedBytes chunk;
      RetryDuringOutage([&] {
        chunk =
            GetRemoteCache().LoadValue(GetChunkKey(index), [&] { return DownloadChunk(index); });
      });
      const ByteSpan rest = chunk.span().subspan(offset - index * chunk_size_bytes_);
      const size_t size_bytes = std::min(rest.size(), output.size());
      std::memcpy(output.data(), rest.data(), size_bytes);
      output = output.subspan(size_bytes);
      offset += static_cast<int64_t>(size_bytes);
    }
  }

  // Without TLS, it reads until two copies are equal. Each copy is split at another offset, so that
  // damage at a fixed position of a response does not repeat.
  void ReadConfirmedRange(int64_t offset, std::span<uint8_t> output) const {
    constexpr size_t kMaxCopyCount = 6;
    SendRemoteRequests(bucket_, [&](S3Store& store) {
      std::set<Digest> digests;
      for (size_t index = 0; index < kMaxCopyCount; ++index) {
        const size_t split = output.size() * index / (kMaxCopyCount + 1);
        if (split > 0) {
          store.ReadObjectVersion(object_.key, object_.version, offset, output.first(split));
        }
        store.ReadObjectVersion(object_.key, object_.version, offset + static_cast<int64_t>(split),
                                output.subspan(split));
        if (store.UsesTls() || !digests.insert(ComputeDigest(output)).second) return;
      }
      throw StoreUnavailableError(
          "cannot read {}: its bytes are damaged in transit, because no two of {} copies are equal",
          url_, kMaxCopyCount);
    });
  }

  const std::string url_;
  const std::string bucket_;
  const ObjectInfo object_;
  const int64_t chunk_size_bytes_ = ChooseChunkSize(url_);
};

std::shared_ptr<const RemoteFile> FindRemoteFile(const std::string& url) {
  std::optional<ObjectInfo> object = FindRemoteObject(url);
  return object ? std::make_shared<const RemoteFile>(url, std::move(*object)) : nullptr;
}

}  // namespace

std::shared_ptr<const DataFile> OpenRemoteFile(const std::string& url) {
  if (auto file = FindRemoteFile(url)) return file;
  throw FileReadError("cannot open {}: it does not exist", url);
}

void PrefetchHeaders(std::span<const std::string> paths, size_t index) {
  const size_t end_index = std::min(paths.size(), index + kPrefetchedHeaderCount + 1);
  for (size_t next = index == 0 ? 1 : index + kPrefetchedHeaderCount; next < end_index; ++next) {
    if (!IsS3Url(paths[next])) continue;
    if (const auto file = FindRemoteFile(paths[next])) file->PrefetchChunks(0, 1);
  }
}

}  // namespace farpipe
