#include "worker/directory_files.h"

#include "base/serialize.h"
#include "data/dataset.h"
#include "data/tokenizer_record.h"
#include "protocol/storage/shared_files.h"
#include "store/files.h"
#include "store/store_reader.h"
#include "store/stored_record.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

// A tokenizer and a log consist of several files, and travel as one serialized value.
class DirectoryFiles final : public SharedFiles {
 public:
  DirectoryFiles(const fs::path& directory, const NodeOptions& options)
      : directory_(fs::absolute(directory)), history_(options.history), dataset_(options.dataset) {}

  std::set<SharedFileKey> ListKeys(const PinSet& pins) override {
    std::set<SharedFileKey> keys;
    if (dataset_ && dataset_->tokenizer().file && !HasTokenizer()) {
      SaveTokenizer(dataset_->tokenizer());
    }
    if (HasTokenizer()) keys.emplace();
    state_paths_.clear();
    for (int run_index = 0; run_index < GetCurrentRunIndex(history_); ++run_index) {
      const std::set<Step> steps = ListAbandonedPins(pins, history_, run_index);
      if (steps.empty()) continue;
      const StoreReader store = GetPinnedStore(run_index);
      for (const CheckpointEntry& entry : store.ListCheckpoints()) {
        const StateInfo& info = entry.info;
        if (!steps.contains(info.step)) continue;
        state_paths_[{SharedFileKind::kPinnedState, run_index, info.step.value(),
                      static_cast<int>(info.stage.value())}] = store.GetCheckpointPath(info);
      }
      for (const Step step : steps) {
        if (store.ReadCommits(step, 1).empty()) continue;
        keys.insert({SharedFileKind::kPinnedLog, run_index, step.value()});
      }
    }
    for (const auto& [key, path] : state_paths_) {
      if (damaged_keys_.contains(key)) continue;
      if (keys.contains({SharedFileKind::kPinnedLog, key.run_index, key.step})) keys.insert(key);
    }
    return keys;
  }

  std::string ReadPart(const SharedFileRequest& request) override {
    if (request.key.kind != SharedFileKind::kPinnedState) {
      if (packed_key_ != request.key) packed_bytes_ = PackFiles(request.key);
      packed_key_ = request.key;
      const std::string_view content = AsText(packed_bytes_);
      return std::string(content.substr(std::min<uint64_t>(request.offset, content.size()),
                                        request.max_size_bytes));
    }
    const auto path = state_paths_.find(request.key);
    if (path == state_paths_.end()) {
      throw Error("{} no longer has pinned step {}", directory_.string(), request.key.step);
    }
    if (request.offset == 0) VerifyState(request.key, path->second);
    Bytes bytes(request.max_size_bytes);
    bytes.resize(file_system_.OpenFile(path->second, OpenMode::kRead)->Read(request.offset, bytes));
    return std::string(AsText(bytes));
  }

  void WritePart(const SharedFilePart& part) override try {
    const SharedFileRequest& request = part.request;
    const std::unique_ptr<File> file = file_system_.OpenFile(received_path_, OpenMode::kWrite);
    file->Truncate(request.offset);
    file->Write(request.offset, AsBytes(part.content));
    file->Sync();  // One sync of a whole state could outlast runtime.disk_timeout_ms.
    if (part.content.size() == request.max_size_bytes) return;
    InstallFile(request.key, *file);
    damaged_keys_.erase(request.key);
    file_system_.RemoveFile(received_path_);
  } catch (const Error&) {
    std::error_code ignored;
    fs::remove(received_path_, ignored);
    throw;
  }

 private:
  bool HasTokenizer() const { return FindTokenizerFile(directory_ / "tokenizer").has_value(); }

  void SaveTokenizer(const DataTokenizer& tokenizer) const try {
    RecordTokenizer(tokenizer, directory_);
  } catch (const fs::filesystem_error& error) {
    throw Error("cannot record the tokenizer: {}", error.what());
  }

  StoreReader GetPinnedStore(int run_index) const {
    return StoreReader(file_system_, directory_, history_).SelectRun(run_index);
  }

  void VerifyState(const SharedFileKey& key, const fs::path& path) try {
    VerifyCheckpointFile(file_system_, path, ReadCheckpointHeader(file_system_, path));
  } catch (const DamageError&) {
    damaged_keys_.insert(key);
    throw;
  }

  Bytes PackFiles(const SharedFileKey& key) const {
    if (key.kind == SharedFileKind::kTokenizer) return Serialize(ReadRecordedTokenizer(directory_));
    FileContents segments;
    const fs::path log_directory = GetPinnedStore(key.run_index).GetCommitDirectory();
    for (const std::string& name : file_system_.ListDirectory(log_directory)) {
      segments[name] = AsText(ReadFilePrefix(file_system_, log_directory / name, SIZE_MAX));
    }
    return Serialize(segments);
  }

  void InstallFile(const SharedFileKey& key, File& file) const {
    if (key.kind == SharedFileKind::kTokenizer) {
      const auto tokenizer =
          Deserialize<DataTokenizer>(ReadFilePrefix(file, SIZE_MAX), "tokenizer");
      if (!tokenizer.file) throw DamageError("{} holds no tokenizer", received_path_.string());
      return SaveTokenizer(tokenizer);
    }
    const StoreReader store = GetPinnedStore(key.run_index);
    if (key.kind == SharedFileKind::kPinnedLog) {
      CreateDurableDirectory(file_system_, store.GetCommitDirectory());
      for (const auto& segment :
           Deserialize<FileContents>(ReadFilePrefix(file, SIZE_MAX), "commit log")) {
        const fs::path path = store.GetCommitDirectory() / fs::path(segment.first).filename();
        // A longer segment has the commit of a later pin.
        if (file_system_.Exists(path) &&
            file_system_.OpenFile(path, OpenMode::kRead)->GetSize() > segment.second.size()) {
          continue;
        }
        ReplaceFile(file_system_, path,
                    [&](File& output) { output.Write(0, AsBytes(segment.second)); });
      }
      if (!store.ReadCommits(Step(key.step), 1).empty()) return;
      throw DamageError("the received commit log lacks pinned step {}", key.step);
    }
    const CheckpointHeader header = ReadCheckpointHeader(file_system_, received_path_);
    VerifyCheckpointFile(file_system_, received_path_, header);
    const fs::path path = store.GetCheckpointPath(header.entry.info);
    file_system_.RenameFile(received_path_, path);
    file_system_.SyncDirectory(path.parent_path());
  }

  FileSystem& file_system_ = GetPosixFileSystem();
  const fs::path directory_;
  // Other users cannot read this directory.
  const fs::path received_path_ =
      directory_ / kCheckpointDirectoryName / fmt::format("shared{}", kReceivedExtension);
  const RunHistory history_;
  const std::shared_ptr<const Dataset> dataset_;
  std::map<SharedFileKey, fs::path> state_paths_;  // As of the last ListKeys.
  std::set<SharedFileKey> damaged_keys_;  // ListKeys omits them until a copy replaces the file.
  std::optional<SharedFileKey> packed_key_;
  Bytes packed_bytes_;
};

}  // namespace

std::shared_ptr<SharedFiles> OpenSharedFiles(const fs::path& directory,
                                             const NodeOptions& options) {
  return std::make_shared<DirectoryFiles>(directory, options);
}

}  // namespace farpipe
