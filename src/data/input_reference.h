#pragma once

#include <cstdint>
#include <set>

#include "base/digest.h"

namespace farpipe {

enum class InputKind : uint8_t { kTokenizer, kTokenFiles, kBlockIndex };

// Names an object of an InputRecord.
struct InputReference {
  InputKind kind = InputKind::kTokenizer;
  // A tokenizer's RunLineage::key, the digest of the data in the token files, or an index's key.
  Digest owner;
  int rank = 0;  // Of a tokenizer: how complete its settings are.
  Digest digest;
  FARPIPE_FIELDS(kind, owner, rank, digest)
  auto operator<=>(const InputReference&) const = default;
};

// A run's greatest reference supersedes its other tokenizers. Every list of token files stays in
// effect, because machines may shard the same data differently.
std::set<InputReference> SelectEffectiveReferences(const std::set<InputReference>& references);

}  // namespace farpipe
