#include "protocol/commit/provenance.h"

#include <algorithm>
#include <cstring>

#include "base/serialize.h"
#include "codec/errors.h"

namespace farpipe {
namespace {

// The last bytes of a sum hold the size of the provenance before them.
using ProvenanceSize = uint32_t;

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
  const auto size = static_cast<ProvenanceSize>(encoded.size());
  Bytes bytes;
  bytes.reserve(sum.size() + encoded.size() + sizeof(size));
  for (const ByteSpan part : {sum.span(), ByteSpan(encoded), AsBytes(std::span(&size, 1))}) {
    bytes.insert(bytes.end(), part.begin(), part.end());
  }
  return SharedBytes(std::move(bytes));
}

SumWithProvenance SplitProvenance(const SharedBytes& bytes) {
  ProvenanceSize size = 0;
  if (bytes.size() >= sizeof(size)) {
    std::memcpy(&size, bytes.span().last(sizeof(size)).data(), sizeof(size));
  }
  if (bytes.size() < sizeof(size) + size) {
    throw RefusalError("a sum of {} bytes cannot hold a provenance of {} bytes", bytes.size(),
                       size);
  }
  const size_t sum_size = bytes.size() - sizeof(size) - size;
  try {
    return {bytes.GetSlice(0, sum_size),
            Deserialize<SumProvenance>(bytes.span().subspan(sum_size, size), "a sum's provenance")};
  } catch (const Error& error) {
    throw RefusalError("{}", error.what());
  }
}

}  // namespace farpipe
