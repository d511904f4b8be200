#include "launcher/output_directory.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/random.h>

#include <array>
#include <thread>

#include "launcher/file_descriptor.h"
#include "store/retention_files.h"
#include "store/store_reader.h"
#include "store/stored_record.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

// The processes of a launch that has just been killed hold their locks for a moment longer.
std::unique_ptr<DirectoryLock> WaitForLock(const fs::path& directory) {
  fs::create_directories(directory);
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(2);
  for (;; std::this_thread::sleep_for(std::chrono::milliseconds(20))) {
    try {
      return GetPosixFileSystem().LockDirectory(directory);
    } catch (const Error&) {
      if (std::chrono::steady_clock::now() > deadline) throw;
    }
  }
}

void CheckRunId(const fs::path& worker_directory, Digest run_id) {
  try {
    const auto metadata = StoreReader(GetPosixFileSystem(), worker_directory).ReadMetadata();
    if (metadata && metadata->run_id != run_id) {
      throw Error("{} belongs to another run: its run ID is {}, not {}", worker_directory.string(),
                  metadata->run_id.ToHex(), run_id.ToHex());
    }
  } catch (const DamageError&) {
    // The worker repairs its own directory.
  }
}

void CreateSecret(const fs::path& path) {
  if (fs::exists(path) && fs::file_size(path) > 0) return;
  std::array<uint8_t, 32> bytes{};
  CheckSystemCall(getrandom(bytes.data(), bytes.size(), 0), "generate a secret");
  const std::string text = fmt::format("{:02x}\n", fmt::join(bytes, ""));
  const std::string operation = "write " + path.string();
  const FileDescriptor file(
      CheckSystemCall(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600), operation));
  CheckSystemCall(write(file.get(), text.data(), text.size()), operation);
  CheckSystemCall(fsync(file.get()), operation);
}

}  // namespace

OutputDirectory::OutputDirectory(const fs::path& path, const Config& config, Digest run_id)
    : path_(fs::absolute(path)),
      run_id_(run_id),
      final_step_(config.definition.training.steps),
      lock_(WaitForLock(path_)),
      report_(path_, config, run_id) {
  for (const fs::path& directory : ListWorkerDirectories()) {
    WaitForLock(directory);
    CheckRunId(directory, run_id);
  }
  report_.Start();
  CreateSecret(GetSecretPath());
  RecoverCommits();
}

std::vector<fs::path> OutputDirectory::ListWorkerDirectories() const {
  std::vector<fs::path> directories;
  for (const std::string& name : GetPosixFileSystem().ListDirectory(GetWorkerDirectory(""))) {
    if (fs::is_directory(GetWorkerDirectory(name))) directories.push_back(GetWorkerDirectory(name));
  }
  return directories;
}

// Release 0.1.0 wrote no marker, and its runs ended with the final commit.
bool OutputDirectory::IsRunFinished() const {
  if (report_.GetLastStep() < final_step_) return false;
  bool expects_marker = false;
  for (const fs::path& directory : ListWorkerDirectories()) {
    const RetentionFiles files(GetPosixFileSystem(), directory);
    if (files.IsFinished(run_id_)) return true;
    expects_marker |= files.HasPolicy();
  }
  return !expects_marker;
}

void OutputDirectory::AddCommit(const CommitRecord& record) {
  if (record.step > report_.GetLastStep() + 1) RecoverCommits();
  if (record.step <= report_.GetLastStep() + 1) report_.AddCommit(record);
}

void OutputDirectory::RecoverCommits() {
  for (const fs::path& directory : ListWorkerDirectories()) {
    const StoreReader reader(GetPosixFileSystem(), directory);
    for (const CommitRecord& record : reader.ReadCommits(report_.GetLastStep() + 1)) {
      report_.AddRecoveredCommit(record);
    }
  }
}

}  // namespace farpipe
