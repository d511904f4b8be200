#pragma once

// The framing of every binary record in a state directory. Its layout is the same in all format
// versions, so that damage is never mistaken for a newer version. See docs/formats.md.

#include <string_view>

#include "base/bytes.h"
#include "base/digest.h"
#include "base/serialize.h"

namespace farpipe {

// Version 2 has one directory per run. Only the metadata has it: other records are unchanged.
inline constexpr uint32_t kStoreFormatVersion = 2;

// Stored bytes failed verification. In contrast to an I/O error, reading again cannot succeed.
class DamageError : public Error {
 public:
  using Error::Error;
};

// A record extends past the end of its file.
class TruncationError : public DamageError {
 public:
  using DamageError::DamageError;
};

// The device or the file system reports the damage, as for a bad sector or a failed checksum.
class UnreadableError : public DamageError {
 public:
  using DamageError::DamageError;
};

// The disk works, but what it holds belongs to another run or a newer format version.
class IncompatibilityError : public Error {
 public:
  using Error::Error;
};

// Each value is the record's first four bytes, in little-endian order.
enum class StoredRecordKind : uint32_t {
  kMetadata = 0x444d5046,    // "FPMD"
  kCheckpoint = 0x4b435046,  // "FPCK"
  kCommit = 0x4d435046,      // "FPCM"
};

void AppendStoredRecord(StoredRecordKind kind, ByteSpan payload, Bytes& output,
                        uint32_t version = 1);

// Returns the payload of the record at the start of `input`, and advances `input` past it.
// Throws DamageError or IncompatibilityError, naming `path`, with `input` unchanged.
ByteSpan ConsumeStoredRecord(StoredRecordKind kind, ByteSpan& input, std::string_view path);

// Returns the rest of `input` from the first offset at which a record may start.
ByteSpan FindStoredRecord(StoredRecordKind kind, ByteSpan input);

// The same as ConsumeStoredRecord, for a payload that is the encoding of a T.
template <typename T>
T ConsumeStoredValue(StoredRecordKind kind, ByteSpan& input, std::string_view path) {
  const ByteSpan payload = ConsumeStoredRecord(kind, input, path);
  try {
    return Deserialize<T>(payload, path);
  } catch (const Error& error) {
    throw DamageError("{}", error.what());
  }
}

// Throws IncompatibilityError, naming `path`, unless the run IDs are equal.
void CheckRunId(Digest actual, Digest expected, std::string_view path);

}  // namespace farpipe
