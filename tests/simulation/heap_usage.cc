#include "simulation/heap_usage.h"

#ifdef FARPIPE_USES_MIMALLOC
#include <mimalloc.h>
#else
extern "C" size_t __sanitizer_get_current_allocated_bytes();
#endif

namespace farpipe::simulation {

size_t MeasureHeapBytes() {
#ifdef FARPIPE_USES_MIMALLOC
  size_t size_bytes = 0;
  const auto add_area = [](const mi_heap_t*, const mi_heap_area_t* area, void*, size_t, void* sum) {
    *static_cast<size_t*>(sum) += area->used * area->block_size;
    return true;
  };
  mi_collect(false);  // Freed blocks of full pages count as used until then.
  mi_heap_visit_blocks(mi_heap_get_default(), false, add_area, &size_bytes);
  return size_bytes;
#else
  return __sanitizer_get_current_allocated_bytes();
#endif
}

}  // namespace farpipe::simulation
