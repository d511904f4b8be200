#include "archive/step_writer.h"

#include "store/stored_record.h"

namespace farpipe {
namespace {

// A chunk of commits then has about 5 MiB.
constexpr size_t kStateDigestsPerChunk = size_t{1} << 18;
constexpr int64_t kMaxReceiptBytes = 1 << 20;

// Call once `key` is verified. A repaired object may have the version that was marked.
void DeleteDamageMark(const ArchiveReader& archive, const StepKeys& keys, const std::string& key) {
  const ObjectInfo* object = archive.FindObject(key);
  if (object != nullptr && archive.FindObject(keys.GetDamageKey(*object)) != nullptr) {
    archive.store().DeleteObject(keys.GetDamageKey(*object));
  }
}

void PutStateObject(ObjectStore& store, const std::string& key, const std::filesystem::path& path,
                    const CheckpointHeader& header, const std::function<void(size_t)>& on_block) {
  CheckpointReader reader(header);
  store.PutObject(key, static_cast<int64_t>(header.state_size_bytes),
                  [&](int64_t offset, std::span<uint8_t> buffer) {
                    try {
                      reader.ReadBlock(GetPosixFileSystem(), path, offset, buffer);
                    } catch (const Error& error) {
                      throw LocalFileError("{}", error.what());
                    }
                    on_block(buffer.size());
                  });
}

// Deletes a receipt that is damaged or contradicts its state, so that a holder uploads both again.
CheckpointHeader ReadReceipt(const ArchiveReader& archive, const StepKeys& keys,
                             const StateInfo& info) {
  const std::string key = keys.GetReceiptKey(info);
  CheckpointHeader header;
  try {
    RetryDamagedRead([&] {
      const Bytes bytes = archive.store().ReadWholeObject(key, kMaxReceiptBytes).value_or(Bytes());
      ByteSpan input = bytes;
      header = ConsumeStoredValue<CheckpointHeader>(StoredRecordKind::kCheckpoint, input, key);
    });
    const auto size_bytes =
        static_cast<uint64_t>(archive.FindObject(keys.GetStateKey(info))->size_bytes);
    if (header.entry.info.digest != info.digest || header.state_size_bytes != size_bytes) {
      throw DamageError("the archive's object {} does not describe its state", key);
    }
  } catch (const DamageError&) {
    archive.store().DeleteObject(key);
    throw;
  }
  return header;
}

}  // namespace

bool IsObjectIntact(ObjectStore& store, const std::string& key) try {
  ReadNamedObject(store, key);
  return true;
} catch (const DamageError&) {
  return false;
}

bool HasVerifiedState(const ArchiveReader& archive, const StepKeys& keys, const StateInfo& info) {
  const ObjectInfo* state = archive.FindObject(keys.GetStateKey(info));
  return state != nullptr && archive.FindObject(keys.GetReceiptKey(info)) != nullptr &&
         archive.FindObject(keys.GetDamageKey(*state)) == nullptr;
}

void UploadState(const ArchiveReader& archive, const StepKeys& keys,
                 const std::filesystem::path& path, const CheckpointHeader& header,
                 const std::function<void(size_t)>& on_block) {
  ObjectStore& store = archive.store();
  const StateInfo& info = header.entry.info;
  const std::string key = keys.GetStateKey(info);
  const auto verify_object = [&] {
    ReadStateObject(store, key, header,
                    [&](uint64_t /*offset*/, const SharedBytes& block) { on_block(block.size()); });
  };
  // A process may have ended between the upload and the receipt.
  const ObjectInfo* existing = archive.FindObject(key);
  bool is_stored =
      existing != nullptr && static_cast<uint64_t>(existing->size_bytes) == header.state_size_bytes;
  try {
    if (is_stored) verify_object();
  } catch (const DamageError&) {
    is_stored = false;
  }
  if (!is_stored) {
    // The receipt of a damaged object must not vouch for its unverified replacement.
    if (archive.FindObject(keys.GetReceiptKey(info))) store.DeleteObject(keys.GetReceiptKey(info));
    PutStateObject(store, key, path, header, on_block);
    verify_object();
  }
  DeleteDamageMark(archive, keys, key);
  Bytes receipt;
  AppendStoredRecord(StoredRecordKind::kCheckpoint,
                     Serialize(CheckpointHeader{{info}, header.state_size_bytes}), receipt);
  store.PutBytes(keys.GetReceiptKey(info), receipt);
}

void UploadManifest(const ArchiveReader& archive, const RunHistory& history,
                    const CommitRecord& commit, const StoreReader& log, int keep_count,
                    const std::function<void(size_t)>& on_block) {
  const StepKeys keys(history, {GetCurrentRunIndex(history), commit.step});
  StepManifest manifest{.history = history, .commit = commit, .keep_count = keep_count};
  for (Stage stage; stage.value() < std::ssize(commit.state_digests); ++stage) {
    manifest.states.push_back(ReadReceipt(
        archive, keys, {.stage = stage, .digest = commit.state_digests[stage.value()]}));
  }
  const size_t chunk_step_count = kStateDigestsPerChunk / commit.state_digests.size() + 1;
  Digest parent_digest = history.front().run_id;
  for (Step step(1); step <= commit.step;) {
    const size_t count = std::min<size_t>(chunk_step_count, commit.step - step + 1);
    const std::vector<CommitRecord> records = log.ReadCommits(step, count);
    for (const CommitRecord& record : records) {
      if (record.parent_digest != std::exchange(parent_digest, ComputeCommitDigest(record))) {
        throw LocalFileError("the commit log in {} breaks its chain at step {}",
                             log.GetDirectory().string(), record.step);
      }
    }
    step = step + std::ssize(records);
    if (records.size() < count) {
      throw LocalFileError("the commit log in {} lacks step {}", log.GetDirectory().string(), step);
    }
    const Bytes chunk = Serialize(records);
    const Digest digest = PutNamedObject(archive.store(), keys.GetCommitsPrefix(), chunk);
    DeleteDamageMark(archive, keys, keys.GetCommitsPrefix() + digest.ToHex());
    manifest.commit_chunks.push_back(digest);
    on_block(2 * chunk.size());
  }
  PutNamedObject(archive.store(), keys.GetManifestPrefix(), Serialize(manifest));
}

void DeleteStep(const ArchiveReader& archive, const StepKeys& keys) {
  for (const bool deletes_manifests : {true, false}) {
    for (const ObjectInfo& object : archive.SelectObjects(keys.prefix())) {
      if (object.key.starts_with(keys.GetManifestPrefix()) != deletes_manifests) continue;
      archive.store().DeleteObject(object.key);
    }
  }
}

}  // namespace farpipe
