#pragma once

#include <filesystem>
#include <map>
#include <optional>

#include "protocol/messages/shared_files.h"
#include "store/pins.h"
#include "store/store.h"

namespace farpipe {

// The checkpoints and commits of a state directory's abandoned pins, each under the index of the
// run that computed its step. The methods are those of SharedFiles.
class PinnedFiles {
 public:
  PinnedFiles(FileSystem& file_system, const std::filesystem::path& directory,
              const RunHistory& history)
      : reader_(file_system, directory, history), history_(history) {}

  void AddFiles(const PinSet& pins, SharedFileList& list);
  void ReadStateBlock(const SharedFileKey& key, uint64_t offset, std::span<uint8_t> output);
  void WriteStateBlock(Store& store, const SharedFileKey& key, uint64_t offset,
                       std::span<const SharedBytes> parts);
  void DiscardPartialState(Store& store);
  // The abandoned commits up to the pinned step are transferred as a concatenation of their
  // encodings, so that one pass computes the digests of all pins.
  std::string ReadLog(const SharedFileKey& key);
  void WriteLog(Store& store, const SharedFileKey& key, ByteSpan content) const;

 private:
  struct State {
    CheckpointHeader header;
    std::filesystem::path path;
  };

  // Reads the log up to the last of `steps`, returns it, and updates their `log_keys_`.
  std::string EncodeLog(int run_index, const std::set<Step>& steps);
  // Returns those of `steps` whose commits are missing.
  std::set<Step> AddRunFiles(int run_index, const std::set<Step>& steps,
                             std::set<SharedFileKey>& keys);
  void AddStates(const StoreReader& reader, int run_index, const CommitRecord& commit);

  const StoreReader reader_;
  const RunHistory history_;
  std::map<SharedFileKey, State> states_;                      // As of the last AddFiles.
  std::map<std::pair<int, int64_t>, SharedFileKey> log_keys_;  // As of the last EncodeLog of each.
  std::set<SharedFileKey> damaged_keys_;  // AddFiles omits them until a copy replaces the file.
  std::map<SharedFileKey, CheckpointReader> state_readers_;
  std::optional<CheckpointWriter> writer_;
  int written_run_index_ = 0;
};

}  // namespace farpipe
