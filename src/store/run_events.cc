#include "store/run_events.h"

#include <charconv>
#include <map>

#include "store/event_log.h"
#include "store/files.h"

namespace farpipe {
namespace {

int FindUnnamedRunIndex(const StoreReader& reader, const StoreLayout& layout) {
  for (const RunStore& store : layout.stores) {
    if (store.directory == reader.GetDirectory()) return store.run_index;
  }
  if (layout.legacy_store_count > 0) return kUnknownRunIndex;  // A switch was interrupted.
  const std::string text =
      ReadTextIfPresent(reader.file_system(), reader.GetDirectory() / kLegacyEventRunName)
          .value_or("0");
  int run_index = kUnknownRunIndex;
  std::from_chars(text.data(), text.data() + text.size(), run_index);
  return run_index;
}

}  // namespace

std::vector<EventLogSource> ListEventLogs(const StoreReader& reader) {
  const std::shared_ptr<const StoreLayout> layout = reader.GetLayout();
  // During a migration, an earlier run's log has two names.
  std::map<int, std::filesystem::path> directories;
  for (const RunStore& store : layout->stores) {
    if (store.directory != reader.GetDirectory() &&
        HasEventLog(reader.file_system(), store.directory)) {
      directories.try_emplace(store.run_index, store.directory);
    }
  }
  std::vector<EventLogSource> sources;
  sources.reserve(directories.size() + 1);
  for (const auto& [run_index, directory] : directories) sources.push_back({directory, run_index});
  sources.push_back({reader.GetDirectory(), FindUnnamedRunIndex(reader, *layout)});
  return sources;
}

}  // namespace farpipe
