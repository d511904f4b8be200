#pragma once

// The token files of a run, and how they are found among the files that its patterns match now.

#include <optional>
#include <string>
#include <vector>

#include "base/digest.h"
#include "data/input_record.h"
#include "data/mixture.h"
#include "data/token_stream.h"

namespace farpipe {

struct TokenFile {
  std::string name;  // Relative to the common directory of its source's files.
  int64_t token_count = 0;
  Digest head_digest;  // Of its first tokens. With `token_count`, it identifies a renamed file.
  Digest digest;       // TokenStream::ComputeRangeDigest of its tokens.
  FARPIPE_FIELDS(name, token_count, head_digest, digest)
};

// The files of one token sequence, in its order.
struct SourceFiles {
  Digest digest;
  std::vector<TokenFile> files;
  FARPIPE_FIELDS(digest, files)

  int64_t CountTokens() const;
};

struct TokenFileList {
  Digest data_digest;
  std::vector<SourceFiles> sources;  // Those of the Mixture, and then the validation data.
  FARPIPE_FIELDS(data_digest, sources)
};

std::vector<TokenFileList> ParseTokenFileLists(const InputRecord& record);
// Durably adds `list` to the InputRecord of `directory`. Throws Error.
void WriteTokenFileList(const std::filesystem::path& directory, const TokenFileList& list);

// Reads up to two blocks of each file of `stream`.
SourceFiles ListSourceFiles(const TokenStream& stream);
// Whether `files` have the token counts and the first tokens of `recorded`, in its order.
bool HasRecordedLayout(const ShardSequence& files, const SourceFiles& recorded);

// Returns those of `paths` that seem to hold the tokens of `recorded`, in its order: the recorded
// files under any names, or else the first files if they have its token count. The caller verifies
// their digest. Sets `mismatch`, naming the file, if a recorded file is not among `paths`.
std::optional<std::vector<std::string>> FindRecordedFiles(const SourceFiles& recorded,
                                                          const std::vector<std::string>& paths,
                                                          std::string& mismatch);

// Names the first file of `stream` whose tokens differ from `recorded`. Empty if there is none, or
// if the files have other token counts.
std::string DescribeChangedFile(const SourceFiles& recorded, const TokenStream& stream);

// Returns each source of `next` that has all files of a source of `earlier_lists` in their order,
// and further ones.
std::vector<SourceGrowth> ListGrownSources(const std::vector<TokenFileList>& earlier_lists,
                                           const TokenFileList& next);

}  // namespace farpipe
