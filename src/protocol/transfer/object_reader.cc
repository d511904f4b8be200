#include "protocol/transfer/object_reader.h"

#include <algorithm>

namespace farpipe {

ObjectPart GetObjectPart(const SharedBytes& object, uint64_t offset, size_t max_size_bytes) {
  const size_t start = std::min(offset, object.size());
  return {object.GetSlice(start,
                          std::min({max_size_bytes, kMaxFramePayloadBytes, object.size() - start})),
          object.size()};
}

ObjectReader CreateMemoryReader(SharedBytes object) {
  if (object.empty()) return nullptr;
  return [object = std::move(object)](uint64_t offset) { return GetObjectPart(object, offset); };
}

}  // namespace farpipe
