#include "data/tokenizer_record.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "base/serialize.h"
#include "base/text_file.h"
#include "data/added_tokens.h"
#include "data/read_only_file.h"
#include "data/tokenizer_directory.h"
#include "data/tokenizer_merge.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

using Coverage = TokenizerCoverage;

// Marks that the references supersede tokenizer/.
constexpr const char* kConvertedFileName = "converted";
// Until then, this owner stands for every run that an earlier release's record does not name.
constexpr Digest kAnyRunKey{UINT64_MAX, UINT64_MAX};

// The bits of InputReference::rank. They are stored.
enum RankBit : uint8_t {
  kVerifiedBit = 1,
  kSettingsBit = 2,
  kTemplateBit = 4,
  kPartialBit = 8,
  kWholeBit = 16,
  kFileBit = 32,
};

int ComputeRank(const DataTokenizer& tokenizer, Coverage coverage) {
  int rank = coverage == Coverage::kComplete ? kVerifiedBit : 0;
  if (coverage == Coverage::kPartial) rank |= kPartialBit;
  if (coverage >= Coverage::kUnverified) rank |= kWholeBit;
  if (!tokenizer.file) return rank;
  if (tokenizer.file->content.empty()) return rank | kSettingsBit;
  if (HasTokenizerSettings(tokenizer.file->source_files)) rank |= kSettingsBit;
  if (!ReadChatTemplates(*tokenizer.file).empty()) rank |= kTemplateBit;
  return rank | kFileBit;
}

Coverage GetCoverage(int rank) {
  if ((rank & kWholeBit) == 0)
    return (rank & kPartialBit) != 0 ? Coverage::kPartial : Coverage::kStale;
  return (rank & kVerifiedBit) != 0 ? Coverage::kComplete : Coverage::kUnverified;
}

// The result does not depend on where the files are.
std::string EncodeTokenizer(DataTokenizer tokenizer) {
  if (auto& file = tokenizer.file; file && !file->content.empty()) {
    file->name = file->IsJson() ? kTokenizerJsonFileName : kSentencePieceFileName;
    tokenizer.identity.reset();
  }
  return std::string(AsText(Serialize(tokenizer)));
}

void AddTokenizer(const DataTokenizer& tokenizer, Digest run_key, Coverage coverage,
                  InputRecord& record) {
  record.AddObject(InputKind::kTokenizer, run_key, ComputeRank(tokenizer, coverage),
                   EncodeTokenizer(tokenizer));
}

RunTokenizer DecodeTokenizer(const InputRecord& record, const InputReference& reference) {
  RunTokenizer run{.coverage = GetCoverage(reference.rank), .reference = reference};
  if (const auto object = record.objects.find(reference.digest); object != record.objects.end()) {
    run.tokenizer = Deserialize<DataTokenizer>(AsBytes(object->second), "recorded tokenizer");
    run.checkpoint_files = TakeCheckpointFiles(run.tokenizer.file);
    run.is_intact = true;
  }
  return run;
}

// Returns the greatest reference that `is_eligible`.
RunTokenizer FindBestTokenizer(const InputRecord& record,
                               const std::function<bool(const InputReference&)>& is_eligible) {
  const InputReference* best = nullptr;
  for (const InputReference& reference : record.references) {
    if (reference.kind == InputKind::kTokenizer && is_eligible(reference) &&
        (best == nullptr ||
         std::tie(reference.rank, reference.digest) > std::tie(best->rank, best->digest))) {
      best = &reference;
    }
  }
  return best != nullptr ? DecodeTokenizer(record, *best) : RunTokenizer();
}

bool IsConverted(const fs::path& directory) {
  std::error_code ignored;
  return fs::exists(GetInputDirectory(directory) / kConvertedFileName, ignored);
}

void AddLegacyTokenizers(const fs::path& directory, InputRecord& record) {
  const LegacyTokenizerRecord legacy = ReadLegacyTokenizerRecord(directory);
  const DataTokenizer latest{legacy.identity, legacy.file};
  if (!latest.FindDigest()) {
    if (const DataTokenizer plain = ReadPlainTokenizerCopy(directory); plain.FindDigest()) {
      AddTokenizer(plain, kAnyRunKey, Coverage::kUnverified, record);
    }
    return;
  }
  const Coverage coverage = legacy.is_partial ? Coverage::kPartial : Coverage::kComplete;
  for (const auto& [file, run_keys] : legacy.earlier_versions) {
    for (const Digest key : run_keys) AddTokenizer({.file = file}, key, coverage, record);
  }
  for (const Digest key : legacy.run_keys) AddTokenizer(latest, key, coverage, record);
  AddTokenizer(latest, kAnyRunKey,
               legacy.run_keys.empty() ? Coverage::kUnverified : Coverage::kStale, record);
}

// Gives each run of `lineage` that has no reference the one of kAnyRunKey, and removes that.
void AssignLegacyTokenizer(const RunLineage& lineage, InputRecord& record) {
  std::vector<Digest> keys = lineage.earlier_keys;
  keys.push_back(lineage.key);
  for (const Digest key : keys) {
    if (std::optional<InputReference> reference = FindRunTokenizer(record, key).reference) {
      reference->owner = key;
      record.references.insert(*reference);
    }
  }
  std::erase_if(record.references,
                [](const InputReference& reference) { return reference.owner == kAnyRunKey; });
}

// Returns `base` with the settings of `data`.
DataTokenizer MergeDataSettings(const RunTokenizer& base, const DataTokenizer& data) {
  DataTokenizer merged = base.tokenizer;
  // The headers of the run's shards prove a copy without a checksum wrong.
  if (base.coverage == Coverage::kUnverified && data.identity && merged.DiffersFrom(data)) {
    if (!merged.file || !data.file) return data;
    merged.file->name = data.file->name;
    merged.file->content = data.file->content;
  }
  if (merged.DiffersFrom(data)) return merged;
  if (!merged.file) return data.FindDigest() ? data : merged;
  if (data.file) {
    MergeCorpusSettings(*data.file, *merged.file);
  } else if (data.identity && data.identity->layout) {
    TokenizerFile of_headers;
    AdoptDocumentTokens(*data.identity, of_headers);
    MergeCorpusSettings(of_headers, *merged.file);
  }
  return merged;
}

void AddRunTokenizer(DataTokenizer data, bool lacks_chat_settings, const RunLineage& lineage,
                     InputRecord& record) {
  const auto is_whole = [](const RunTokenizer& run) {
    return run.is_intact && run.coverage >= Coverage::kUnverified;
  };
  const bool is_fork = !lineage.earlier_keys.empty();
  const RunTokenizer own = FindRunTokenizer(record, lineage.key);
  RunTokenizer base;
  if (is_whole(own)) {
    base = own;
  } else if (is_fork) {
    base = FindRunTokenizer(record, lineage.parent_key);
  }
  FileContents checkpoint_files = TakeCheckpointFiles(data.file);
  if (!base.checkpoint_files.empty()) checkpoint_files = base.checkpoint_files;
  DataTokenizer merged = MergeDataSettings(base, data);
  const bool has_earlier_chats = base.tokenizer.file && base.tokenizer.file->ParsesSpecialTokens();
  const bool may_lack_template = lacks_chat_settings && !has_earlier_chats &&
                                 (!merged.file || ReadChatTemplates(*merged.file).empty());
  const Coverage coverage =
      !may_lack_template && (is_whole(base) || (!is_fork && !lineage.lacks_checkpoint))
          ? Coverage::kComplete
          : Coverage::kPartial;
  if (!checkpoint_files.empty() && !base.tokenizer.file) {
    AddCheckpointFiles(checkpoint_files, merged.file);
  }
  if (!own.reference || ComputeRank(merged, coverage) > own.reference->rank) {
    AddTokenizer(merged, lineage.key, coverage, record);
  }
  RestoreTokenizerObject(merged, record);
}

// The plain copy says which of the runs is the current one.
RunTokenizer ReadCurrentTokenizer(const fs::path& directory) {
  const InputRecord record = ReadTokenizerRecord(directory);
  const Digest digest = ComputeDigest(AsBytes(EncodeTokenizer(ReadPlainTokenizerCopy(directory))));
  RunTokenizer run = FindBestTokenizer(
      record, [&](const InputReference& reference) { return reference.digest == digest; });
  if (!run.tokenizer.FindDigest()) run = FindAnyTokenizer(record);
  if (auto& file = run.tokenizer.file) file->name = GetPlainCopyDirectory(directory) / file->name;
  return run;
}

}  // namespace

InputRecord ReadTokenizerRecord(const fs::path& directory) {
  InputRecord record = ReadStoredInputs(directory, InputKind::kTokenizer);
  if (!IsConverted(directory)) AddLegacyTokenizers(directory, record);
  if (std::ranges::any_of(record.references, [&](const InputReference& reference) {
        return !record.objects.contains(reference.digest);
      })) {
    RestoreTokenizerObject(ReadPlainTokenizerCopy(directory), record);
  }
  return record;
}

InputRecord ReadInputRecord(const fs::path& directory) {
  InputRecord record = ReadTokenizerRecord(directory);
  record.MergeRecord(ReadStoredInputs(directory, InputKind::kTokenFiles));
  record.MergeRecord(ReadStoredInputs(directory, InputKind::kBlockIndex));
  return record;
}

RunTokenizer FindRunTokenizer(const InputRecord& record, Digest run_key) {
  const auto find_owned = [&](Digest key) {
    return FindBestTokenizer(
        record, [&](const InputReference& reference) { return reference.owner == key; });
  };
  RunTokenizer run = find_owned(run_key);
  return run.reference ? run : find_owned(kAnyRunKey);
}

RunTokenizer FindAnyTokenizer(const InputRecord& record) {
  return FindBestTokenizer(record, [&](const InputReference& reference) {
    if ((reference.rank & kFileBit) != 0) return record.objects.contains(reference.digest);
    return DecodeTokenizer(record, reference).tokenizer.identity.has_value();
  });
}

void CompleteFromLegacyRecord(const InputRecord& record, TokenizerFile& file) {
  std::optional<TokenizerFile> earlier = FindRunTokenizer(record, kAnyRunKey).tokenizer.file;
  if (!earlier) return;
  MergeCorpusSettings(file, *earlier);
  file = std::move(*earlier);
}

void RestoreTokenizerObject(const DataTokenizer& tokenizer, InputRecord& record) {
  std::string content = EncodeTokenizer(tokenizer);
  const Digest digest = ComputeDigest(AsBytes(content));
  if (std::ranges::count(record.references, digest, &InputReference::digest) > 0) {
    record.objects.try_emplace(digest, std::move(content));
  }
}

DataTokenizer ReadRecordedTokenizer(const fs::path& directory) {
  return ReadCurrentTokenizer(directory).tokenizer;
}

InputRecord ReadUnconvertedTokenizers(const fs::path& directory, const RunLineage& lineage) {
  if (IsConverted(directory)) return {};
  InputRecord record = ReadTokenizerRecord(directory);
  AssignLegacyTokenizer(lineage, record);
  return record;
}

void UpdateTokenizerRecord(const fs::path& directory, const RunLineage& lineage,
                           const DataTokenizer* data_tokenizer, bool lacks_chat_settings) try {
  InputRecord record = ReadTokenizerRecord(directory);
  AssignLegacyTokenizer(lineage, record);
  if (data_tokenizer != nullptr) {
    AddRunTokenizer(*data_tokenizer, lacks_chat_settings, lineage, record);
  }
  WriteInputRecord(directory, record);
  if (!IsConverted(directory)) {
    AppendTextFile(GetInputDirectory(directory) / kConvertedFileName, "");
    ReadOnlyFile(GetInputDirectory(directory)).SyncContent();
  }
  const DataTokenizer current = FindRunTokenizer(record, lineage.key).tokenizer;
  const DataTokenizer plain = ReadPlainTokenizerCopy(directory);
  const bool has_plain_copy = current.file ? EncodeTokenizer(plain) == EncodeTokenizer(current)
                                           : plain.FindDigest() == current.FindDigest();
  if (current.FindDigest() && !has_plain_copy) WritePlainTokenizerCopy(current, directory);
} catch (const fs::filesystem_error& error) {
  throw Error("cannot record the tokenizer: {}", error.what());
}

bool LacksChatSettings(const std::vector<Shard>& shards) {
  return std::ranges::any_of(shards, [](const Shard& shard) {
    return shard.tokenizer && shard.tokenizer->layout &&
           shard.tokenizer->layout->parses_special_tokens &&
           !FindTokenizerFile(fs::path(shard.file->name()).parent_path());
  });
}

bool ContradictsRecord(const fs::path& run_directory, const DataTokenizer& tokenizer) {
  const RunTokenizer recorded = ReadCurrentTokenizer(run_directory);
  return tokenizer.DiffersFrom(recorded.tokenizer) &&
         (!tokenizer.identity || recorded.coverage != Coverage::kUnverified);
}

void ResolveRunTokenizer(const fs::path& run_directory, const fs::path& checkpoint_directory,
                         DataTokenizer& tokenizer) {
  const RunTokenizer current =
      run_directory.empty() ? RunTokenizer() : ReadCurrentTokenizer(run_directory);
  const DataTokenizer& recorded = current.tokenizer;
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
  if ((!recorded.file || current.coverage == Coverage::kPartial) && !checkpoint_directory.empty()) {
    AdoptCheckpointTokenizer(checkpoint_directory, tokenizer);
  }
}

void CheckRunAddedTokens(const fs::path& run_directory, const DataTokenizer& tokenizer) {
  if (!tokenizer.file || tokenizer.file->content.empty()) return;
  CheckAddedTokensAreKnown(*tokenizer.file, *tokenizer.file);
  if (const DataTokenizer recorded = ReadRecordedTokenizer(run_directory); recorded.file) {
    CheckAddedTokensAreKnown(*tokenizer.file, *recorded.file);
    CheckRunKeepsAddedTokens(*tokenizer.file, *recorded.file);
  }
}

}  // namespace farpipe
