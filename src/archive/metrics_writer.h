#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>

#include "objects/object_store.h"

namespace farpipe {

// Copies the growing TensorBoard event files of one run to the archive, in immutable parts. Each
// part has whole records, so it is an event file too. Retention never deletes them.
class MetricsWriter {
 public:
  // `directory` has the event files, or is empty for none.
  MetricsWriter(std::filesystem::path directory, int run_index, const std::string& owner);

  // Uploads the records that the archive lacks. Throws Error for a failure of `store`.
  void UploadNewRecords(ObjectStore& store, const std::function<void(size_t)>& on_block);

 private:
  bool IsFileOfRun(const std::string& name) const;

  const std::filesystem::path directory_;
  const int run_index_;
  const std::string prefix_;
  std::optional<std::map<std::string, int64_t>> uploaded_bytes_;  // By file name.
};

}  // namespace farpipe
