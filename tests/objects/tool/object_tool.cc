// Calls one method of an ObjectStore, for test_s3_store.py.
// Usage: object_tool LOCATION (put KEY FILE | read KEY OFFSET SIZE [VERSION] | find KEY |
//                              list PREFIX | delete KEY | abort PREFIX MIN_AGE_SECONDS)
// If standard input has a byte, it cancels the requests.

#include <poll.h>
#include <unistd.h>

#include <cstdio>
#include <filesystem>
#include <fstream>
#include <thread>

#include "objects/object_store.h"

namespace farpipe {
namespace {

void PrintObject(const ObjectInfo& object) {
  fmt::print("{}\t{}\t{}\n", object.key, object.size_bytes, object.version);
}

void RunCommand(ObjectStore& store, const std::vector<std::string>& arguments) {
  const std::string& command = arguments.at(0);
  const std::string& key = arguments.at(1);
  if (command == "put") {
    std::ifstream file(arguments.at(2), std::ios::binary);
    store.PutObject(key, static_cast<int64_t>(std::filesystem::file_size(arguments.at(2))),
                    [&](int64_t /*offset*/, std::span<uint8_t> buffer) {
                      if (!file.read(reinterpret_cast<char*>(buffer.data()), std::ssize(buffer))) {
                        throw Error("the source is truncated");
                      }
                    });
  } else if (command == "read") {
    Bytes buffer(std::stoll(arguments.at(3)));
    store.ReadObjectVersion(key, arguments.size() > 4 ? arguments[4] : "",
                            std::stoll(arguments.at(2)), buffer);
    if (!buffer.empty()) std::fwrite(buffer.data(), 1, buffer.size(), stdout);
  } else if (command == "find") {
    if (const std::optional<ObjectInfo> object = store.FindObject(key)) PrintObject(*object);
  } else if (command == "list") {
    for (const ObjectInfo& object : store.ListObjects(key)) PrintObject(object);
  } else if (command == "delete") {
    store.DeleteObject(key);
  } else if (command == "abort") {
    store.AbortUploads(key, std::chrono::seconds(std::stoll(arguments.at(2))));
  } else {
    throw Error("unknown command {}", command);
  }
}

void CancelOnInput(const std::stop_token& stop_token, ObjectStore* store) {
  pollfd input{STDIN_FILENO, POLLIN, 0};
  while (!stop_token.stop_requested()) {
    if (poll(&input, 1, 10) != 1) continue;
    if (char byte = 0; read(STDIN_FILENO, &byte, 1) == 1) store->CancelRequests();
    return;
  }
}

}  // namespace
}  // namespace farpipe

int main(int argc, char** argv) try {
  if (argc < 4) throw farpipe::Error("expected LOCATION COMMAND KEY");
  const auto store = farpipe::OpenObjectStore(argv[1]);
  const std::jthread canceller(farpipe::CancelOnInput, store.get());
  farpipe::RunCommand(*store, {argv + 2, argv + argc});
  return 0;
} catch (const std::exception& error) {
  const char* kind = dynamic_cast<const farpipe::StoreUnavailableError*>(&error) ? "unavailable"
                     : dynamic_cast<const farpipe::ObjectMismatchError*>(&error) ? "mismatch"
                                                                                 : "error";
  std::fprintf(stderr, "%s: %s\n", kind, error.what());
  return 1;
}
