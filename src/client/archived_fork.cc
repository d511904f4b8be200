#include "client/archived_fork.h"

#include <thread>

#include "archive/run_record_writer.h"
#include "base/log_output.h"
#include "base/terminal_text.h"
#include "client/run_locator.h"
#include "config/config.h"
#include "store/process_locks.h"
#include "store/state_directories.h"

namespace farpipe {
namespace {

constexpr std::chrono::seconds kUploadTimeout{15};
constexpr std::chrono::milliseconds kPollInterval{100};

struct RecordUpload {
  std::string location;  // Empty if the run has no archive, or none is known.
  std::string error;     // Empty if the record has arrived.
};

RecordUpload WaitForWorkers(const std::string& target, const std::filesystem::path& secret_file,
                            Digest run_id) {
  RecordUpload upload;
  const auto deadline = std::chrono::steady_clock::now() + kUploadTimeout;
  try {
    RunLocator locator(target, secret_file);
    for (; std::chrono::steady_clock::now() < deadline;
         std::this_thread::sleep_for(kPollInterval)) {
      const StatusDocument status = locator.AskWorkers(kAlertsRequest).status;
      const StatusDocument& archive = status.at("archive");
      if (archive.is_null()) return {};
      upload = {archive.at("location"), archive.at("error")};
      if (archive.at("has_record") && status.at("run_id") == run_id.ToHex()) {
        return {upload.location};
      }
      if (!upload.error.empty()) return upload;
      upload.error = fmt::format("no worker has uploaded it in {} s", kUploadTimeout.count());
    }
  } catch (const Error& error) {
    upload.error = error.what();
  }
  return upload;
}

RecordUpload UploadRecord(const std::filesystem::path& directory, const RunHistory& history) {
  RecordUpload upload;
  try {
    upload.location = ReadConfig(directory / kResolvedConfigName, {}).runtime.archive;
    if (upload.location.empty()) return upload;
    ArchiveReader archive(upload.location);
    archive.ListObjects();
    UploadRunRecord(archive, history, ListStateDirectories(GetPosixFileSystem(), directory));
  } catch (const Error& error) {
    upload.error = error.what();
  }
  return upload;
}

}  // namespace

void ReportArchivedFork(const std::string& target, const std::filesystem::path& secret_file,
                        const RunHistory& history) {
  const bool is_directory = IsDirectoryTarget(target);
  RecordUpload upload;
  if (!is_directory || IsDirectoryLocked(target)) {
    upload = WaitForWorkers(target, secret_file, history.back().run_id);
    if (upload.error.empty() && upload.location.empty()) return;
  }
  if (is_directory && upload.location.empty()) upload = UploadRecord(target, history);
  if (upload.location.empty()) return;
  if (upload.error.empty()) {
    return PrintEscaped("Its record has arrived in the archive {}.\n", upload.location);
  }
  LogToStderr(
      "farpipe: warning: the fork's record has not arrived in the archive {}: {}. The run "
      "keeps trying. Until then, a restore from the archive would undo the fork",
      upload.location, upload.error);
}

}  // namespace farpipe
