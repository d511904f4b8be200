#pragma once

#include <functional>
#include <string>

#include "base/bytes.h"
#include "base/digest.h"
#include "stage/state_info.h"
#include "store/file_system.h"

namespace farpipe {

// A checkpoint on this disk. A store can hold any stage's states, and several digests of one step.
struct CheckpointEntry {
  StateInfo info;
  // Identifies the set of excluded workers when the state was computed. An uncommitted state of
  // another epoch may contain the work of a faulty worker.
  Digest epoch;
  FARPIPE_FIELDS(info, epoch)
  bool operator==(const CheckpointEntry&) const = default;
};

// The state is the last `state_size_bytes` of the file.
struct CheckpointHeader {
  CheckpointEntry entry;
  uint64_t state_size_bytes = 0;
  FARPIPE_FIELDS(entry, state_size_bytes)
  bool operator==(const CheckpointHeader&) const = default;
};

struct Checkpoint {
  CheckpointEntry entry;
  SharedBytes state_bytes;
};

inline constexpr std::string_view kCheckpointExtension = ".checkpoint";

// Depends on the stage, the step and the digest only.
std::string GetCheckpointFileName(const StateInfo& info);
// Returns what follows a result of GetCheckpointFileName at the start of `name`. Files with other
// names belong to the user.
std::optional<std::string_view> ParseCheckpointFileSuffix(std::string_view name);

// These require a result of GetCheckpointFileName.
Step ParseCheckpointFileStep(std::string_view name);
Stage ParseCheckpointFileStage(std::string_view name);

// Returns what precedes the state in the file. Padding gives a large state the same offset in a
// page on disk as `state_address` has in memory, which permits direct I/O.
Bytes EncodeCheckpointHeader(const CheckpointHeader& header, const uint8_t* state_address);

// All reads throw DamageError, IncompatibilityError, or Error for an I/O failure.

// Verifies only the header.
CheckpointHeader ReadCheckpointHeader(FileSystem& file_system, const std::filesystem::path& path);
// Calls `report_progress`, if it is set, after every MiB.
Checkpoint ReadCheckpointFile(FileSystem& file_system, const std::filesystem::path& path,
                              const std::function<void()>& report_progress = {});
// Reads the state in blocks, and returns only the first.
SharedBytes VerifyCheckpointFile(FileSystem& file_system, const std::filesystem::path& path,
                                 const CheckpointHeader& header);

// Reads one checkpoint's state in blocks, and verifies it if they cover it in order. It holds no
// open file between calls, so any thread may destroy it.
class CheckpointReader {
 public:
  explicit CheckpointReader(CheckpointHeader header) : header_(std::move(header)) {}

  // Fills `output` from `offset` of the state. The block that completes a wrong digest throws.
  void ReadBlock(FileSystem& file_system, const std::filesystem::path& path, uint64_t offset,
                 std::span<uint8_t> output, const std::function<void()>& report_progress = {});
  bool IsVerified() const { return is_verified_; }
  const CheckpointHeader& header() const { return header_; }

 private:
  const CheckpointHeader header_;
  DigestBuilder digest_;  // Of the longest prefix that was read.
  bool is_verified_ = false;
};

}  // namespace farpipe
