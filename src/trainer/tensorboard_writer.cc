// An event file is a sequence of TFRecords, each of which holds a tensorflow.Event in the Protocol
// Buffers encoding. The few fields used here do not justify linking that library.

#include "trainer/tensorboard_writer.h"

#include <nmmintrin.h>
#include <unistd.h>

#include <bit>
#include <chrono>

#include "base/error.h"
#include "base/text_file.h"
#include "base/wall_clock.h"

namespace farpipe {
namespace {

// A key is the field number << 3 | the wire type.
constexpr char kEventWallTimeKey = 1 << 3 | 1;
constexpr char kEventStepKey = 2 << 3 | 0;
constexpr char kEventFileVersionKey = 3 << 3 | 2;
constexpr char kEventSummaryKey = 5 << 3 | 2;
constexpr char kSummaryValueKey = 1 << 3 | 2;
constexpr char kValueTagKey = 1 << 3 | 2;
constexpr char kValueSimpleValueKey = 2 << 3 | 5;

template <typename T>
std::string EncodeFixed(T value) {
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

std::string EncodeVarint(uint64_t value) {
  std::string bytes;
  for (; value >= 0x80; value >>= 7) bytes.push_back(static_cast<char>(value | 0x80));
  return bytes + static_cast<char>(value);
}

std::string EncodeDelimitedField(char key, const std::string& bytes) {
  return key + EncodeVarint(bytes.size()) + bytes;
}

[[gnu::target("sse4.2")]] uint32_t ComputeMaskedCrc32c(const std::string& bytes) {
  uint32_t crc = UINT32_MAX;
  for (const char byte : bytes) crc = _mm_crc32_u8(crc, byte);
  return std::rotr(~crc, 15) + 0xa282ead8;
}

std::string EncodeEventRecord(const std::string& fields) {
  const std::string event = kEventWallTimeKey + EncodeFixed(GetUnixSeconds()) + fields;
  const std::string size = EncodeFixed<uint64_t>(event.size());
  return size + EncodeFixed(ComputeMaskedCrc32c(size)) + event +
         EncodeFixed(ComputeMaskedCrc32c(event));
}

}  // namespace

TensorBoardWriter::TensorBoardWriter(const std::filesystem::path& directory)
    : path_(directory /
            fmt::format("events.out.tfevents.{:.6f}.farpipe.{}", GetUnixSeconds(), getpid())) {}

void TensorBoardWriter::AddScalars(Step step, const std::map<std::string, double>& scalars) {
  if (!has_file_) {
    std::filesystem::create_directories(path_.parent_path());
    AppendTextFile(path_,
                   EncodeEventRecord(EncodeDelimitedField(kEventFileVersionKey, "brain.Event:2")));
    has_file_ = true;
  }
  std::string summary;
  for (const auto& [tag, value] : scalars) {
    summary += EncodeDelimitedField(kSummaryValueKey, EncodeDelimitedField(kValueTagKey, tag) +
                                                          kValueSimpleValueKey +
                                                          EncodeFixed(static_cast<float>(value)));
  }
  AppendTextFile(path_, EncodeEventRecord(kEventStepKey + EncodeVarint(step.value()) +
                                          EncodeDelimitedField(kEventSummaryKey, summary)));
}

}  // namespace farpipe
