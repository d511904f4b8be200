#include "worker/run_switch.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <cstring>
#include <fstream>

#include "base/command_line.h"
#include "base/serialize.h"

namespace farpipe {
namespace {

// It holds a descriptor's number. An option would end up in the commands that the worker prints.
constexpr const char* kDescriptorVariable = "FARPIPE_ADOPTED_RUN";

}  // namespace

void RestartWorker(const WorkerOptions& options, const std::vector<std::string>& extra_arguments,
                   const AdoptedRun& run) {
  const Bytes bytes = Serialize(run);
  // Unlike a file in memory, a pipe is exempt from the limit on the size of files.
  std::array<int, 2> ends{};
  const auto& [descriptor, write_descriptor] = ends;
  if (pipe(ends.data()) != 0 || fcntl(write_descriptor, F_SETPIPE_SZ, bytes.size()) < 0 ||
      write(write_descriptor, bytes.data(), bytes.size()) != std::ssize(bytes)) {
    throw Error("cannot pass the run to the restarted worker: {}", std::strerror(errno));
  }
  setenv(kDescriptorVariable, std::to_string(descriptor).c_str(), /*overwrite=*/1);
  std::vector<std::string> arguments = ReadCommandLine();
  for (const std::string& argument : extra_arguments) {
    std::erase(arguments, argument);
    arguments.push_back(argument);
  }
  RestartProcess(std::move(arguments),
                 {options.report_descriptor, options.fault_descriptor, descriptor});
}

AdoptedRun TakeAdoptedRun() {
  const char* value = std::getenv(kDescriptorVariable);
  if (value == nullptr) return {};
  const int descriptor = std::stoi(value);
  unsetenv(kDescriptorVariable);
  std::ifstream file(fmt::format("/proc/self/fd/{}", descriptor), std::ios::binary);
  const std::string bytes(std::istreambuf_iterator<char>(file), {});
  close(descriptor);
  return Deserialize<AdoptedRun>(AsBytes(bytes), "adopted run");
}

}  // namespace farpipe
