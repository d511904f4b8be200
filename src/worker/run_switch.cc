#include "worker/run_switch.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <cstring>
#include <fstream>
#include <sstream>

#include "base/command_line.h"
#include "base/serialize.h"
#include "store/process_locks.h"
#include "transport/long_message.h"

namespace farpipe {
namespace {

// It holds descriptors' numbers. An option would end up in the commands that the worker prints.
constexpr const char* kDescriptorVariable = "FARPIPE_ADOPTED_RUN";

// Returns the read ends of as many pipes as `bytes` fills. Unlike a file in memory, a pipe is
// exempt from the limit on the size of files.
std::vector<int> WriteToPipes(ByteSpan bytes) {
  std::vector<int> descriptors;
  while (!bytes.empty()) {
    std::array<int, 2> ends{};
    const auto& [read_descriptor, write_descriptor] = ends;
    const ssize_t size_bytes = pipe2(ends.data(), O_NONBLOCK) == 0
                                   ? write(write_descriptor, bytes.data(), bytes.size())
                                   : -1;
    if (size_bytes <= 0) {
      throw Error("cannot pass the run to the restarted worker: {}", std::strerror(errno));
    }
    descriptors.push_back(read_descriptor);
    close(write_descriptor);
    bytes = bytes.subspan(size_bytes);
  }
  return descriptors;
}

}  // namespace

void RestartWorker(const WorkerOptions& options, const std::string& listen_address,
                   int listen_descriptor, const AdoptedRun& run) {
  const RestartState state{run,
                           options.config_source,
                           options.secret,
                           listen_address,
                           listen_descriptor,
                           ListProcessLocks()};
  const std::vector<int> pipes = WriteToPipes(CompressLongMessage(Serialize(state)));
  std::set<int> kept_descriptors = {options.report_descriptor, options.fault_descriptor,
                                    listen_descriptor};
  kept_descriptors.insert(pipes.begin(), pipes.end());
  kept_descriptors.insert(state.lock_descriptors.begin(), state.lock_descriptors.end());
  RestartProcess(ReadCommandLine(),
                 fmt::format("{}={}", kDescriptorVariable, fmt::join(pipes, " ")),
                 kept_descriptors);
}

std::optional<RestartState> TakeRestartState() {
  const char* value = std::getenv(kDescriptorVariable);
  if (value == nullptr) return std::nullopt;
  std::istringstream descriptors(value);
  unsetenv(kDescriptorVariable);
  std::string bytes;
  for (int descriptor = 0; descriptors >> descriptor; close(descriptor)) {
    std::ifstream file(fmt::format("/proc/self/fd/{}", descriptor), std::ios::binary);
    bytes.append(std::istreambuf_iterator<char>(file), {});
  }
  return Deserialize<RestartState>(DecompressLongMessage(AsBytes(bytes)),
                                   "state of the restarted worker");
}

}  // namespace farpipe
