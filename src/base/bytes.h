#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "base/error.h"

namespace farpipe {

using Bytes = std::vector<uint8_t>;
using ByteSpan = std::span<const uint8_t>;

template <typename T, size_t Extent>
ByteSpan AsBytes(std::span<T, Extent> values) {
  return {reinterpret_cast<const uint8_t*>(values.data()), values.size_bytes()};
}
inline ByteSpan AsBytes(std::string_view text) { return AsBytes(std::span(text)); }
inline std::string_view AsText(ByteSpan bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

// An immutable, reference-counted byte range. Copies and slices share the storage.
class SharedBytes {
 public:
  SharedBytes() = default;
  explicit SharedBytes(Bytes bytes) {
    auto owner = std::make_shared<const Bytes>(std::move(bytes));
    span_ = *owner;
    owner_ = std::move(owner);
  }
  // `owner` keeps `span` valid.
  SharedBytes(std::shared_ptr<const void> owner, ByteSpan span)
      : owner_(std::move(owner)), span_(span) {}

  ByteSpan span() const { return span_; }
  size_t size() const { return span_.size(); }
  bool empty() const { return span_.empty(); }

  SharedBytes GetSlice(size_t offset, size_t size) const {
    FARPIPE_CHECK(offset <= span_.size() && size <= span_.size() - offset);
    return {owner_, span_.subspan(offset, size)};
  }

 private:
  std::shared_ptr<const void> owner_;
  ByteSpan span_;
};

}  // namespace farpipe
