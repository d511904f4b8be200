#include <fcntl.h>
#include <fmt/core.h>
#include <openssl/crypto.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <cerrno>
#include <climits>
#include <cstring>
#include <exception>
#include <iostream>
#include <locale>
#include <set>
#include <sstream>

#include "base/error.h"
#include "base/log_output.h"
#include "base/terminal_text.h"
#include "base/url_check.h"
#include "cli/commands.h"
#include "cli/version.h"
#include "data/remote_buckets.h"

namespace {

// libstdc++ fills this cache without a lock whenever a thread compiles a std::regex.
void FillNarrowingCache() {
  const auto& facet = std::use_facet<std::ctype<char>>(std::locale());
  for (int code = 0; code <= UCHAR_MAX; ++code) facet.narrow(static_cast<char>(code), '\0');
}

// Otherwise a file would get the number of a closed stream, and receive its output.
void ReserveStandardDescriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) < 0) open("/dev/null", O_RDONLY);
  }
}

void FlushStandardOutput() {
  if (std::fflush(stdout) != 0) {
    throw farpipe::Error("cannot write to standard output: {}", std::strerror(errno));
  }
  if (std::ferror(stdout) != 0) throw farpipe::Error("cannot write to standard output");
}

// Covers every option and positional argument, except those whose value is arbitrary text.
// config/config.cc checks the paths among the settings.
void AddUrlChecks(CLI::App& app) {
  const std::set<std::string> text_options = {"--prompt",     "--start-token", "--end-token",
                                              "--text-field", "--set",         "PROGRAM"};
  const std::set<std::string> s3_options = {"evaluate --data", "evaluate SOURCE", "export SOURCE",
                                            "fork TARGET", "generate SOURCE"};
  for (CLI::App* command : app.get_subcommands({})) {
    for (CLI::Option* option : command->get_options()) {
      if (text_options.contains(option->get_name())) continue;
      // A transform precedes the option's own checks.
      const auto check = s3_options.contains(command->get_name() + " " + option->get_name())
                             ? farpipe::CheckIsPathOrS3Url
                             : farpipe::CheckIsNotUrl;
      option->transform([name = option->get_name(), check](const std::string& value) {
        check(name, value);
        return value;
      });
    }
  }
}

// A usage error has status 1 like any other, so that a supervisor does not restart the command.
int RunCommand(CLI::App& app, int argc, char** argv) {
  try {
    app.parse(argc, argv);
  } catch (const CLI::RuntimeError& status) {  // A command's own exit status.
    return status.get_exit_code();
  } catch (const CLI::ParseError& error) {
    std::ostringstream message;
    const int exit_code = app.exit(error, std::cout, message);
    std::cerr << farpipe::EscapeControlCharacters(message.str());
    return exit_code == 0 ? 0 : 1;
  }
  if (!app.get_subcommands().empty()) return 0;
  fmt::print(stderr, "{}", app.help());
  return 1;
}

int RunFarpipe(int argc, char** argv) {
  try {
    CLI::App app("Trains one language model as a pipeline across machines joined by slow links.",
                 "farpipe");
    app.set_version_flag("--version", farpipe::GetVersion());
    app.require_subcommand(0, 1);
    farpipe::AddPrepareCommand(app);
    farpipe::AddTrainCommand(app);
    farpipe::AddLaunchCommand(app);
    farpipe::AddWorkerCommand(app);
    farpipe::AddStatusCommand(app);
    farpipe::AddStopCommand(app);
    farpipe::AddForgetCommand(app);
    farpipe::AddForkCommand(app);
    farpipe::AddThrottleCommand(app);
    farpipe::AddLimitSpeedCommand(app);
    farpipe::AddPlanCommand(app);
    farpipe::AddVerifyCommand(app);
    farpipe::AddPinCommand(app);
    farpipe::AddEvaluateCommand(app);
    farpipe::AddGenerateCommand(app);
    farpipe::AddExportCommand(app);
    AddUrlChecks(app);
    const int exit_code = RunCommand(app, argc, argv);
    farpipe::FlushLogLines();
    FlushStandardOutput();
    return exit_code;
  } catch (const std::exception& error) {
    farpipe::LogToStderr("farpipe: error: {}", error.what());
    farpipe::FlushLogLines();
    return 1;
  }
}

}  // namespace

int main(int argc, char** argv) {
  // A process that has restarted itself is named "exe".
  prctl(PR_SET_NAME, program_invocation_short_name);
  ReserveStandardDescriptors();
  // A detached thread, such as the archiver's, may still be using OpenSSL or ending during exit.
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
  FillNarrowingCache();
  const int exit_code = RunFarpipe(argc, argv);
  farpipe::StopRemoteReads();
  return exit_code;
}
