#include "protocol/commit/provenance.h"

#include <algorithm>
#include <cstring>

#include "base/serialize.h"
#include "codec/errors.h"

namespace farpipe {
namespace {

// A sum travels as this checksum, its provenance, and its own bytes.
using ProvenanceChecksum = uint32_t;

// Covers the serialized provenance and the size of the whole. The sum has its own checksum.
ProvenanceChecksum ComputeChecksum(ByteSpan provenance, size_t total_size_bytes) {
  return static_cast<ProvenanceChecksum>(ComputeDigest(provenance).low + total_size_bytes);
}

}  // namespace

Digest ComputeSampleDigest(Microbatch sample, const TaskResult& result) {
  const std::array<Digest, 3> parts = {Digest{0, static_cast<uint64_t>(sample.value())},
                                       result.inputs, result.outputs};
  return {ComputeDigest(AsBytes(std::span(parts).first(2))).high,
          ComputeDigest(AsBytes(std::span(parts))).low};
}

bool HaveEqualSampleInputs(Digest left, Digest right) { return left.high == right.high; }

void AddProvenance(const SumProvenance& term, SumProvenance& total) {
  total.samples.insert(total.samples.end(), term.samples.begin(), term.samples.end());
  std::sort(total.samples.begin(), total.samples.end());
  total.samples_digest = total.samples_digest + term.samples_digest;
  total.gradients_digest = total.gradients_digest + term.gradients_digest;
}

SharedBytes AppendProvenance(const SharedBytes& sum, const SumProvenance& provenance) {
  const Bytes encoded = Serialize(provenance);
  const size_t total_size_bytes = sizeof(ProvenanceChecksum) + encoded.size() + sum.size();
  const ProvenanceChecksum checksum = ComputeChecksum(encoded, total_size_bytes);
  Bytes bytes;
  bytes.reserve(total_size_bytes);
  for (const ByteSpan part : {AsBytes(std::span(&checksum, 1)), ByteSpan(encoded), sum.span()}) {
    bytes.insert(bytes.end(), part.begin(), part.end());
  }
  return SharedBytes(std::move(bytes));
}

SumWithProvenance SplitProvenance(const SharedBytes& bytes) {
  ProvenanceChecksum checksum = 0;
  if (bytes.size() < sizeof(checksum)) {
    throw ChecksumError("a sum of {} bytes cannot hold a provenance", bytes.size());
  }
  std::memcpy(&checksum, bytes.span().data(), sizeof(checksum));
  const ByteSpan content = bytes.span().subspan(sizeof(checksum));
  SumProvenance provenance;
  try {
    Decoder decoder(content, "a sum's provenance");
    serialization::ReadValue(decoder, provenance);
  } catch (const Error& error) {
    throw ChecksumError("{}", error.what());
  }
  // The encoding is canonical, so an intact provenance has this size.
  const size_t size = Serialize(provenance).size();
  if (size > content.size() || checksum != ComputeChecksum(content.first(size), bytes.size())) {
    throw ChecksumError("a sum's provenance has a wrong checksum");
  }
  return {bytes.GetSlice(sizeof(checksum) + size, content.size() - size), std::move(provenance)};
}

}  // namespace farpipe
