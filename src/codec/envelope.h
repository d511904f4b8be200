#pragma once

// The header shared by everything that crosses a boundary (docs/formats.md).

#include <cstdint>

#include "base/bytes.h"
#include "base/digest.h"
#include "base/ids.h"
#include "codec/byte_stream.h"

namespace farpipe {

// The first three are the values of MessageKind.
enum class EnvelopeKind : uint8_t { kActivation, kGradient, kValidation, kVersion, kFeedback };

struct EnvelopeAddress {
  Digest run_id;
  Stage boundary;
  EnvelopeKind kind = EnvelopeKind::kActivation;
  Step step;
  Microbatch microbatch;  // 0 for versions and feedback.
  Digest codec_digest;    // Zero for versions and feedback.
};

inline constexpr size_t kEnvelopeSizeBytes = 64;

// Returns a header to which the caller appends at most `capacity_bytes` in all.
Bytes BeginEnvelope(const EnvelopeAddress& address, size_t capacity_bytes);
// Fills in the checksum.
void SealEnvelope(Bytes& bytes);
// Throws ChecksumError if `bytes` is truncated or damaged.
void VerifyEnvelopeChecksum(ByteSpan bytes);
// Returns a reader of the payload. Throws RefusalError, naming the field, unless the checksum is
// valid and the address equals `expected`.
ByteReader OpenEnvelope(ByteSpan bytes, const EnvelopeAddress& expected);

// Does not verify the checksum. Throws RefusalError if `bytes` is shorter than a header.
Digest ReadEnvelopeCodecDigest(ByteSpan bytes);

}  // namespace farpipe
