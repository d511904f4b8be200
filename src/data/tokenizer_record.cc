#include "data/tokenizer_record.h"

#include <nlohmann/json.hpp>
#include <utility>

#include "base/permissions.h"
#include "base/serialize.h"
#include "base/text_file.h"
#include "data/added_tokens.h"
#include "data/read_only_file.h"
#include "data/tokenizer_merge.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

constexpr const char* kDirectoryName = "tokenizer";
// For shards that name a tokenizer whose file is not beside them.
constexpr const char* kIdentityFileName = "identity.json";
// The whole record after its digest, which one rename replaces. The other files are a second copy,
// in the form of a corpus, and the only one up to release 0.3.0.
constexpr const char* kRecordFileName = "record";
constexpr size_t kChecksumSize = 32;

TokenizerIdentity ReadIdentity(const fs::path& path) try {
  const auto identity = nlohmann::json::parse(ReadTextFile(path));
  return {Digest::ParseHex(identity.at("digest").get<std::string>()), identity.at("vocab_size"),
          identity.at("end_token_id")};
} catch (const nlohmann::json::exception& error) {
  throw Error("{} is malformed: {:.200}", path.string(), error.what());
}

// Both return an empty result if their copy is missing, or is known to be damaged.
DataTokenizer ReadVerifiedCopy(const fs::path& directory) try {
  const std::string text = ReadTextFile(directory / kRecordFileName);
  if (text.size() < kChecksumSize) return {};
  const ByteSpan payload = AsBytes(text).subspan(kChecksumSize);
  if (!text.starts_with(ComputeDigest(payload).ToHex())) return {};
  auto tokenizer = Deserialize<DataTokenizer>(payload, "record of the tokenizer");
  if (tokenizer.file) tokenizer.file->name = directory / tokenizer.file->name;
  for (TokenizerVersion& version : tokenizer.earlier_versions) {
    version.file.name = directory / version.file.name;
  }
  return tokenizer;
} catch (const Error&) {
  return {};
}

DataTokenizer ReadPlainCopy(const fs::path& directory) try {
  if (const auto path = FindTokenizerFile(directory)) {
    const TokenizerFile file = ReadStoredTokenizerFile(*path);
    ReadChatTemplates(file);  // Throws if the settings are malformed.
    return {.file = file};
  }
  return {.identity = ReadIdentity(directory / kIdentityFileName)};
} catch (const Error&) {
  return {};
}

Bytes SerializeRecord(DataTokenizer tokenizer) {
  if (auto& file = tokenizer.file) {
    file->name = file->IsJson() ? kTokenizerJsonFileName : kSentencePieceFileName;
    for (TokenizerVersion& version : tokenizer.earlier_versions) version.file.name = file->name;
    tokenizer.identity.reset();
  }
  return Serialize(tokenizer);
}

void WritePlainCopy(const DataTokenizer& tokenizer, const fs::path& directory) {
  for (const char* name : {kSentencePieceFileName, kTokenizerJsonFileName, kTokenizerConfigFileName,
                           kDocumentTokensFileName, kTokenizerSourceDirectoryName}) {
    fs::remove_all(directory / name);
  }
  if (tokenizer.file) {
    WriteTokenizerFile(*tokenizer.file, directory);
  } else if (const auto& identity = tokenizer.identity) {
    const nlohmann::json values = {{"digest", identity->digest.ToHex()},
                                   {"vocab_size", identity->vocab_size},
                                   {"end_token_id", identity->end_of_document_id}};
    WriteTextFile(directory / kIdentityFileName, values.dump() + "\n");
  }
}

// `record` must have a file.
void MergeRunSettings(const TokenizerFile& corpus, const RunLineage& lineage,
                      DataTokenizer& record) {
  TokenizerFile& current = record.file.value();
  if (record.run_keys.empty()) {  // The plain copy names no runs.
    record.run_keys = {lineage.earlier_keys.begin(), lineage.earlier_keys.end()};
    if (record.run_keys.empty()) record.run_keys = {lineage.key};
  }
  if (record.run_keys.contains(lineage.key)) return MergeCorpusSettings(corpus, current);
  if (record.FindRunFile(lineage.key) != nullptr) return;  // An earlier run is being replayed.
  const TokenizerFile* parent = record.FindRunFile(lineage.parent_key);
  TokenizerFile merged = parent != nullptr ? *parent : current;
  MergeCorpusSettings(corpus, merged);
  if (Serialize(merged) != Serialize(current)) {
    record.earlier_versions.push_back(
        {std::exchange(current, std::move(merged)), std::exchange(record.run_keys, {})});
  }
  record.run_keys.insert(lineage.key);
}

// Returns what the record in `directory` holds once it includes `tokenizer`.
DataTokenizer MergeWithRecord(const DataTokenizer& tokenizer, const fs::path& directory,
                              const RunLineage& lineage) {
  DataTokenizer record = ReadVerifiedCopy(directory);
  if (!record.FindDigest()) {
    record = ReadPlainCopy(directory);
    // The headers of the run's shards prove the unverified copy wrong.
    if (tokenizer.identity && record.DiffersFrom(tokenizer)) {
      if (!record.file || !tokenizer.file) return tokenizer;
      record.file->name = tokenizer.file->name;
      record.file->content = tokenizer.file->content;
    }
  }
  if (record.DiffersFrom(tokenizer)) return record;
  if (!record.file) return tokenizer;
  if (tokenizer.file) MergeRunSettings(*tokenizer.file, lineage, record);
  return record;
}

}  // namespace

DataTokenizer ReadRecordedTokenizer(const fs::path& run_directory) {
  for (const auto read_copy : {ReadVerifiedCopy, ReadPlainCopy}) {
    DataTokenizer tokenizer = read_copy(run_directory / kDirectoryName);
    if (tokenizer.FindDigest()) return tokenizer;
  }
  std::error_code ignored;
  const fs::path group = fs::canonical(run_directory, ignored).parent_path();
  if (group.filename() != "parents" && group.filename() != "pinned") return {};
  // The record of `train` is beside its state directory.
  const fs::path owner = group.parent_path();
  return ReadRecordedTokenizer(fs::exists(owner / kDirectoryName, ignored) ? owner
                                                                           : owner.parent_path());
}

void RecordTokenizer(const DataTokenizer& tokenizer, const fs::path& run_directory,
                     const RunLineage& lineage) {
  const fs::path directory = run_directory / kDirectoryName;
  if (!tokenizer.FindDigest()) return;
  const DataTokenizer record = MergeWithRecord(tokenizer, directory, lineage);
  const Bytes payload = SerializeRecord(record);
  const DataTokenizer plain_copy = ReadPlainCopy(directory);
  const bool has_plain_copy =
      record.file ? SerializeRecord(plain_copy) == SerializeRecord({.file = record.file})
                  : plain_copy.FindDigest() == record.FindDigest();
  if (has_plain_copy && SerializeRecord(ReadVerifiedCopy(directory)) == payload) return;
  fs::create_directory(directory);
  DenyOtherUsers(directory);  // A trained vocabulary holds words of the data.
  WriteTextFile(directory / kRecordFileName,
                ComputeDigest(payload).ToHex().append(AsText(payload)));
  ReadOnlyFile(directory).SyncContent();
  if (!has_plain_copy) WritePlainCopy(record, directory);
  ReadOnlyFile(directory).SyncContent();
  ReadOnlyFile(run_directory).SyncContent();
}

bool ContradictsRecord(const fs::path& run_directory, const DataTokenizer& tokenizer) {
  return tokenizer.DiffersFrom(tokenizer.identity ? ReadVerifiedCopy(run_directory / kDirectoryName)
                                                  : ReadRecordedTokenizer(run_directory));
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
  if (recorded.file && tokenizer.file) {
    CheckSameStartToken(*recorded.file, *tokenizer.file);
    // Only rendered chats replace the recorded template.
    if (tokenizer.file->ParsesSpecialTokens()) {
      CheckSameChatTemplate(*recorded.file, *tokenizer.file);
    }
    const FileContents& files = recorded.file->source_files;
    if (const auto source = files.find(kTokenizerJsonFileName);
        source != files.end() && tokenizer.file->ParsesSpecialTokens() &&
        source->second != tokenizer.file->content) {
      const fs::path directory = fs::path(recorded.file->name).parent_path();
      CheckVocabulariesAgree(
          *tokenizer.file,
          {directory / kTokenizerSourceDirectoryName / source->first, source->second});
    }
  }
  if (!recorded.file && !checkpoint_directory.empty()) {
    AdoptCheckpointTokenizer(checkpoint_directory, tokenizer);
  }
}

void CheckRunAddedTokens(const fs::path& run_directory, const DataTokenizer& tokenizer) {
  if (!tokenizer.file) return;
  CheckAddedTokensAreKnown(*tokenizer.file, *tokenizer.file);
  if (const DataTokenizer recorded = ReadRecordedTokenizer(run_directory); recorded.file) {
    CheckAddedTokensAreKnown(*tokenizer.file, *recorded.file);
    CheckRunKeepsAddedTokens(*tokenizer.file, *recorded.file);
  }
}

}  // namespace farpipe
