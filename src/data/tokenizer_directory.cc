#include "data/tokenizer_directory.h"

#include <nlohmann/json.hpp>

#include "base/permissions.h"
#include "base/serialize.h"
#include "base/text_file.h"
#include "data/read_only_file.h"
#include "data/tokenizer_merge.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

// For shards that name a tokenizer whose file is not beside them.
constexpr const char* kIdentityFileName = "identity.json";
constexpr const char* kRecordFileName = "record";
constexpr size_t kChecksumSize = 32;

TokenizerIdentity ReadIdentity(const fs::path& path) try {
  const auto identity = nlohmann::json::parse(ReadTextFile(path));
  return {Digest::ParseHex(identity.at("digest").get<std::string>()), identity.at("vocab_size"),
          identity.at("end_token_id")};
} catch (const nlohmann::json::exception& error) {
  throw Error("{} is malformed: {:.200}", path.string(), error.what());
}

}  // namespace

fs::path GetPlainCopyDirectory(const fs::path& directory) { return directory / "tokenizer"; }

LegacyTokenizerRecord ReadLegacyTokenizerRecord(const fs::path& directory) try {
  const std::string text = ReadTextFile(GetPlainCopyDirectory(directory) / kRecordFileName);
  if (text.size() < kChecksumSize) return {};
  const ByteSpan payload = AsBytes(text).subspan(kChecksumSize);
  if (!text.starts_with(ComputeDigest(payload).ToHex())) return {};
  return Deserialize<LegacyTokenizerRecord>(payload, "record of the tokenizer");
} catch (const Error&) {
  return {};
}

DataTokenizer ReadPlainTokenizerCopy(const fs::path& directory) try {
  if (const auto path = FindTokenizerFile(GetPlainCopyDirectory(directory))) {
    const TokenizerFile file = ReadStoredTokenizerFile(*path);
    ReadChatTemplates(file);  // Throws if the settings are malformed.
    return {.file = file};
  }
  return {.identity = ReadIdentity(GetPlainCopyDirectory(directory) / kIdentityFileName)};
} catch (const Error&) {
  return {};
}

void WritePlainTokenizerCopy(const DataTokenizer& tokenizer, const fs::path& directory) {
  const fs::path copy_directory = GetPlainCopyDirectory(directory);
  fs::create_directory(copy_directory);
  DenyOtherUsers(copy_directory);  // A trained vocabulary holds words of the data.
  for (const char* name : {kSentencePieceFileName, kTokenizerJsonFileName, kTokenizerConfigFileName,
                           kDocumentTokensFileName, kTokenizerSourceDirectoryName}) {
    fs::remove_all(copy_directory / name);
  }
  if (tokenizer.file) {
    WriteTokenizerFile(*tokenizer.file, copy_directory);
  } else if (const auto& identity = tokenizer.identity) {
    const nlohmann::json values = {{"digest", identity->digest.ToHex()},
                                   {"vocab_size", identity->vocab_size},
                                   {"end_token_id", identity->end_of_document_id}};
    WriteTextFile(copy_directory / kIdentityFileName, values.dump() + "\n");
  }
  ReadOnlyFile(copy_directory).SyncContent();
  ReadOnlyFile(directory).SyncContent();
}

}  // namespace farpipe
