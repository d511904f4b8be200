#include "archive/archive_format.h"

#include "stage/shared_buffer.h"
#include "store/stored_record.h"

namespace farpipe {
namespace {

constexpr int kMaxReadAttemptCount = 4;
constexpr int64_t kMaxRecordBytes = int64_t{1} << 30;
constexpr uint64_t kStateBlockBytes = uint64_t{8} << 20;

void CheckDigest(const std::string& key, Digest digest) {
  if (key.ends_with(digest.ToHex())) return;
  throw DamageError("the archive's object {} is damaged: its content has digest {}", key,
                    digest.ToHex());
}

}  // namespace

std::string GetArchiveKey(std::string_view name) {
  return fmt::format("{}{}/{}", kArchiveKeyPrefix, kArchiveFormatVersion, name);
}

std::string FormatStepName(const RunHistory& history, StepId id) {
  return fmt::format("{}-{}-{:09}", id.run_index, history.at(id.run_index).run_id.ToHex(), id.step);
}

std::string StepKeys::GetStateKey(const StateInfo& info) const {
  return fmt::format("{}stage{}-{}", prefix_, info.stage, info.digest.ToHex());
}

std::string StepKeys::GetReceiptKey(const StateInfo& info) const {
  return fmt::format("{}receipt{}-{}", prefix_, info.stage, info.digest.ToHex());
}

std::string StepKeys::GetDamageKey(const ObjectInfo& object) const {
  return fmt::format("{}damaged-{}", prefix_,
                     ComputeDigest(AsBytes(object.key + "\n" + object.version)).ToHex());
}

void RetryDamagedRead(const std::function<void()>& read) {
  for (int attempt_count = 1;; ++attempt_count) {
    try {
      return read();
    } catch (const DamageError&) {
      if (attempt_count == kMaxReadAttemptCount) throw;
    }
  }
}

Bytes ReadNamedObject(ObjectStore& store, const std::string& key) {
  std::optional<Bytes> content;
  RetryDamagedRead([&] {
    content = store.ReadWholeObject(key, kMaxRecordBytes);
    if (!content) throw ObjectMismatchError("the archive's object {} is missing", key);
    CheckDigest(key, ComputeDigest(*content));
  });
  return std::move(content).value();
}

Digest PutNamedObject(ObjectStore& store, const std::string& prefix, ByteSpan content) {
  const Digest digest = ComputeDigest(content);
  store.PutBytes(prefix + digest.ToHex(), content);
  ReadNamedObject(store, prefix + digest.ToHex());
  return digest;
}

void ReadStateObject(ObjectStore& store, const std::string& key, const CheckpointHeader& header,
                     const StateBlockVisitor& visit_block) {
  RetryDamagedRead([&] {
    DigestBuilder digest;
    while (digest.GetSize() < header.state_size_bytes) {
      const uint64_t offset = digest.GetSize();
      Buffer<uint8_t> block(std::min(kStateBlockBytes, header.state_size_bytes - offset));
      store.ReadObject(key, static_cast<int64_t>(offset), block.span());
      digest.Append(block.span());
      if (digest.GetSize() == header.state_size_bytes) CheckDigest(key, digest.GetDigest());
      visit_block(offset, ShareBuffer(std::move(block)));
    }
  });
}

}  // namespace farpipe
