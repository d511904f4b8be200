#pragma once

#include <filesystem>
#include <span>

#include "store/checkpoint_file.h"

namespace farpipe {

enum class StateOrigin : uint8_t {
  kResident,  // In this worker's memory.
  kReceived,  // From another worker.
};

// Writes one checkpoint in blocks to a temporary file, which gets its final name once it is
// complete, verified and synced. Every block is synced, so no call takes longer than its block. It
// holds no open file between calls, so any thread may destroy it.
class CheckpointWriter {
 public:
  // Touches no file. At most one writer per state and origin may be in progress.
  CheckpointWriter(CheckpointHeader header, StateOrigin origin)
      : header_(std::move(header)), origin_(origin) {}

  // Appends the concatenation of `parts` to the state. Returns true once the checkpoint is durable
  // at `path`. Throws DamageError if the state has another digest, and Error for an I/O
  // failure; either removes the temporary file and ends the writer.
  bool AppendBlock(FileSystem& file_system, const std::filesystem::path& path,
                   std::span<const SharedBytes> parts);
  // Removes the temporary file, if there is one.
  void Discard(FileSystem& file_system, const std::filesystem::path& path) const;

  const CheckpointHeader& header() const { return header_; }

 private:
  std::filesystem::path GetTemporaryPath(const std::filesystem::path& path) const;
  void WriteBlock(FileSystem& file_system, const std::filesystem::path& temporary_path,
                  ByteSpan block);

  const CheckpointHeader header_;
  const StateOrigin origin_;
  DigestBuilder digest_;
  uint64_t state_offset_ = 0;  // In the file; 0 until the header is written.
  uint64_t written_bytes_ = 0;
};

}  // namespace farpipe
