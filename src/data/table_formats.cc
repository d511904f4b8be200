#include "data/table_formats.h"

#include <fnmatch.h>

#include <array>
#include <set>

#include "base/error.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

struct TableFormat {
  const char* name;
  const char* marker_name;  // An entry of the table's directory.
  // If not null, the marker is a directory with an entry that matches this pattern.
  const char* entry_pattern = nullptr;
};

constexpr std::array<TableFormat, 7> kTableFormats = {{
    {"Delta Lake", "_delta_log"},
    {"Apache Hudi", ".hoodie"},
    {"Apache Hudi", ".hoodie_partition_metadata"},
    {"Apache Iceberg", "metadata", "@(v+([0-9])|+([0-9])-+([!.]))?(.gz).metadata.json?(.gz)"},
    {"Apache Paimon", "snapshot", "snapshot-+([0-9])"},
    {"Spark streaming", "_spark_metadata"},
    {"Databricks", ".", "_@(started|committed)_+([0-9])"},
}};

bool HasMarker(const fs::path& directory, const TableFormat& format) {
  const fs::path marker = directory / format.marker_name;
  std::error_code ignored;
  if (format.entry_pattern == nullptr) return fs::exists(marker, ignored);
  for (const fs::path& entry : fs::directory_iterator(marker, ignored)) {
    if (fnmatch(format.entry_pattern, entry.filename().c_str(), FNM_EXTMATCH) == 0) return true;
  }
  return false;
}

}  // namespace

void CheckNoTransactionLog(const std::vector<InputFile>& files) {
  std::set<fs::path> checked_directories;
  for (const InputFile& file : files) {
    if (IsPipe(file)) continue;
    // A link may lead into a table, and a table may consist of links, as in a download cache.
    for (fs::path directory :
         {fs::absolute(file.path).lexically_normal().parent_path(),
          fs::canonical(file.path.parent_path() / "."), fs::canonical(file.path).parent_path()}) {
      for (; checked_directories.insert(directory).second; directory = directory.parent_path()) {
        for (const TableFormat& format : kTableFormats) {
          if (!HasMarker(directory, format)) continue;
          throw Error(
              "{} belongs to the {} table {}, whose files include deleted and uncommitted rows; "
              "write its current rows to Parquet or JSON Lines in another directory",
              file.name, format.name, directory.string());
        }
      }
    }
  }
}

}  // namespace farpipe
