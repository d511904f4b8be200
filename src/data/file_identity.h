#pragma once

// Recognizes a token file under any name, by its token count and the digest of its first tokens.

#include "data/token_file_list.h"

namespace farpipe {

using FileIdentity = std::pair<int64_t, Digest>;

FileIdentity GetIdentity(const TokenFile& file);
FileIdentity ReadIdentity(const Shard& shard);

// A file that a pattern matches. One that is still being copied cannot be opened.
struct CandidateFile {
  std::string path;
  std::optional<FileIdentity> identity;
};

std::vector<CandidateFile> ReadCandidates(const std::vector<std::string>& paths);

// Returns those of `paths` that have the identity of a file of `sources`.
std::vector<std::string> FilterRecordedFiles(std::span<const SourceFiles> sources,
                                             const std::vector<std::string>& paths);

}  // namespace farpipe
