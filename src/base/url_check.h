#pragma once

#include <string>
#include <string_view>

namespace farpipe {

// Throws Error, naming the option or setting `parameter_name`, if `value` starts with a URL scheme.
// The file system would take such a value for a relative path.
void CheckIsNotUrl(std::string_view parameter_name, const std::string& value);

}  // namespace farpipe
