#include "worker/injected_faults.h"

#include <unistd.h>

#include <chrono>
#include <cstddef>
#include <thread>

#include "codec/envelope.h"

namespace farpipe {
namespace {

InjectedFaults ReadFaults(int descriptor) {
  InjectedFaults faults;
  if (descriptor < 0 || pread(descriptor, &faults, sizeof(faults), 0) < 0) return {};
  return faults;
}

}  // namespace

void WaitForDiskDelay(int descriptor) {
  const auto start_time = std::chrono::steady_clock::now();
  while (std::chrono::steady_clock::now() - start_time <
         std::chrono::duration<double>(ReadFaults(descriptor).disk_delay_seconds)) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
}

void InjectWrongCodec(int descriptor, SharedBytes& message) {
  if (!ReadFaults(descriptor).has_wrong_codec_message || message.size() < kEnvelopeSizeBytes)
    return;
  const bool is_pending = false;
  if (pwrite(descriptor, &is_pending, sizeof(is_pending),
             offsetof(InjectedFaults, has_wrong_codec_message)) < 0)
    return;
  Bytes bytes(message.span().begin(), message.span().end());
  bytes[kEnvelopeSizeBytes - 1] ^= 1;  // The header ends with the codec digest.
  SealEnvelope(bytes);
  message = SharedBytes(std::move(bytes));
}

}  // namespace farpipe
