#include "store/run_directory.h"

#include "store/directory_switch.h"

namespace farpipe {

std::filesystem::path GetRunDirectory(const std::filesystem::path& directory, int run_index,
                                      Digest run_id) {
  return directory / "runs" / fmt::format("{}-{}", run_index, run_id.ToHex());
}

void RecordRunHistory(FileSystem& file_system, const std::filesystem::path& directory,
                      const RunHistory& history) {
  RecordPendingFork(file_system, directory, history);
}

}  // namespace farpipe
