// An event file is a sequence of TFRecords, each of which holds a tensorflow.Event in the Protocol
// Buffers encoding.

#include "trainer/tensorboard_writer.h"

#include <nmmintrin.h>
#include <unistd.h>

#include <bit>
#include <functional>
#include <protozero/pbf_writer.hpp>

#include "base/error.h"
#include "base/wall_clock.h"
#include "store/report_views.h"

namespace farpipe {
namespace {

constexpr size_t kMaxUnwrittenBytes = 1 << 20;

// The field numbers of Event, Summary and Summary.Value.
constexpr uint32_t kEventWallTimeField = 1;
constexpr uint32_t kEventStepField = 2;
constexpr uint32_t kEventFileVersionField = 3;
constexpr uint32_t kEventSummaryField = 5;
constexpr uint32_t kSummaryValueField = 1;
constexpr uint32_t kValueTagField = 1;
constexpr uint32_t kValueSimpleValueField = 2;

template <typename T>
std::string EncodeFixed(T value) {
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

[[gnu::target("sse4.2")]] uint32_t ComputeMaskedCrc32c(const std::string& bytes) {
  uint32_t crc = UINT32_MAX;
  for (const char byte : bytes) crc = _mm_crc32_u8(crc, byte);
  return std::rotr(~crc, 15) + 0xa282ead8;
}

std::string EncodeEventRecord(const std::function<void(protozero::pbf_writer&)>& write_fields) {
  std::string event;
  protozero::pbf_writer writer(event);
  writer.add_double(kEventWallTimeField, GetUnixSeconds());
  write_fields(writer);
  const std::string size = EncodeFixed<uint64_t>(event.size());
  return size + EncodeFixed(ComputeMaskedCrc32c(size)) + event +
         EncodeFixed(ComputeMaskedCrc32c(event));
}

}  // namespace

TensorBoardWriter::TensorBoardWriter(const std::filesystem::path& directory, int run_index)
    : file_(directory / fmt::format("events.out.tfevents.{:.6f}.farpipe.{}{}", GetUnixSeconds(),
                                    getpid(), GetTensorBoardFileSuffix(run_index))) {}

void TensorBoardWriter::AddScalars(Step step, const std::map<std::string, double>& scalars) {
  if (file_.unwritten_size_bytes() > kMaxUnwrittenBytes) return;
  std::error_code ignored_error;  // The append reports it.
  if (!std::filesystem::exists(file_.path(), ignored_error)) {
    std::filesystem::create_directory(file_.path().parent_path(), ignored_error);
    file_.Append(EncodeEventRecord([](protozero::pbf_writer& event) {
      event.add_string(kEventFileVersionField, "brain.Event:2");
    }));
  }
  file_.Append(EncodeEventRecord([&](protozero::pbf_writer& event) {
    event.add_int64(kEventStepField, step.value());
    protozero::pbf_writer summary(event, kEventSummaryField);
    for (const auto& [tag, scalar] : scalars) {
      protozero::pbf_writer value(summary, kSummaryValueField);
      value.add_string(kValueTagField, tag);
      value.add_float(kValueSimpleValueField, static_cast<float>(scalar));
    }
  }));
}

}  // namespace farpipe
