#pragma once

// Rebuilds the commit record of a checkpoint from commits.jsonl, if no log has it intact.

#include <optional>
#include <set>
#include <vector>

#include "store/store_reader.h"

namespace farpipe {

struct ReportedCommit {
  CommitRecord record;  // Without its state digests.
  Digest digest;        // Of the complete record.
  FARPIPE_FIELDS(record, digest)
};

// Returns the directory of commits.jsonl: the state directory, or the output directory that
// contains it.
std::filesystem::path FindReportDirectory(const StoreReader& reader);

// Returns nothing if the line of commits.jsonl is damaged. The record also lacks its parent digest.
std::optional<ReportedCommit> ParseReportedCommit(std::string_view line);

// Returns those of `steps` that the commits.jsonl of the run at `run_index` has.
std::vector<ReportedCommit> ReadReportedCommits(const StoreReader& reader, int run_index,
                                                const std::set<Step>& steps);

// Returns the record, if some of `states` give it the reported digest.
std::optional<CommitRecord> RebuildCommitRecord(const ReportedCommit& commit,
                                                const std::vector<StateInfo>& states);

}  // namespace farpipe
