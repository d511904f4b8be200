#include "protocol/commit/provenance.h"

#include <algorithm>
#include <cstring>

#include "base/serialize.h"
#include "codec/errors.h"
#include "kernels/thread_pool.h"
#include "stage/shared_buffer.h"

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

SharedBytes AppendProvenance(const SharedBytes& sum, const SumProvenance& provenance,
                             ThreadPool& pool) {
  constexpr size_t kRangeBytes = 1 << 20;
  const Bytes encoded = Serialize(provenance);
  const size_t total_size_bytes = sizeof(ProvenanceChecksum) + encoded.size() + sum.size();
  const ProvenanceChecksum checksum = ComputeChecksum(encoded, total_size_bytes);
  Buffer<uint8_t> bytes(total_size_bytes);
  std::memcpy(bytes.data(), &checksum, sizeof(checksum));
  uint8_t* const output = std::ranges::copy(encoded, &bytes[sizeof(checksum)]).out;
  pool.ParallelForRanges(sum.size(), kRangeBytes, [&](size_t begin, size_t end) {
    std::ranges::copy(sum.span().subspan(begin, end - begin), output + begin);
  });
  return ShareBuffer(std::move(bytes));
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
