#include "data/python_client.h"

#include <spawn.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <csignal>
#include <cstdlib>
#include <cstring>
#include <numeric>

#include "base/bytes.h"
#include "data/python_client_source.h"

namespace farpipe {

PythonClient::PythonClient() {
  const char* interpreter = std::getenv("FARPIPE_PYTHON");
  if (interpreter == nullptr || *interpreter == '\0') interpreter = "python3";
  std::array<int, 2> sockets{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) != 0) {
    throw Error("cannot start {}: {}", interpreter, std::strerror(errno));
  }
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, sockets[1], STDIN_FILENO);
  // What a library prints must not be taken for a reply.
  posix_spawn_file_actions_adddup2(&actions, STDERR_FILENO, STDOUT_FILENO);
  std::array<const char*, 5> arguments = {interpreter, "-c", kPythonClientSource,
                                          kChatTemplateSource, nullptr};
  const int error = posix_spawnp(&process_id_, interpreter, &actions, nullptr,
                                 const_cast<char**>(arguments.data()), environ);
  posix_spawn_file_actions_destroy(&actions);
  close(sockets[1]);
  socket_ = sockets[0];
  if (error != 0) {
    close(socket_);
    throw Error("cannot start {}: {}; tokenizer.json and Parquet need Python (see FARPIPE_PYTHON)",
                interpreter, std::strerror(error));
  }
}

PythonClient::~PythonClient() {
  kill(process_id_, SIGKILL);  // It holds nothing to save, and freeing a vocabulary takes long.
  waitpid(process_id_, nullptr, 0);
  close(socket_);
}

std::vector<std::string> PythonClient::CallFunction(std::string_view name,
                                                    const std::vector<std::string_view>& arguments,
                                                    std::string_view operation) {
  std::vector<uint32_t> sizes = {static_cast<uint32_t>(arguments.size() + 1),
                                 static_cast<uint32_t>(name.size())};
  for (const std::string_view argument : arguments) sizes.push_back(argument.size());
  std::string message(AsText(AsBytes(std::span(sizes))));
  message += name;
  for (const std::string_view argument : arguments) message += argument;

  const auto check_transfer = [&](bool has_succeeded) {
    if (!has_succeeded) throw Error("cannot {}: the Python process has exited", operation);
  };
  check_transfer(SendBytes(message));
  uint32_t count = 0;
  check_transfer(ReceiveBytes(std::as_writable_bytes(std::span(&count, 1))) && count > 0);
  sizes.resize(count);
  check_transfer(ReceiveBytes(std::as_writable_bytes(std::span(sizes))));
  message.resize(std::accumulate(sizes.begin(), sizes.end(), size_t{0}));
  check_transfer(ReceiveBytes(std::as_writable_bytes(std::span(message))));

  if (sizes[0] > 0) throw Error("cannot {}: {}", operation, message);
  std::vector<std::string> results;
  for (size_t i = 1, offset = 0; i < sizes.size(); offset += sizes[i++]) {
    results.push_back(message.substr(offset, sizes[i]));
  }
  return results;
}

bool PythonClient::SendBytes(std::string_view bytes) const {
  while (!bytes.empty()) {
    const ssize_t size = send(socket_, bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (size < 0 && errno != EINTR) return false;
    if (size > 0) bytes.remove_prefix(size);
  }
  return true;
}

bool PythonClient::ReceiveBytes(std::span<std::byte> output) const {
  while (!output.empty()) {
    const ssize_t size = recv(socket_, output.data(), output.size(), 0);
    if (size == 0 || (size < 0 && errno != EINTR)) return false;
    if (size > 0) output = output.subspan(size);
  }
  return true;
}

}  // namespace farpipe
