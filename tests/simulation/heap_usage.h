#pragma once

#include <cstddef>

namespace farpipe::simulation {

// Returns the bytes that this thread has allocated and not freed. Under a sanitizer, it covers all
// threads.
size_t MeasureHeapBytes();

}  // namespace farpipe::simulation
