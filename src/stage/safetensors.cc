#include "stage/safetensors.h"

#include <fcntl.h>

#include <cerrno>
#include <cmath>
#include <cstring>
#include <limits>
#include <nlohmann/json.hpp>

#include "data/read_only_file.h"
#include "kernels/bf16.h"
#include "kernels/matrix.h"

namespace farpipe {
namespace {

// A file is this length, a JSON header, and the tensors' bytes.
using HeaderSize = uint64_t;
constexpr HeaderSize kMaxHeaderBytes = 100'000'000;  // The format's own limit.
constexpr const char* kMetadataKey = "__metadata__";

float ConvertHalfToFloat(uint16_t bits) {
  const int exponent = bits >> 10 & 0x1f;
  const int fraction = bits & 0x3ff;
  if (exponent == 0x1f) return std::numeric_limits<float>::quiet_NaN();
  const float magnitude = std::ldexp(static_cast<float>(exponent > 0 ? 0x400 + fraction : fraction),
                                     std::max(exponent, 1) - 25);
  return (bits & 0x8000) != 0 ? -magnitude : magnitude;
}

template <typename Element, typename Convert>
void ConvertElements(ByteSpan bytes, std::span<float> values, const Convert& convert) {
  if (bytes.size() != values.size() * sizeof(Element)) {
    throw Error("expected {} bytes, but found {}", values.size() * sizeof(Element), bytes.size());
  }
  for (size_t index = 0; index < values.size(); ++index) {
    Element element;
    std::memcpy(&element, &bytes[index * sizeof(Element)], sizeof(Element));
    values[index] = convert(element);
  }
}

}  // namespace

StoredTensor FileTensor::ReadContent() const {
  Bytes bytes(size_bytes);
  file->ReadBytes(static_cast<int64_t>(offset_bytes), std::as_writable_bytes(std::span(bytes)));
  return {dtype, shape, SharedBytes(std::move(bytes))};
}

FileTensorMap OpenSafetensors(const std::filesystem::path& path) {
  const auto file = OpenDataFile(path);
  const auto file_size = static_cast<size_t>(file->size_bytes());
  HeaderSize header_size = std::numeric_limits<HeaderSize>::max();
  if (file_size >= sizeof(header_size)) {
    file->ReadBytes(0, std::as_writable_bytes(std::span(&header_size, 1)));
  }
  if (header_size > kMaxHeaderBytes || header_size > file_size - sizeof(header_size)) {
    throw Error("{}: it is truncated, or is not a safetensors file", file->name());
  }
  const size_t data_offset = sizeof(header_size) + header_size;
  FileTensorMap tensors;
  try {
    const auto header = nlohmann::json::parse(
        file->ReadPrefix(static_cast<int64_t>(data_offset)).substr(sizeof(header_size)));
    for (const auto& entry : header.items()) {
      if (entry.key() == kMetadataKey) continue;
      const std::array<size_t, 2> range = entry.value().at("data_offsets");
      if (range[0] > range[1] || range[1] > file_size - data_offset) {
        throw Error("{}: it is truncated: tensor {} lies outside the file", file->name(),
                    entry.key());
      }
      tensors[entry.key()] = {entry.value().at("dtype"), entry.value().at("shape"), file,
                              data_offset + range[0], range[1] - range[0]};
    }
  } catch (const nlohmann::json::exception& error) {
    throw Error("{}: its safetensors header is malformed: {}", file->name(), error.what());
  }
  file->PrefetchContent();
  return tensors;
}

SafetensorsWriter::SafetensorsWriter(std::filesystem::path path, std::vector<Entry> entries)
    : path_(std::move(path)), entries_(std::move(entries)) {
  nlohmann::json header = {{kMetadataKey, {{"format", "pt"}}}};
  size_t offset = 0;
  for (const Entry& entry : entries_) {
    header[entry.name] = {{"dtype", entry.dtype},
                          {"shape", entry.shape},
                          {"data_offsets", {offset, offset + entry.size_bytes}}};
    offset += entry.size_bytes;
  }
  std::string header_text = header.dump();
  header_text.resize(RoundUp(header_text.size(), sizeof(HeaderSize)), ' ');
  const HeaderSize header_size = header_text.size();
  file_.open(path_, std::ios::binary);
  file_ << AsText(AsBytes(std::span(&header_size, 1))) << header_text;
  ThrowIfFailed();
}

void SafetensorsWriter::AppendTensor(const std::string& name, ByteSpan bytes) {
  const Entry& entry = entries_.at(written_count_++);
  FARPIPE_CHECK(name == entry.name && bytes.size() == entry.size_bytes);
  file_ << AsText(bytes);
  ThrowIfFailed();
}

void SafetensorsWriter::Finish() {
  FARPIPE_CHECK(written_count_ == entries_.size());
  file_.close();
  ThrowIfFailed();
  ReadOnlyFile(path_).SyncContent();
}

void SafetensorsWriter::ThrowIfFailed() const {
  if (!file_) throw Error("cannot write {}: {}", path_.string(), std::strerror(errno));
}

void WriteSafetensors(const std::filesystem::path& path, const TensorMap& tensors) {
  std::vector<SafetensorsWriter::Entry> entries;
  for (const auto& [name, tensor] : tensors) {
    entries.push_back({name, tensor.dtype, tensor.shape, tensor.bytes.size()});
  }
  SafetensorsWriter writer(path, std::move(entries));
  for (const auto& [name, tensor] : tensors) writer.AppendTensor(name, tensor.bytes.span());
  writer.Finish();
}

void ReadFloats(const StoredTensor& tensor, std::span<float> values) {
  const ByteSpan bytes = tensor.bytes.span();
  if (tensor.dtype == "F32") {
    ConvertElements<float>(bytes, values, [](float value) { return value; });
  } else if (tensor.dtype == "F64") {
    ConvertElements<double>(bytes, values, [](double value) { return static_cast<float>(value); });
  } else if (tensor.dtype == "BF16") {
    ConvertElements<Bf16>(bytes, values, [](Bf16 value) { return ConvertToFloat(value); });
  } else if (tensor.dtype == "F16") {
    ConvertElements<uint16_t>(bytes, values, ConvertHalfToFloat);
  } else {
    throw Error("expected the type F64, F32, BF16 or F16, but found {}", tensor.dtype);
  }
}

}  // namespace farpipe
