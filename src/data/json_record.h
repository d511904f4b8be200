#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace farpipe {

// Returns the string `field` of the JSON object `record`, or nothing if it is no object or has no
// such string. No other value is stored. Accepts what Python's json module writes: NaN, Infinity,
// numbers of any size, and unpaired surrogates, which become U+FFFD. Throws Error with the cause if
// `record` is malformed.
std::optional<std::string> ExtractJsonField(std::string_view record, std::string_view field);

}  // namespace farpipe
