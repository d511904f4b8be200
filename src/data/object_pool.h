#pragma once

#include <memory>
#include <mutex>
#include <vector>

namespace farpipe {

// Objects that one thread uses at a time, and that are costly to create. Thread-safe.
template <typename T>
class ObjectPool {
 public:
  // Returns an idle object, or null if there is none.
  std::unique_ptr<T> TakeObject() {
    const std::lock_guard lock(mutex_);
    if (objects_.empty()) return nullptr;
    std::unique_ptr<T> object = std::move(objects_.back());
    objects_.pop_back();
    return object;
  }

  void ReturnObject(std::unique_ptr<T> object) {
    const std::lock_guard lock(mutex_);
    objects_.push_back(std::move(object));
  }

 private:
  std::mutex mutex_;
  std::vector<std::unique_ptr<T>> objects_;
};

}  // namespace farpipe
