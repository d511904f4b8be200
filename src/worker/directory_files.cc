#include "worker/directory_files.h"

#include <sys/stat.h>

#include "base/serialize.h"
#include "data/tokenizer_directory.h"
#include "data/tokenizer_record.h"
#include "protocol/storage/shared_files.h"
#include "stage/run_inputs.h"
#include "store/stored_record.h"
#include "worker/pinned_files.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

// Changes with any write to the inputs of `directory`, or to their plain copy.
Digest ComputeMetadataDigest(const fs::path& directory) {
  Digest sum;
  for (const fs::path& root : {GetInputDirectory(directory), GetPlainCopyDirectory(directory)}) {
    std::error_code error;
    for (fs::recursive_directory_iterator entry(root, error);
         entry != fs::recursive_directory_iterator(); entry.increment(error)) {
      struct stat status {};
      stat(entry->path().c_str(), &status);
      sum =
          sum + ComputeDigest(Serialize(std::tuple(entry->path().string(), status.st_size,
                                                   status.st_ctim.tv_sec, status.st_ctim.tv_nsec)));
    }
  }
  return sum;
}

// Inputs and logs are small enough to be held in memory while they are transferred.
class DirectoryFiles final : public SharedFiles {
 public:
  DirectoryFiles(const fs::path& directory, const RunHistory& history)
      : directory_(fs::absolute(directory)),
        lineage_(GetLineage(history)),
        pinned_files_(GetPosixFileSystem(), directory_, history) {}

  void RecordInputs(const std::set<InputReference>& peer_inputs, const Dataset* dataset) override
      try {
    if (ComputeMetadataDigest(directory_) == recorded_digest_ && dataset == dataset_ &&
        std::ranges::includes(ListInputReferences(directory_), peer_inputs)) {
      return;
    }
    WriteInputRecord(directory_, {peer_inputs});
    // During a replay, `dataset` is of an earlier run.
    if (dataset == nullptr || dataset != dataset_) {
      UpdateTokenizerRecord(directory_, lineage_, nullptr);
    }
    if (dataset != nullptr) dataset->SaveRecord(directory_);
    dataset_ = dataset;
    recorded_digest_ = ComputeMetadataDigest(directory_);
  } catch (const fs::filesystem_error& error) {
    throw Error("cannot record the run's inputs: {}", error.what());
  }

  SharedFileList ListFiles(const PinSet& pins) override {
    if (const Digest digest = ComputeMetadataDigest(directory_); digest != verified_digest_) {
      VerifyInputs();
      verified_digest_ = digest;
    }
    content_key_.reset();
    content_ = {};
    SharedFileList list = inputs_;
    pinned_files_.AddFiles(pins, list);
    return list;
  }

  void ReadBlock(const SharedFileKey& key, uint64_t offset, std::span<uint8_t> output) override {
    if (key.kind == SharedFileKind::kPinnedState) {
      return pinned_files_.ReadStateBlock(key, offset, output);
    }
    if (content_key_ != key) {
      content_key_.reset();
      content_ =
          key.kind == SharedFileKind::kInput ? ReadInput(key.digest) : pinned_files_.ReadLog(key);
      if (ComputeDigest(AsBytes(content_)) != key.digest) {
        recorded_digest_ = verified_digest_ = std::nullopt;
        throw DamageError("{} no longer has an intact object {}", directory_.string(),
                          key.digest.ToHex());
      }
      content_key_ = key;
    }
    std::ranges::copy(AsBytes(content_).subspan(offset, output.size()), output.begin());
  }

  void WriteBlock(Store& store, const SharedFileKey& key, uint64_t offset,
                  std::span<const SharedBytes> parts) override {
    if (key.kind == SharedFileKind::kPinnedState) {
      return pinned_files_.WriteStateBlock(store, key, offset, parts);
    }
    received_.resize(offset);
    for (const SharedBytes& part : parts) received_ += AsText(part.span());
    if (received_.size() < key.size_bytes) return;
    std::string content = std::exchange(received_, {});
    if (ComputeDigest(AsBytes(content)) != key.digest) {
      throw DamageError("the received object {} has another digest", key.digest.ToHex());
    }
    if (key.kind == SharedFileKind::kPinnedLog)
      return pinned_files_.WriteLog(store, key, AsBytes(content));
    WriteInputRecord(directory_, {.objects = {{key.digest, std::move(content)}}});
  }

  void DiscardPartialFile(Store& store) override {
    received_ = {};
    pinned_files_.DiscardPartialState(store);
  }

 private:
  // Returns an empty string unless the object is intact.
  std::string ReadInput(Digest digest) const {
    const auto object = unconverted_inputs_.objects.find(digest);
    if (object != unconverted_inputs_.objects.end()) return object->second;
    return ReadInputObject(directory_, digest).value_or("");
  }

  void VerifyInputs() {
    try {
      unconverted_inputs_ = ReadUnconvertedTokenizers(directory_, lineage_);
    } catch (const Error&) {
      unconverted_inputs_ = {};  // RecordInputs reports it, and the other files are still served.
    }
    std::set<InputReference> references = ListInputReferences(directory_);
    references.insert(unconverted_inputs_.references.begin(), unconverted_inputs_.references.end());
    std::map<Digest, uint64_t> sizes;  // 0 unless the object is intact.
    std::set<InputReference> held;
    for (const InputReference& reference : references) {
      const auto [size, is_new] = sizes.try_emplace(reference.digest);
      if (is_new) size->second = ReadInput(reference.digest).size();
      if (size->second > 0) held.insert(reference);
    }
    inputs_ = {SelectEffectiveReferences(held)};
    for (const InputReference& reference : inputs_.inputs) {
      inputs_.keys.insert({.digest = reference.digest, .size_bytes = sizes.at(reference.digest)});
    }
  }

  const fs::path directory_;
  const RunLineage lineage_;
  PinnedFiles pinned_files_;

  // ComputeMetadataDigest at the last RecordInputs and VerifyInputs.
  std::optional<Digest> recorded_digest_;
  std::optional<Digest> verified_digest_;
  const Dataset* dataset_ = nullptr;  // Of the last RecordInputs.
  SharedFileList inputs_;
  InputRecord unconverted_inputs_;  // Of an earlier release, while the disk is unwritable.

  std::optional<SharedFileKey> content_key_;
  std::string content_;  // Of the last input or log that was read.
  std::string received_;
};

}  // namespace

std::shared_ptr<SharedFiles> OpenSharedFiles(const fs::path& directory,
                                             const NodeOptions& options) {
  return std::make_shared<DirectoryFiles>(directory, options.history);
}

}  // namespace farpipe
