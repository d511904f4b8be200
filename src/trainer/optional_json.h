#pragma once

#include <nlohmann/json.hpp>
#include <optional>

namespace farpipe {

// Returns null for an empty `value`.
inline nlohmann::ordered_json ConvertToJson(std::optional<double> value) {
  return value ? nlohmann::ordered_json(*value) : nlohmann::ordered_json();
}

}  // namespace farpipe
