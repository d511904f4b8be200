#include "base/loadable_module.h"

#include <dlfcn.h>

#include "base/error.h"

namespace farpipe {

const void* LoadModuleSymbol(const char* library_name, const char* symbol_name,
                             std::string_view description) {
  void* handle = dlopen(library_name, RTLD_NOW);
  if (handle == nullptr) {
    throw Error("cannot load the {} ({}); this command needs a complete farpipe installation",
                description, dlerror());
  }
  const void* symbol = dlsym(handle, symbol_name);
  if (symbol == nullptr) {
    throw Error(
        "the {} library is from another release of farpipe than this executable ({}); install both "
        "from one release",
        description, dlerror());
  }
  return symbol;
}

}  // namespace farpipe
