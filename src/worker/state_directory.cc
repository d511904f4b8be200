#include "worker/state_directory.h"

#include <unistd.h>

#include <cstring>
#include <fstream>
#include <nlohmann/json.hpp>

#include "base/text_file.h"
#include "monitor/run_locator.h"
#include "store/files.h"
#include "store/free_space.h"
#include "store/state_directories.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::ordered_json;

constexpr int kFormatVersion = 1;
constexpr const char* kIdentityFileName = "identity.json";

void CheckIsWritable(const fs::path& directory) {
  fs::path ancestor = fs::absolute(directory);
  while (!fs::exists(ancestor)) ancestor = ancestor.parent_path();
  if (access((ancestor / "").c_str(), W_OK | X_OK) != 0) {
    throw Error("cannot write to {}: {}", ancestor.string(), std::strerror(errno));
  }
}

// A worker replaces the reports in its state directory, which would be those of the other command.
void CheckIsNotOutputDirectory(const fs::path& directory) {
  const std::vector<fs::path> paths = ListStateDirectories(GetPosixFileSystem(), directory);
  if (fs::exists(directory / kRunName) && !paths.empty() && paths.front() != directory) {
    throw Error("--state-dir ({}) is the output directory of `train` or `launch`; choose another",
                directory.string());
  }
}

std::string FormatIdentity(const RunIdentity& run) {
  Json identity = {{"definition", run.definition}, {"data_digest", run.data_digest->ToHex()}};
  const std::string checksum = ComputeDigest(AsBytes(identity.dump())).ToHex();
  identity.update({{"format_version", kFormatVersion}, {"checksum", checksum}});
  return identity.dump(2) + "\n";
}

// A missing or damaged file is ignored: a peer supplies the data digest, and the store checks the
// run ID.
std::optional<RunIdentity> ReadIdentity(const fs::path& path) {
  try {
    const std::string text = ReadTextFile(path);
    const Json identity = Json::parse(text);
    RunIdentity run{.definition = identity.at("definition"),
                    .data_digest = Digest::ParseHex(identity.at("data_digest").get<std::string>())};
    if (FormatIdentity(run) == text) return run;
  } catch (const Json::exception&) {
  } catch (const Error&) {
  }
  return std::nullopt;
}

}  // namespace

bool InspectStateDirectory(const fs::path& directory, RunIdentity& run) {
  FileSystem& file_system = GetPosixFileSystem();
  CheckIsNotOutputDirectory(directory);
  // Released at once; the store takes the lock for good.
  if (fs::exists(directory)) file_system.LockDirectory(directory);
  if (std::optional<RunIdentity> stored = ReadIdentity(directory / kIdentityFileName)) {
    stored->numerics_fingerprint = run.numerics_fingerprint;
    MergeRunIdentity(run, *stored, "the state directory " + directory.string());
  }
  return fs::exists(directory / kIdentityFileName);
}

void CheckStateDirectoryCapacity(const fs::path& directory, uint64_t required_bytes) {
  CheckIsWritable(directory);
  CheckFreeSpace(GetPosixFileSystem(), directory, required_bytes);
}

void WriteContactFiles(const fs::path& directory, const std::string& local_address) {
  WriteTextFile(directory / "pid", fmt::format("{}\n", getpid()));
  WriteTextFile(directory / kAddressFileName, local_address + "\n");
}

void PrepareStateDirectory(const fs::path& directory, const RunIdentity& run,
                           const std::string& local_address) {
  FileSystem& file_system = GetPosixFileSystem();
  CreatePrivateStateDirectory(directory);
  WriteContactFiles(directory, local_address);
  if (!ReadIdentity(directory / kIdentityFileName)) {
    ReplaceFile(file_system, fs::absolute(directory / kIdentityFileName),
                [&](File& file) { file.Write(0, AsBytes(FormatIdentity(run))); });
  }
}

}  // namespace farpipe
