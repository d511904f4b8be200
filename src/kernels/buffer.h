#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <type_traits>

namespace farpipe {

// Returns uninitialized memory aligned to 64 bytes. Large blocks are backed by huge pages and are
// cached by ReleaseBlock, so a steady workload causes no page faults. Thread-safe.
void* AcquireBlock(size_t size_bytes);
void ReleaseBlock(void* block, size_t size_bytes);
// The memory that a block of `size_bytes` occupies.
size_t ComputeBlockSize(size_t size_bytes);

// A move-only, uninitialized array from AcquireBlock. Cheap enough to create inside a task.
template <typename T>
class Buffer {
  static_assert(std::is_trivially_copyable_v<T>);

 public:
  Buffer() = default;
  explicit Buffer(size_t size)
      : data_(static_cast<T*>(AcquireBlock(size * sizeof(T))), Deleter{size}) {}

  size_t size() const { return data_ ? data_.get_deleter().size : 0; }
  T* data() { return data_.get(); }
  const T* data() const { return data_.get(); }
  std::span<T> span() { return {data(), size()}; }
  std::span<const T> span() const { return {data(), size()}; }
  T& operator[](size_t index) { return data()[index]; }
  const T& operator[](size_t index) const { return data()[index]; }

 private:
  struct Deleter {
    size_t size;
    void operator()(T* block) const { ReleaseBlock(block, size * sizeof(T)); }
  };
  std::unique_ptr<T, Deleter> data_{nullptr, Deleter{0}};
};

}  // namespace farpipe
