#pragma once

#include <string_view>

namespace farpipe {

// Loads the module `library_name` of this installation, and returns the address of `symbol_name`.
// Throws Error, naming the module by `description`, if it is missing or from another release.
const void* LoadModuleSymbol(const char* library_name, const char* symbol_name,
                             std::string_view description);

}  // namespace farpipe
