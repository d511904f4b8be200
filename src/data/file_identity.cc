#include "data/file_identity.h"

#include <algorithm>
#include <set>

#include "base/error.h"
#include "data/remote_file.h"

namespace farpipe {

constexpr int64_t kHeadTokenCount = 1024;

FileIdentity GetIdentity(const TokenFile& file) { return {file.token_count, file.head_digest}; }

FileIdentity ReadIdentity(const Shard& shard) {
  std::vector<int32_t> head(std::min(kHeadTokenCount, shard.token_count));
  if (!head.empty()) shard.ReadTokens(0, head);
  return {shard.token_count, ComputeDigest(AsBytes(std::span(head)))};
}

std::vector<CandidateFile> ReadCandidates(const std::vector<std::string>& paths) {
  std::vector<CandidateFile> candidates;
  for (const std::string& path : paths) {
    PrefetchHeaders(paths, candidates.size());
    CandidateFile& candidate = candidates.emplace_back(CandidateFile{path});
    try {
      candidate.identity = ReadIdentity(OpenShard(path));
    } catch (const RemoteReadError&) {
      throw;
    } catch (const Error&) {
      continue;  // The caller reports it if the run needs this file.
    }
  }
  return candidates;
}

std::vector<std::string> FilterRecordedFiles(std::span<const SourceFiles> sources,
                                             const std::vector<std::string>& paths) {
  std::multiset<FileIdentity> unused;
  for (const SourceFiles& source : sources) {
    for (const TokenFile& file : source.files) unused.insert(GetIdentity(file));
  }
  std::vector<std::string> selected;
  for (const auto& [path, identity] : ReadCandidates(paths)) {
    if (identity && !unused.extract(*identity).empty()) selected.push_back(path);
  }
  return selected;
}

}  // namespace farpipe
