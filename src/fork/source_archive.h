#pragma once

#include <filesystem>
#include <string>

#include "archive/archive_reader.h"
#include "base/scratch_directory.h"

namespace farpipe {

// Whether the SOURCE of a command names an archive, and no output directory or state directory.
bool IsSourceArchive(const std::string& source);

// An archive that `export`, `evaluate`, `generate` or `fork --output` reads. Nothing is written to
// it. Thread-safe.
class SourceArchive {
 public:
  // Warns of the damaged steps. Throws Error if the archive has no complete step.
  explicit SourceArchive(const std::string& location);

  const ArchiveReader& reader() const { return reader_; }
  // A temporary directory with the history, the inputs and the [data] table of the archived run, as
  // its output directory would have them. It has no commit and no checkpoint.
  const std::filesystem::path& record_directory() const { return directory_.path(); }

  // As AnswerCheckpointQuery, for whole states.
  SharedBytes AnswerQuery(const CheckpointQuery& query) const;
  // Returns a complete step that has `commit`. Throws Error if there is none.
  const ArchivedStep& GetStep(const CommitRecord& commit) const;

 private:
  ArchiveReader reader_;
  ScratchDirectory directory_;
};

}  // namespace farpipe
