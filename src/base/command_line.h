#pragma once

#include <set>
#include <string>
#include <vector>

namespace farpipe {

// Returns this process's arguments, starting with the program's name.
std::vector<std::string> ReadCommandLine();

// Returns text without control characters that a POSIX shell expands to `arguments`.
std::string FormatShellCommand(const std::vector<std::string>& arguments);

// Replaces this process by the same build with `arguments`, even if its file has been replaced.
// Adds `variable`, which is "NAME=value", to its environment. Closes every descriptor but the
// standard ones and `kept_descriptors`. Throws Error.
[[noreturn]] void RestartProcess(std::vector<std::string> arguments, std::string variable,
                                 const std::set<int>& kept_descriptors);

}  // namespace farpipe
