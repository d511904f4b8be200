#include "worker/stored_roster.h"

#include "client/stored_metadata.h"
#include "protocol/storage/node_metadata.h"
#include "store/store_reader.h"
#include "store/stored_record.h"

namespace farpipe {
namespace {

// See StoreContents::is_metadata_lost.
bool IsRosterLost(const std::filesystem::path& state_directory,
                  const std::optional<StoreMetadata>& metadata) {
  if (!metadata) {
    const StoreReader reader = StoreReader(GetPosixFileSystem(), state_directory).SelectRun();
    return reader.ReadLastCommit().has_value();
  }
  return metadata->content.empty() ? GetPosixFileSystem().Exists(state_directory / kFindingsName)
                                   : NodeMetadata::IsRosterLost(metadata->content);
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

bool HasLostRoster(const std::filesystem::path& state_directory) try {
  std::optional<StoreMetadata> metadata;
  try {
    metadata = ReadMetadataOrCopy(state_directory);
  } catch (const DamageError&) {
    // The store treats damaged files as missing ones.
  }
  return IsRosterLost(state_directory, metadata);
} catch (const Error&) {
  return false;  // The node reports it.
}

void AddStoredRoster(const std::filesystem::path& state_directory, Digest directory_id,
                     RosterReport& report) try {
  const std::optional<StoreMetadata> metadata = ReadMetadataOrCopy(state_directory);
  report.is_lost |= IsRosterLost(state_directory, metadata);
  if (!metadata) return;
  for (const RosterLoss& loss : NodeMetadata::ParseRosterLosses(metadata->content)) {
    (loss.is_repaired ? report.covered_names : report.lost_names).insert(loss.name);
  }
  for (const RosterEntry& entry : NodeMetadata::ParseRoster(metadata->content, directory_id)) {
    report.workers.push_back({.name = entry.name,
                              .address = entry.address,
                              .has_left = entry.has_left,
                              .is_second_hand = entry.is_second_hand,
                              .has_left_concurrently = entry.has_left_concurrently});
    if (!report.lost_names.contains(entry.name)) report.covered_names.insert(entry.name);
    report.has_stored_roster = true;
  }
} catch (const Error&) {
  if (report.workers.empty()) throw;
}

}  // namespace farpipe
