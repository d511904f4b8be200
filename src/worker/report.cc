#include "worker/report.h"

#include <cstring>

#include "base/serialize.h"

namespace farpipe {

Bytes EncodeReport(const WorkerReport& report) {
  Bytes bytes = Serialize(report);
  const uint64_t size_bytes = bytes.size();
  const ByteSpan prefix = AsBytes(std::span(&size_bytes, 1));
  bytes.insert(bytes.begin(), prefix.begin(), prefix.end());
  return bytes;
}

std::optional<WorkerReport> ConsumeReport(ByteSpan& input) {
  uint64_t size_bytes = 0;
  if (input.size() < sizeof(size_bytes)) return std::nullopt;
  std::memcpy(&size_bytes, input.data(), sizeof(size_bytes));
  const ByteSpan remainder = input.subspan(sizeof(size_bytes));
  if (remainder.size() < size_bytes) return std::nullopt;
  input = remainder.subspan(size_bytes);
  return Deserialize<WorkerReport>(remainder.first(size_bytes), "worker report");
}

}  // namespace farpipe
