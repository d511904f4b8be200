#pragma once

#include <sys/types.h>

#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace farpipe {

// A child process that runs python_client.py, with the interpreter $FARPIPE_PYTHON or else python3.
// One thread may use it at a time.
class PythonClient {
 public:
  PythonClient();
  PythonClient(const PythonClient&) = delete;
  PythonClient& operator=(const PythonClient&) = delete;
  ~PythonClient();

  // Calls a method of the script's class Client. On failure, throws Error "cannot <operation>:
  // ...".
  std::vector<std::string> CallFunction(std::string_view name,
                                        const std::vector<std::string_view>& arguments,
                                        std::string_view operation);

 private:
  bool SendBytes(std::string_view bytes) const;
  bool ReceiveBytes(std::span<std::byte> output) const;

  int socket_ = -1;
  pid_t process_id_ = 0;
};

}  // namespace farpipe
