#include "store/checkpoint_writer.h"

#include <algorithm>

#include "stage/shared_buffer.h"
#include "store/files.h"
#include "store/stored_record.h"

namespace farpipe {
namespace {

// Returns a copy of `parts` whose address equals `file_offset` modulo kPageBytes, for direct I/O.
SharedBytes ConcatenateAligned(std::span<const SharedBytes> parts, uint64_t file_offset) {
  size_t size_bytes = 0;
  for (const SharedBytes& part : parts) size_bytes += part.size();
  Buffer<uint8_t> buffer(size_bytes + kPageBytes);
  const size_t start = (file_offset - reinterpret_cast<uintptr_t>(buffer.data())) % kPageBytes;
  uint8_t* end = &buffer[start];
  for (const SharedBytes& part : parts) end = std::copy_n(part.span().data(), part.size(), end);
  return ShareBuffer(std::move(buffer)).GetSlice(start, size_bytes);
}

}  // namespace

std::filesystem::path CheckpointWriter::GetTemporaryPath(const std::filesystem::path& path) const {
  return fmt::format("{}{}", path.string(),
                     origin_ == StateOrigin::kReceived ? kReceivedExtension : kTemporaryExtension);
}

void CheckpointWriter::WriteBlock(FileSystem& file_system,
                                  const std::filesystem::path& temporary_path, ByteSpan block) {
  FARPIPE_CHECK(written_bytes_ + block.size() <= header_.state_size_bytes);
  const bool is_first_block = state_offset_ == 0;
  if (is_first_block) {
    file_system.RemoveFile(temporary_path);
    // Otherwise each retry would fill the remaining space before it fails.
    file_system.CheckFileFits(temporary_path, header_.state_size_bytes);
  }
  const std::unique_ptr<File> file = file_system.OpenFile(temporary_path, OpenMode::kWrite);
  if (is_first_block) {
    const Bytes header = EncodeCheckpointHeader(header_, block.data());
    file->Write(0, header);
    state_offset_ = header.size();
  }
  const uint64_t offset = state_offset_ + written_bytes_;
  if (file->GetSize() != offset) {
    throw Error("{} changed from {} to {} bytes while in use", temporary_path.string(), offset,
                file->GetSize());
  }
  file->Write(offset, block);
  file->Sync();
  written_bytes_ += block.size();
}

bool CheckpointWriter::AppendBlock(FileSystem& file_system, const std::filesystem::path& path,
                                   std::span<const SharedBytes> parts) {
  const SharedBytes block = origin_ == StateOrigin::kResident && parts.size() == 1
                                ? parts.front()
                                : ConcatenateAligned(parts, state_offset_ + written_bytes_);
  try {
    WriteBlock(file_system, GetTemporaryPath(path), block.span());
    digest_.Append(block.span());
    if (written_bytes_ < header_.state_size_bytes) return false;
    if (digest_.GetDigest() != header_.entry.info.digest) {
      throw DamageError("the bytes {} for {} have digest {}",
                        origin_ == StateOrigin::kReceived ? "received" : "in memory", path.string(),
                        digest_.GetDigest().ToHex());
    }
    file_system.RenameFile(GetTemporaryPath(path), path);
  } catch (const Error&) {
    // On a full disk, the partial file would take the space that the commit log needs.
    Discard(file_system, path);
    throw;
  }
  file_system.SyncDirectory(path.parent_path());
  return true;
}

void CheckpointWriter::Discard(FileSystem& file_system, const std::filesystem::path& path) const {
  file_system.RemoveFile(GetTemporaryPath(path));
}

}  // namespace farpipe
