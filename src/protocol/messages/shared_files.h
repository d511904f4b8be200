#pragma once

// Messages that copy what `export` needs besides the current run's checkpoints and commit log.

#include <string>

#include "base/digest.h"
#include "protocol/messages/message_fields.h"

namespace farpipe {

// The last two are of a pinned step that a rollback has abandoned.
enum class SharedFileKind : uint8_t { kTokenizer, kPinnedLog, kPinnedState };

// The default value names the tokenizer.
struct SharedFileKey {
  SharedFileKind kind = SharedFileKind::kTokenizer;
  int run_index = 0;
  int64_t step = 0;
  int stage_index = 0;  // Of a state.
  FARPIPE_FIELDS(kind, run_index, step, stage_index)
  auto operator<=>(const SharedFileKey&) const = default;
};

struct SharedFileRequest {
  SharedFileKey key;
  uint64_t offset = 0;
  uint64_t max_size_bytes = 0;
  FARPIPE_MESSAGE(SharedFileRequest, key, offset, max_size_bytes)
};

// If the sender cannot read the file, only `request.key` is set.
struct SharedFilePart {
  SharedFileRequest request;
  std::string content;  // Shorter than `request.max_size_bytes` at the end of the file.
  FARPIPE_MESSAGE(SharedFilePart, request, content)
};

}  // namespace farpipe
