#include "store/checkpoint_file.h"

#include <new>

#include "base/serialize.h"
#include "store/files.h"
#include "store/stored_record.h"

namespace farpipe {
namespace {

constexpr size_t kMaxHeaderBytes = size_t{64} << 10;

// The state is the last `state_size_bytes` of the file.
struct CheckpointHeader {
  CheckpointEntry entry;
  uint64_t state_size_bytes = 0;
  FARPIPE_FIELDS(entry, state_size_bytes)
};

CheckpointHeader ReadHeader(File& file, const std::filesystem::path& path) {
  const Bytes prefix = ReadFilePrefix(file, kMaxHeaderBytes);
  ByteSpan input = prefix;
  auto header =
      ConsumeStoredValue<CheckpointHeader>(StoredRecordKind::kCheckpoint, input, path.native());
  const uint64_t available_bytes = file.GetSize() - (prefix.size() - input.size());
  if (available_bytes < header.state_size_bytes) {
    throw DamageError("{} is truncated: expected a state of {} bytes, found {}", path.string(),
                      header.state_size_bytes, available_bytes);
  }
  const std::string expected_name = GetCheckpointFileName(header.entry.info);
  if (path.filename() != expected_name) {
    throw DamageError("{} has the header of {}", path.string(), expected_name);
  }
  return header;
}

// The memory is not initialized, which saves one pass over a state.
std::shared_ptr<uint8_t> AllocatePages(size_t size_bytes) {
  constexpr std::align_val_t kAlignment{kPageBytes};
  return {static_cast<uint8_t*>(::operator new(size_bytes, kAlignment)),
          [](uint8_t* data) { ::operator delete(data, kAlignment); }};
}

}  // namespace

std::string GetCheckpointFileName(const StateInfo& info) {
  return fmt::format("step{:09}-stage{}-{}{}", info.step, info.stage, info.digest.ToHex(),
                     kCheckpointExtension);
}

void WriteCheckpointFile(File& file, const CheckpointEntry& entry, ByteSpan state_bytes) {
  Bytes header;
  AppendStoredRecord(StoredRecordKind::kCheckpoint,
                     Serialize(CheckpointHeader{entry, state_bytes.size()}), header);
  FARPIPE_CHECK(header.size() <= kMaxHeaderBytes);
  if (state_bytes.size() >= kMinDirectWriteBytes) {
    // Zero padding gives the state the same offset in a page on disk as in memory.
    const auto address = reinterpret_cast<uintptr_t>(state_bytes.data());
    header.resize(header.size() + (address - header.size()) % kPageBytes);
  }
  file.Write(0, header);
  file.Write(header.size(), state_bytes);
}

CheckpointEntry ReadCheckpointHeader(FileSystem& file_system, const std::filesystem::path& path) {
  return ReadHeader(*file_system.OpenFile(path, OpenMode::kRead), path).entry;
}

Checkpoint ReadCheckpointFile(FileSystem& file_system, const std::filesystem::path& path) {
  const std::unique_ptr<File> file = file_system.OpenFile(path, OpenMode::kRead);
  CheckpointHeader header = ReadHeader(*file, path);
  const std::shared_ptr<uint8_t> buffer = AllocatePages(header.state_size_bytes);
  const size_t size_bytes = file->Read(file->GetSize() - header.state_size_bytes,
                                       {buffer.get(), header.state_size_bytes});
  const SharedBytes state_bytes(buffer, {buffer.get(), size_bytes});
  const Digest digest = ComputeDigest(state_bytes.span());
  if (digest != header.entry.info.digest) {
    throw DamageError("{} is damaged: its state has digest {}", path.string(), digest.ToHex());
  }
  return {std::move(header.entry), state_bytes};
}

}  // namespace farpipe
