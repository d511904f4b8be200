#include "store/read_retry.h"

#include <thread>

#include "base/log_output.h"
#include "store/store.h"

namespace farpipe {

void RetryRead(const std::function<bool()>& try_read) {
  const auto deadline = std::chrono::steady_clock::now() + kOpenRetryTimeout;
  while (!try_read() && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(std::chrono::milliseconds(500));
  }
}

void WaitUntilReadable(const std::filesystem::path& state_directory) {
  bool has_warned = false;
  RetryRead([&] {
    try {
      StoreReader(GetPosixFileSystem(), state_directory).CheckReadable();
      return true;
    } catch (const UnreadableError& error) {
      if (!std::exchange(has_warned, true)) {
        LogToStderr("farpipe: warning: {}; retrying for {} s", error.what(),
                    kOpenRetryTimeout.count());
      }
      return false;
    } catch (const DamageError&) {
      return true;  // Reading a damaged record again cannot succeed.
    }
  });
}

}  // namespace farpipe
