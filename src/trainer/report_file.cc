#include "trainer/report_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstring>

#include "base/error.h"
#include "base/log_output.h"
#include "base/text_file.h"

namespace farpipe {

void ReportFile::Append(std::string_view text) {
  const bool has_warned = !unwritten_text_.empty();
  unwritten_text_ += text;
  try {
    Flush();
  } catch (const Error& error) {
    if (!has_warned) LogToStderr("farpipe: warning: {}; retrying", error.what());
  }
}

void ReportFile::Flush() {
  if (unwritten_text_.empty()) return;
  const int descriptor = open(path_.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0666);
  const size_t written_bytes = descriptor < 0 ? 0 : WriteToDescriptor(descriptor, unwritten_text_);
  const int error_number = errno;
  if (descriptor >= 0) close(descriptor);
  unwritten_text_.erase(0, written_bytes);
  if (unwritten_text_.empty()) return;
  throw Error("cannot write {}: {}", path_.string(), std::strerror(error_number));
}

}  // namespace farpipe
