#include "data/tokenizer_record.h"

#include <nlohmann/json.hpp>

#include "base/permissions.h"
#include "base/text_file.h"
#include "data/read_only_file.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

constexpr const char* kDirectoryName = "tokenizer";
// For shards that name a tokenizer whose file is not beside them.
constexpr const char* kIdentityFileName = "identity.json";

TokenizerIdentity ReadIdentity(const fs::path& path) try {
  const auto identity = nlohmann::json::parse(ReadTextFile(path));
  return {Digest::ParseHex(identity.at("digest").get<std::string>()), identity.at("vocab_size"),
          identity.at("end_token_id")};
} catch (const nlohmann::json::exception& error) {
  throw Error("{} is malformed: {:.200}", path.string(), error.what());
}

}  // namespace

DataTokenizer ReadRecordedTokenizer(const fs::path& run_directory) {
  const fs::path directory = run_directory / kDirectoryName;
  if (const auto path = FindTokenizerFile(directory)) {
    return {.file = ReadStoredTokenizerFile(*path)};
  }
  if (std::error_code ignored; fs::exists(directory / kIdentityFileName, ignored)) {
    return {.identity = ReadIdentity(directory / kIdentityFileName)};
  }
  std::error_code ignored;
  const fs::path group = fs::canonical(run_directory, ignored).parent_path();
  if (group.filename() != "parents" && group.filename() != "pinned") return {};
  // The record of `train` is beside its state directory.
  const fs::path owner = group.parent_path();
  return ReadRecordedTokenizer(fs::exists(owner / kDirectoryName, ignored) ? owner
                                                                           : owner.parent_path());
}

void RecordTokenizer(const DataTokenizer& tokenizer, const fs::path& run_directory) {
  const fs::path directory = run_directory / kDirectoryName;
  if (!tokenizer.FindDigest() || FindTokenizerFile(directory)) return;
  fs::create_directory(directory);
  DenyOtherUsers(directory);  // A trained vocabulary holds words of the data.
  if (tokenizer.file) {
    WriteTokenizerFile(*tokenizer.file, directory);
  } else if (const auto& identity = tokenizer.identity) {
    const nlohmann::json values = {{"digest", identity->digest.ToHex()},
                                   {"vocab_size", identity->vocab_size},
                                   {"end_token_id", identity->end_of_document_id}};
    WriteTextFile(directory / kIdentityFileName, values.dump() + "\n");
  }
  ReadOnlyFile(directory).SyncContent();
  ReadOnlyFile(run_directory).SyncContent();
}

void ResolveRunTokenizer(const fs::path& run_directory, const fs::path& checkpoint_directory,
                         DataTokenizer& tokenizer) {
  const DataTokenizer recorded =
      run_directory.empty() ? DataTokenizer() : ReadRecordedTokenizer(run_directory);
  if (recorded.DiffersFrom(tokenizer)) {
    throw Error(
        "data.train belongs to another tokenizer than the run in {}; prepare it with {}, or start "
        "a new run in another directory",
        run_directory.string(),
        recorded.file ? "--tokenizer " + recorded.file->name : "the tokenizer of the run's data");
  }
  if (!recorded.file && !checkpoint_directory.empty()) {
    AdoptCheckpointTokenizer(checkpoint_directory, tokenizer);
  }
}

}  // namespace farpipe
