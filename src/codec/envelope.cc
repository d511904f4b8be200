#include "codec/envelope.h"

#include <array>
#include <cstring>
#include <string>
#include <string_view>

namespace farpipe {
namespace {

constexpr uint8_t kFormatVersion = 1;
constexpr std::array<std::string_view, 5> kKindNames = {"activation", "gradient", "validation",
                                                        "codec version", "feedback"};

struct Header {
  Digest checksum;  // Of all later bytes.
  uint8_t format_version;
  uint8_t kind;
  uint16_t boundary;
  int32_t microbatch;
  int64_t step;
  Digest run_id;
  Digest codec_digest;
};
static_assert(sizeof(Header) == kEnvelopeSizeBytes);

Digest ComputeChecksum(ByteSpan bytes) { return ComputeDigest(bytes.subspan(sizeof(Digest))); }

std::string FormatField(const Digest& digest) { return digest.ToHex(); }
std::string FormatField(int64_t value) { return std::to_string(value); }

}  // namespace

Bytes BeginEnvelope(const EnvelopeAddress& address, size_t capacity_bytes) {
  Bytes bytes;
  bytes.reserve(capacity_bytes);
  AppendValue(bytes, Header{.format_version = kFormatVersion,
                            .kind = static_cast<uint8_t>(address.kind),
                            .boundary = static_cast<uint16_t>(address.boundary.value()),
                            .microbatch = address.microbatch.value(),
                            .step = address.step.value(),
                            .run_id = address.run_id,
                            .codec_digest = address.codec_digest});
  return bytes;
}

void SealEnvelope(Bytes& bytes) {
  const Digest checksum = ComputeChecksum(bytes);
  std::memcpy(bytes.data(), &checksum, sizeof(checksum));
}

void VerifyEnvelopeChecksum(ByteSpan bytes) {
  if (bytes.size() < sizeof(Header) ||
      ByteReader(bytes).ReadValue<Digest>() != ComputeChecksum(bytes)) {
    throw ChecksumError(
        "refused {} bytes of codec data, which are truncated or have a wrong checksum",
        bytes.size());
  }
}

ByteReader OpenEnvelope(ByteSpan bytes, const EnvelopeAddress& expected) {
  VerifyEnvelopeChecksum(bytes);
  const auto require_equal = [&](std::string_view field, auto actual, auto expected_value) {
    if (actual == expected_value) return;
    throw RefusalError(
        "refused the {} of step {}, microbatch {} at boundary {}: its {} is {}, "
        "expected {}",
        kKindNames.at(static_cast<size_t>(expected.kind)), expected.step, expected.microbatch,
        expected.boundary, field, FormatField(actual), FormatField(expected_value));
  };
  ByteReader reader(bytes);
  const auto header = reader.ReadValue<Header>();
  require_equal("format version", header.format_version, kFormatVersion);
  require_equal("run ID", header.run_id, expected.run_id);
  require_equal("boundary", header.boundary, expected.boundary.value());
  require_equal("kind", header.kind, static_cast<uint8_t>(expected.kind));
  require_equal("step", header.step, expected.step.value());
  require_equal("microbatch", header.microbatch, expected.microbatch.value());
  require_equal("codec digest", header.codec_digest, expected.codec_digest);
  return reader;
}

Digest ReadEnvelopeCodecDigest(ByteSpan bytes) {
  return ByteReader(bytes).ReadValue<Header>().codec_digest;
}

}  // namespace farpipe
