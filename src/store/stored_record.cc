#include "store/stored_record.h"

#include <algorithm>
#include <cstring>

namespace farpipe {
namespace {

struct StoredRecordHeader {
  StoredRecordKind kind;
  uint32_t version;
  uint32_t payload_size_bytes;
};

using Checksum = uint64_t;  // Digest::low of the header and the payload.

template <typename T>
void AppendValue(const T& value, Bytes& output) {
  output.resize(output.size() + sizeof(T));
  std::memcpy(&output[output.size() - sizeof(T)], &value, sizeof(T));
}

template <typename T>
T ReadValue(ByteSpan input, size_t offset, std::string_view path) {
  if (input.size() < offset + sizeof(T)) {
    throw TruncationError("{} is truncated: a record needs {} bytes, but {} remain", path,
                          offset + sizeof(T), input.size());
  }
  T value;
  std::memcpy(&value, &input[offset], sizeof(T));
  return value;
}

}  // namespace

void AppendStoredRecord(StoredRecordKind kind, ByteSpan payload, Bytes& output, uint32_t version) {
  const size_t start = output.size();
  AppendValue(StoredRecordHeader{kind, version, static_cast<uint32_t>(payload.size())}, output);
  output.insert(output.end(), payload.begin(), payload.end());
  AppendValue<Checksum>(ComputeDigest(ByteSpan(output).subspan(start)).low, output);
}

ByteSpan ConsumeStoredRecord(StoredRecordKind kind, ByteSpan& input, std::string_view path) {
  const auto header = ReadValue<StoredRecordHeader>(input, 0, path);
  if (header.kind != kind) throw DamageError("{} has a record with a wrong magic number", path);
  const size_t checksum_offset = sizeof(header) + header.payload_size_bytes;
  const auto checksum = ReadValue<Checksum>(input, checksum_offset, path);
  if (checksum != ComputeDigest(input.first(checksum_offset)).low) {
    throw DamageError("{} has a record with a wrong checksum", path);
  }
  if (header.version > kStoreFormatVersion) {
    throw IncompatibilityError("{} has format version {}, but this farpipe reads versions up to {}",
                               path, header.version, kStoreFormatVersion);
  }
  const ByteSpan payload = input.subspan(sizeof(header), header.payload_size_bytes);
  input = input.subspan(checksum_offset + sizeof(Checksum));
  return payload;
}

ByteSpan FindStoredRecord(StoredRecordKind kind, ByteSpan input) {
  Bytes magic;
  AppendValue(kind, magic);
  return input.subspan(std::min(AsText(input).find(AsText(magic)), input.size()));
}

void CheckRunId(Digest actual, Digest expected, std::string_view path) {
  if (actual == expected) return;
  throw IncompatibilityError(
      "{} belongs to run {}, but the configuration and data define run {}; restore them or use "
      "another directory",
      path, actual.ToHex(), expected.ToHex());
}

}  // namespace farpipe
