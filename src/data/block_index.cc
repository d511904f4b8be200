#include "data/block_index.h"

#include <cstring>
#include <map>
#include <mutex>

namespace farpipe {
namespace {

std::mutex remembered_mutex;
std::map<Digest, std::vector<Digest>> remembered_indexes;

std::optional<std::string> FindIndexObject(const IndexSources& sources, Digest key) {
  const auto has_key = [&](const InputReference& reference) {
    return reference.kind == InputKind::kBlockIndex && reference.owner == key;
  };
  if (!sources.record_directory.empty()) {
    for (const InputReference& reference : ListInputReferences(sources.record_directory)) {
      if (!has_key(reference)) continue;
      if (auto content = ReadInputObject(sources.record_directory, reference.digest))
        return content;
    }
  }
  if (!sources.peer_inputs) return std::nullopt;
  for (const InputReference& reference : sources.peer_inputs->references) {
    const auto object = sources.peer_inputs->objects.find(reference.digest);
    if (has_key(reference) && object != sources.peer_inputs->objects.end() &&
        ComputeDigest(AsBytes(object->second)) == reference.digest) {
      return object->second;
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::vector<Digest>> FindRemoteIndex(const IndexSources& sources, Digest key,
                                                   size_t block_count) {
  if (const std::lock_guard lock(remembered_mutex); remembered_indexes.contains(key)) {
    return remembered_indexes.at(key);
  }
  const std::optional<std::string> content = FindIndexObject(sources, key);
  if (!content || content->empty() || content->size() != block_count * sizeof(Digest)) {
    return std::nullopt;
  }
  std::vector<Digest> digests(block_count);
  std::memcpy(static_cast<void*>(digests.data()), content->data(), content->size());
  return digests;
}

void RememberRemoteIndex(Digest key, const std::vector<Digest>& block_digests) {
  const std::lock_guard lock(remembered_mutex);
  remembered_indexes[key] = block_digests;
}

void WriteRemoteIndex(const std::filesystem::path& record_directory, Digest key,
                      const std::vector<Digest>& block_digests) {
  InputRecord record;
  record.AddObject(InputKind::kBlockIndex, key, 0,
                   std::string(AsText(AsBytes(std::span(block_digests)))));
  WriteInputRecord(record_directory, record);
}

}  // namespace farpipe
