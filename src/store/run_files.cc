#include "store/run_files.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/text_file.h"
#include "config/run_definition.h"
#include "store/files.h"
#include "store/state_directories.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::ordered_json;

constexpr int kFormatVersion = 1;

std::string FormatWithChecksum(Json content) {
  const std::string checksum = ComputeDigest(AsBytes(content.dump())).ToHex();
  content.update({{"format_version", kFormatVersion}, {"checksum", checksum}});
  return content.dump(2) + "\n";
}

void WriteWithChecksum(const fs::path& path, const Json& content) {
  ReplaceFile(GetPosixFileSystem(), fs::absolute(path),
              [&](File& file) { file.Write(0, AsBytes(FormatWithChecksum(content))); });
}

// Returns nothing if the file is missing or damaged.
std::optional<Json> ReadWithChecksum(const fs::path& path) {
  try {
    const std::string text = ReadTextFile(path);
    Json content = Json::parse(text);
    content.erase("format_version");
    content.erase("checksum");
    if (FormatWithChecksum(content) == text) return content;
  } catch (const Json::exception&) {
  } catch (const Error&) {
  }
  return std::nullopt;
}

Digest ParseDigest(const Json& text) { return Digest::ParseHex(text.get<std::string>()); }

// Returns no run if the file is missing.
RunHistory ReadForks(const fs::path& path) {
  const std::optional<Json> content = ReadWithChecksum(path);
  if (!content && !fs::exists(path)) return {};
  if (!content) {
    throw Error("{} is damaged; replace it with the {} of another directory of the run",
                path.string(), kForksName);
  }
  RunHistory history;
  for (const Json& run : content->at("runs")) {
    const Json& data_digest = run.at("data_digest");
    history.push_back(
        {ParseDigest(run.at("run_id")), run.at("definition"),
         data_digest.is_null() ? std::nullopt : std::optional(ParseDigest(data_digest)),
         run.at("parent_index"), Step(run.at("fork_step").get<int64_t>()), run.at("is_live"),
         run.at("data_overrides")});
  }
  ValidateHistory(history);
  return history;
}

std::optional<RunRecord> ReadReportedRun(const fs::path& directory) {
  try {
    const Json run = Json::parse(ReadTextFile(directory / kRunName));
    return RunRecord{ParseDigest(run.at("run_id")), run.at("definition")};
  } catch (const Json::exception&) {
  } catch (const Error&) {
  }
  return std::nullopt;
}

}  // namespace

std::optional<RunRecord> ReadIdentity(const fs::path& directory) {
  const std::optional<Json> identity = ReadWithChecksum(directory / kIdentityName);
  if (!identity) return std::nullopt;
  const std::vector<std::string> definition = identity->at("definition");
  const Digest data_digest = ParseDigest(identity->at("data_digest"));
  return RunRecord{ComputeRunId(definition, data_digest), definition, data_digest};
}

void WriteIdentity(const fs::path& directory, const RunRecord& run) {
  WriteWithChecksum(directory / kIdentityName,
                    {{"definition", run.definition}, {"data_digest", run.data_digest->ToHex()}});
}

RunHistory ReadRunHistory(const fs::path& directory) {
  for (const char* name : {kPendingForksName, kForksName}) {
    if (RunHistory history = ReadForks(directory / name); !history.empty()) return history;
  }
  std::optional<RunRecord> run = ReadIdentity(directory);
  // A worker's run.json has no checksum, and the worker rewrites it.
  if (!run && !fs::exists(directory / kIdentityName)) run = ReadReportedRun(directory);
  return run ? RunHistory{*run} : RunHistory();
}

void WritePendingHistory(const fs::path& directory, const RunHistory& history) {
  Json runs = Json::array();
  for (const RunRecord& run : history) {
    runs.push_back({{"run_id", run.run_id.ToHex()},
                    {"parent_index", run.parent_index},
                    {"fork_step", run.fork_step.value()},
                    {"is_live", run.is_live},
                    {"data_digest", run.data_digest ? Json(run.data_digest->ToHex()) : Json()},
                    {"data_overrides", run.data_overrides},
                    {"definition", run.definition}});
  }
  WriteWithChecksum(directory / kPendingForksName, {{"runs", runs}});
}

int ReadCurrentRunIndex(const fs::path& directory) {
  return std::max(static_cast<int>(ReadForks(directory / kForksName).size()) - 1, 0);
}

fs::path GetParentDirectory(const fs::path& directory, int run_index) {
  return directory / "parents" / std::to_string(run_index);
}

}  // namespace farpipe
