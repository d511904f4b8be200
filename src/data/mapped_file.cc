#include "data/mapped_file.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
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

void ReleaseMappedPages(ByteSpan mapping, ByteSpan range) {
  // One page fault can map this much around its address.
  constexpr size_t kMarginBytes = size_t{2} << 20;
  const auto offset = static_cast<size_t>(range.data() - mapping.data());
  const uint8_t* begin = range.data() - std::min(offset, kMarginBytes);
  begin -= reinterpret_cast<uintptr_t>(begin) % sysconf(_SC_PAGESIZE);
  const uint8_t* end =
      mapping.data() + std::min(offset + range.size() + kMarginBytes, mapping.size());
  madvise(const_cast<uint8_t*>(begin), end - begin, MADV_DONTNEED);
}

}  // namespace farpipe
