#include "base/command_line.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstring>
#include <filesystem>
#include <fstream>

#include "base/error.h"
#include "base/terminal_text.h"

namespace farpipe {

std::vector<std::string> ReadCommandLine() {
  std::ifstream file("/proc/self/cmdline");
  std::vector<std::string> arguments;
  for (std::string argument; std::getline(file, argument, '\0');) arguments.push_back(argument);
  return arguments;
}

std::string FormatShellCommand(const std::vector<std::string>& arguments) {
  constexpr const char* kPlainCharacters =
      "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-_./=:,+@%";
  std::string command;
  for (const std::string& argument : arguments) {
    if (!command.empty()) command += ' ';
    if (!argument.empty() && argument.find_first_not_of(kPlainCharacters) == std::string::npos) {
      command += argument;
      continue;
    }
    command += '\'';
    for (std::string_view rest = argument; !rest.empty();) {
      const size_t control_size = GetControlCharacterSize(rest);
      for (const char byte : rest.substr(0, control_size)) {
        command += fmt::format(R"sh('"$(printf '\{:03o}')"')sh", static_cast<unsigned char>(byte));
      }
      if (control_size == 0) command += rest[0] == '\'' ? R"('\'')" : rest.substr(0, 1);
      rest.remove_prefix(control_size == 0 ? 1 : control_size);
    }
    command += '\'';
  }
  return command;
}

void RestartProcess(std::vector<std::string> arguments, std::string variable,
                    const std::set<int>& kept_descriptors) {
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int descriptor = std::stoi(entry.path().filename());
    if (descriptor > STDERR_FILENO && !kept_descriptors.contains(descriptor)) {
      fcntl(descriptor, F_SETFD, FD_CLOEXEC);
    }
  }
  std::vector<char*> pointers;
  pointers.reserve(arguments.size() + 1);
  for (std::string& argument : arguments) pointers.push_back(argument.data());
  pointers.push_back(nullptr);
  // setenv would race with other threads that read the environment, as getaddrinfo does.
  std::vector<char*> environment = {variable.data()};
  for (char** entry = environ; *entry != nullptr; ++entry) environment.push_back(*entry);
  environment.push_back(nullptr);
  execve("/proc/self/exe", pointers.data(), environment.data());
  throw Error("cannot restart this process: {}", std::strerror(errno));
}

}  // namespace farpipe
