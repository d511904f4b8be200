#include "data/mapped_file.h"

#include <sys/mman.h>

#include <cerrno>
#include <cstdio>
#include <cstring>

namespace farpipe {

SharedBytes MapFile(const std::filesystem::path& path) {
  std::error_code error;
  const size_t size = std::filesystem::file_size(path, error);
  if (error) throw Error("cannot open {}: {}", path.string(), error.message());
  if (size == 0) return {};
  const std::unique_ptr<FILE, int (*)(FILE*)> file(std::fopen(path.c_str(), "rbe"), std::fclose);
  if (!file) throw Error("cannot open {}: {}", path.string(), std::strerror(errno));
  void* address = mmap(nullptr, size, PROT_READ, MAP_SHARED, fileno(file.get()), 0);
  if (address == MAP_FAILED) throw Error("cannot map {}: {}", path.string(), std::strerror(errno));
  return {std::shared_ptr<void>(address, [size](void* mapping) { munmap(mapping, size); }),
          {static_cast<const uint8_t*>(address), size}};
}

}  // namespace farpipe
