#include "worker/stored_roster.h"

#include "protocol/storage/node_metadata.h"
#include "store/store_reader.h"
#include "store/stored_record.h"

namespace farpipe {
namespace {

std::optional<StoreMetadata> ReadMetadataOrCopy(const std::filesystem::path& state_directory) {
  const StoreReader reader(GetPosixFileSystem(), state_directory);
  const std::filesystem::path copy_path = state_directory / kFindingsName;
  try {
    if (std::optional<StoreMetadata> metadata = reader.ReadMetadata()) return metadata;
  } catch (const DamageError&) {
    if (!GetPosixFileSystem().Exists(copy_path)) throw;
  }
  return reader.ReadMetadata(copy_path);
}

}  // namespace

// A copy of a state directory has another path or host, or a worker with another name. The port
// that is listened on may change between starts.
Digest ComputeDirectoryId(const WorkerOptions& options) {
  std::error_code ignored;
  const std::string path = std::filesystem::weakly_canonical(
                               std::filesystem::absolute(options.state_directory) / "", ignored) /
                           "";
  return ComputeDigest(
      Serialize(std::tuple(options.name, GetAdvertisedAddress(options, /*listen_port=*/0), path)));
}

std::vector<RosterEntry> ReadStoredRoster(const std::filesystem::path& state_directory) {
  const std::optional<StoreMetadata> metadata = ReadMetadataOrCopy(state_directory);
  if (!metadata) return {};
  return NodeMetadata::ParseRoster(metadata->content, Digest());
}

void AddStoredRoster(const std::filesystem::path& state_directory, Digest directory_id,
                     RosterReport& report) try {
  const std::optional<StoreMetadata> metadata = ReadMetadataOrCopy(state_directory);
  if (!metadata) {
    const StoreReader reader = StoreReader(GetPosixFileSystem(), state_directory).SelectRun();
    report.is_lost |= reader.ReadLastCommit().has_value();
    return;
  }
  // See StoreContents::is_metadata_lost.
  report.is_lost |= metadata->content.empty()
                        ? GetPosixFileSystem().Exists(state_directory / kFindingsName)
                        : NodeMetadata::IsRosterLost(metadata->content);
  for (const RosterEntry& entry : NodeMetadata::ParseRoster(metadata->content, directory_id)) {
    report.workers.push_back({.name = entry.name,
                              .address = entry.address,
                              .has_left = entry.has_left,
                              .is_second_hand = entry.is_second_hand});
    report.has_stored_roster = true;
  }
} catch (const Error&) {
  if (report.workers.empty()) throw;
}

}  // namespace farpipe
