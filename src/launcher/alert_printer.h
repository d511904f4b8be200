#pragma once

#include <filesystem>
#include <thread>

namespace farpipe {

// Until the result is destroyed, prints each alert of the run in `output_directory` to standard
// error when it starts and when it ends. It causes no traffic between workers.
std::jthread StartAlertPrinter(const std::filesystem::path& output_directory);

}  // namespace farpipe
