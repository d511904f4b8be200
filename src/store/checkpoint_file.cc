#include "store/checkpoint_file.h"

#include <charconv>
#include <regex>

#include "base/serialize.h"
#include "stage/shared_buffer.h"
#include "store/files.h"
#include "store/stored_record.h"

namespace farpipe {
namespace {

// Four times the header of a state, which holds the same description. Every block reads it again.
constexpr size_t kMaxHeaderBytes = kPageBytes;
constexpr size_t kProgressBlockBytes = size_t{1} << 20;
constexpr uint64_t kVerifyBlockBytes = uint64_t{4} << 20;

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
  if (path.filename() != expected_name && !path.native().ends_with(kReceivedExtension)) {
    throw DamageError("{} has the header of {}", path.string(), expected_name);
  }
  return header;
}

}  // namespace

std::string GetCheckpointFileName(const StateInfo& info) {
  return fmt::format("step{:09}-stage{}-{}{}", info.step, info.stage, info.digest.ToHex(),
                     kCheckpointExtension);
}

std::optional<std::string_view> ParseCheckpointFileSuffix(std::string_view name) {
  static const std::regex kPattern(R"(step\d{9,}-stage\d+-[0-9a-f]{32}\.checkpoint)");
  std::match_results<std::string_view::const_iterator> match;
  if (!std::regex_search(name.begin(), name.end(), match, kPattern,
                         std::regex_constants::match_continuous)) {
    return std::nullopt;
  }
  return name.substr(match.length());
}

Step ParseCheckpointFileStep(std::string_view name) {
  name.remove_prefix(std::string_view("step").size());
  int64_t step = 0;
  std::from_chars(name.data(), name.data() + name.size(), step);
  return Step(step);
}

Stage ParseCheckpointFileStage(std::string_view name) {
  constexpr std::string_view kPrefix = "-stage";
  name.remove_prefix(name.find(kPrefix) + kPrefix.size());
  int stage = 0;
  std::from_chars(name.data(), name.data() + name.size(), stage);
  return Stage(stage);
}

Bytes EncodeCheckpointHeader(const CheckpointHeader& header, const uint8_t* state_address) {
  Bytes bytes;
  AppendStoredRecord(StoredRecordKind::kCheckpoint, Serialize(header), bytes);
  if (bytes.size() > kMaxHeaderBytes) {
    throw Error("the header of {} has {} bytes, above the limit of {}",
                GetCheckpointFileName(header.entry.info), bytes.size(), kMaxHeaderBytes);
  }
  if (header.state_size_bytes >= kMinDirectWriteBytes) {
    const auto address = reinterpret_cast<uintptr_t>(state_address);
    bytes.resize(bytes.size() + (address - bytes.size()) % kPageBytes);
  }
  return bytes;
}

CheckpointHeader ReadCheckpointHeader(FileSystem& file_system, const std::filesystem::path& path) {
  return ReadHeader(*file_system.OpenFile(path, OpenMode::kRead), path);
}

Checkpoint ReadCheckpointFile(FileSystem& file_system, const std::filesystem::path& path,
                              const std::function<void()>& report_progress) {
  CheckpointReader reader(ReadCheckpointHeader(file_system, path));
  Buffer<uint8_t> buffer(reader.header().state_size_bytes);
  reader.ReadBlock(file_system, path, 0, buffer.span(), report_progress);
  return {reader.header().entry, ShareBuffer(std::move(buffer))};
}

SharedBytes VerifyCheckpointFile(FileSystem& file_system, const std::filesystem::path& path,
                                 const CheckpointHeader& header) {
  CheckpointReader reader(header);
  SharedBytes first_block;
  for (uint64_t offset = 0; !reader.IsVerified(); offset += kVerifyBlockBytes) {
    Buffer<uint8_t> block(std::min(kVerifyBlockBytes, header.state_size_bytes - offset));
    reader.ReadBlock(file_system, path, offset, block.span());
    if (offset == 0) first_block = ShareBuffer(std::move(block));
  }
  return first_block;
}

void CheckpointReader::ReadBlock(FileSystem& file_system, const std::filesystem::path& path,
                                 uint64_t offset, std::span<uint8_t> output,
                                 const std::function<void()>& report_progress) {
  const uint64_t state_size_bytes = header_.state_size_bytes;
  FARPIPE_CHECK(offset + output.size() <= state_size_bytes);
  const std::unique_ptr<File> file = file_system.OpenFile(path, OpenMode::kRead);
  bool is_intact = ReadHeader(*file, path).state_size_bytes == state_size_bytes;
  const size_t part_bytes = report_progress ? kProgressBlockBytes : output.size();
  for (size_t start = 0; is_intact && start < output.size(); start += part_bytes) {
    const std::span<uint8_t> part =
        output.subspan(start, std::min(part_bytes, output.size() - start));
    is_intact =
        file->Read(file->GetSize() - state_size_bytes + offset + start, part) == part.size();
    if (report_progress) report_progress();
  }
  if (!is_intact) {
    throw DamageError("{} no longer has a state of {} bytes", path.string(), state_size_bytes);
  }
  if (offset != digest_.GetSize()) return;
  digest_.Append(output);
  if (digest_.GetSize() < state_size_bytes) return;
  is_verified_ = digest_.GetDigest() == header_.entry.info.digest;
  if (!is_verified_) {
    throw DamageError("{} is damaged: its state has digest {}", path.string(),
                      digest_.GetDigest().ToHex());
  }
}

}  // namespace farpipe
