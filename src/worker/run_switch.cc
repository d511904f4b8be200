#include "worker/run_switch.h"

#include <sys/mman.h>
#include <unistd.h>

#include <cstdlib>
#include <cstring>

#include "base/command_line.h"
#include "base/serialize.h"
#include "base/text_file.h"

namespace farpipe {
namespace {

// It holds a descriptor's number. An option would end up in the commands that the worker prints.
constexpr const char* kDescriptorVariable = "FARPIPE_ADOPTED_RUN";

}  // namespace

void RestartWorker(const WorkerOptions& options, const std::vector<std::string>& extra_arguments,
                   const AdoptedRun& run) {
  const Bytes bytes = Serialize(run);
  const int descriptor = memfd_create("adopted_run", 0);
  if (descriptor < 0 || write(descriptor, bytes.data(), bytes.size()) != std::ssize(bytes)) {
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
  const std::string bytes = ReadTextFile(fmt::format("/proc/self/fd/{}", descriptor));
  close(descriptor);
  return Deserialize<AdoptedRun>(AsBytes(bytes), "adopted run");
}

}  // namespace farpipe
