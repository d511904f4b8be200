#include "data/token_file_list.h"

#include <algorithm>
#include <map>

#include "base/serialize.h"
#include "data/file_identity.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

fs::path FindCommonDirectory(const std::vector<Shard>& shards) {
  std::string_view prefix = shards.empty() ? std::string_view() : shards.front().file->name();
  for (const Shard& shard : shards) {
    prefix = {prefix.begin(), std::ranges::mismatch(prefix, shard.file->name()).in1};
  }
  return fs::path(prefix).parent_path();
}

bool HasName(const std::string& path, const TokenFile& file) {
  return path == file.name || path.ends_with("/" + file.name);
}

std::string DescribeAbsentFile(const TokenFile& file,
                               const std::vector<CandidateFile>& candidates) {
  for (const CandidateFile& candidate : candidates) {
    if (!HasName(candidate.path, file)) continue;
    return fmt::format("the run's token file {} has changed{}", candidate.path,
                       candidate.identity && candidate.identity->first != file.token_count
                           ? fmt::format(": it has {} tokens instead of {}",
                                         candidate.identity->first, file.token_count)
                           : "");
  }
  return fmt::format("the run's token file {} ({} tokens) is missing", file.name, file.token_count);
}

std::optional<std::vector<std::string>> FindPrefix(const std::vector<CandidateFile>& candidates,
                                                   int64_t token_count) {
  std::vector<std::string> paths;
  for (const CandidateFile& candidate : candidates) {
    if (token_count <= 0 || !candidate.identity) break;
    paths.push_back(candidate.path);
    token_count -= candidate.identity->first;
  }
  return token_count == 0 ? std::optional(paths) : std::nullopt;
}

// Returns the ranges of `next` that `earlier` lacks, or nothing unless `next` has all its files.
std::optional<std::vector<TokenRange>> ListAddedRanges(const SourceFiles& earlier,
                                                       const SourceFiles& next) {
  std::vector<TokenRange> ranges;
  auto expected = earlier.files.begin();
  int64_t position = 0;
  for (const TokenFile& file : next.files) {
    if (expected != earlier.files.end() && GetIdentity(*expected) == GetIdentity(file)) {
      ++expected;
    } else if (!ranges.empty() && ranges.back().start + ranges.back().token_count == position) {
      ranges.back().token_count += file.token_count;
    } else if (file.token_count > 0) {
      ranges.push_back({position, file.token_count});
    }
    position += file.token_count;
  }
  return expected == earlier.files.end() ? std::optional(ranges) : std::nullopt;
}

}  // namespace

int64_t SourceFiles::CountTokens() const {
  int64_t count = 0;
  for (const TokenFile& file : files) count += file.token_count;
  return count;
}

std::vector<TokenFileList> ParseTokenFileLists(const InputRecord& record) {
  std::vector<TokenFileList> lists;
  for (const InputReference& reference : record.references) {
    const auto object = record.objects.find(reference.digest);
    if (reference.kind != InputKind::kTokenFiles || object == record.objects.end()) continue;
    lists.push_back(Deserialize<TokenFileList>(AsBytes(object->second), "list of token files"));
  }
  return lists;
}

void WriteTokenFileList(const fs::path& directory, const TokenFileList& list) {
  InputRecord record;
  record.AddObject(InputKind::kTokenFiles, list.data_digest, 0,
                   std::string(AsText(Serialize(list))));
  WriteInputRecord(directory, record);
}

SourceFiles ListSourceFiles(const TokenStream& stream) {
  const ShardSequence& sequence = stream.files();
  const fs::path directory = FindCommonDirectory(sequence.shards());
  SourceFiles source{stream.digest()};
  constexpr size_t kPrefetchDistance = 16;
  for (const Shard& shard : sequence.shards()) {
    const int64_t start = sequence.GetShardStart(source.files.size());
    const size_t next_index = source.files.size() + 1;
    for (size_t index = next_index;
         index < std::min(next_index + kPrefetchDistance, sequence.shards().size()); ++index) {
      const int64_t position = sequence.GetShardStart(index);
      if (position < stream.token_count()) stream.PrefetchTokens(position, 1, /*is_urgent=*/false);
    }
    source.files.push_back({fs::path(shard.file->name()).lexically_proximate(directory),
                            shard.token_count, ReadIdentity(shard).second,
                            stream.ComputeRangeDigest(start, start + shard.token_count)});
  }
  return source;
}

bool HasRecordedLayout(const ShardSequence& files, const SourceFiles& recorded) {
  return std::ranges::equal(files.shards(), recorded.files, {}, ReadIdentity, GetIdentity);
}

std::optional<std::vector<std::string>> FindRecordedFiles(const SourceFiles& recorded,
                                                          const std::vector<std::string>& paths,
                                                          std::string& mismatch) {
  const std::vector<CandidateFile> candidates = ReadCandidates(paths);
  std::multimap<FileIdentity, std::string> unused;
  for (const CandidateFile& candidate : candidates) {
    if (candidate.identity) unused.emplace(*candidate.identity, candidate.path);
  }
  std::vector<std::string> selected;
  for (const TokenFile& file : recorded.files) {
    const auto [first, last] = unused.equal_range(GetIdentity(file));
    if (first == last) {
      mismatch = DescribeAbsentFile(file, candidates);
      return FindPrefix(candidates, recorded.CountTokens());
    }
    const auto named =
        std::find_if(first, last, [&](const auto& entry) { return HasName(entry.second, file); });
    selected.push_back(unused.extract(named != last ? named : first).mapped());
  }
  return selected;
}

std::string DescribeChangedFile(const SourceFiles& recorded, const TokenStream& stream) {
  const ShardSequence& sequence = stream.files();
  if (stream.digest() == recorded.digest ||
      !std::ranges::equal(sequence.shards(), recorded.files, {}, &Shard::token_count,
                          &TokenFile::token_count)) {
    return "";
  }
  const std::vector<TokenFile> files = ListSourceFiles(stream).files;
  const auto changed =
      std::ranges::mismatch(files, recorded.files, {}, &TokenFile::digest, &TokenFile::digest).in1;
  if (changed == files.end()) return "";
  return fmt::format("the run's token file {} has changed",
                     sequence.shards()[changed - files.begin()].file->name());
}

std::vector<SourceGrowth> ListGrownSources(const std::vector<TokenFileList>& earlier_lists,
                                           const TokenFileList& next) {
  std::vector<SourceGrowth> growths;
  for (const SourceFiles& source : next.sources) {
    for (const TokenFileList& list : earlier_lists) {
      for (const SourceFiles& earlier : list.sources) {
        const auto ranges = ListAddedRanges(earlier, source);
        if (earlier.files.empty() || !ranges || ranges->empty()) continue;
        growths.push_back({earlier.digest, source.digest, earlier.CountTokens(), *ranges});
      }
    }
  }
  return growths;
}

}  // namespace farpipe
