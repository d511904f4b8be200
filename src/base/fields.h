#pragma once

#include <tuple>

// Lists the fields that base/serialize.h writes and reads, in order. In a stored format, only
// append fields: a reader leaves missing trailing fields at their defaults.
#define FARPIPE_FIELDS(...)                          \
  auto GetFields() { return std::tie(__VA_ARGS__); } \
  auto GetFields() const { return std::tie(__VA_ARGS__); }
