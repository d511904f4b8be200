#include "store/reported_commits.h"

#include <charconv>
#include <nlohmann/json.hpp>
#include <sstream>

#include "store/files.h"
#include "store/state_directories.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

// Bounds the search among the states that several forks have for one step.
constexpr size_t kMaxCandidateCount = 4096;

// Returns no text if the file is unreadable, or if the directory lacks the run at `run_index`.
std::string ReadCommitLines(FileSystem& file_system, const fs::path& directory, int run_index) try {
  const StoreReader reader = StoreReader(file_system, directory).SelectRun(run_index);
  return ReadTextIfPresent(file_system, reader.FindRunFile(kCommitsName)).value_or("");
} catch (const Error&) {
  return "";
}

// The step is the first field, so a long file needs no JSON parser for its other lines.
Step ParseLeadingStep(std::string_view line) {
  const std::string_view value =
      line.substr(std::min(line.find_first_of("0123456789"), line.size()));
  int64_t step = 0;
  std::from_chars(value.data(), value.data() + value.size(), step);
  return Step(step);
}

}  // namespace

fs::path FindReportDirectory(const StoreReader& reader) {
  const fs::path& directory = reader.GetDirectory();
  if (reader.file_system().Exists(directory / kCommitsName)) return directory;
  if (directory.parent_path().filename() == kWorkersDirectoryName) {
    return directory.parent_path().parent_path();
  }
  return directory.filename() == kTrainerStateDirectoryName ? directory.parent_path() : directory;
}

std::optional<ReportedCommit> ParseReportedCommit(std::string_view line) try {
  const auto json = nlohmann::json::parse(line);
  CommitRecord record{.step = Step(json.at("step").get<int64_t>()), .loss = json.at("loss")};
  if (json.contains("validation_loss")) {
    record.validation_loss = json["validation_loss"].get<double>();
  }
  return ReportedCommit{record, Digest::ParseHex(json.at("digest").get<std::string>())};
} catch (const nlohmann::json::exception&) {
  return std::nullopt;
} catch (const Error&) {
  return std::nullopt;
}

std::vector<ReportedCommit> ReadReportedCommits(const StoreReader& reader, int run_index,
                                                const std::set<Step>& steps) {
  std::vector<ReportedCommit> commits;
  if (steps.empty()) return commits;
  std::istringstream lines(
      ReadCommitLines(reader.file_system(), FindReportDirectory(reader), run_index));
  for (std::string line, previous_line; commits.size() < steps.size() && std::getline(lines, line);
       previous_line.swap(line)) {
    if (!steps.contains(ParseLeadingStep(line))) continue;
    std::optional<ReportedCommit> commit = ParseReportedCommit(line);
    if (!commit) continue;
    if (const auto parent = ParseReportedCommit(previous_line)) {
      commit->record.parent_digest = parent->digest;
    }
    commits.push_back(*commit);
  }
  return commits;
}

std::optional<CommitRecord> RebuildCommitRecord(const ReportedCommit& commit,
                                                const std::vector<StateInfo>& states) {
  CommitRecord record = commit.record;
  std::map<Stage, std::map<Digest, const StateInfo*>> states_by_stage;
  for (const StateInfo& state : states) {
    if (state.step != record.step) continue;
    states_by_stage[state.stage][state.digest] = &state;
    if (record.step == Step(1)) record.parent_digest = state.run_id;
  }
  struct Candidate {
    std::vector<Digest> state_digests;  // Of the first stages.
    Digest boundary_digest;             // After the last of them.
  };
  std::vector<Candidate> candidates(1);
  for (const auto& [stage, stage_states] : states_by_stage) {
    for (const Candidate& prefix : std::exchange(candidates, {})) {
      for (const auto& [digest, state] : stage_states) {
        if (state->input_boundary_digest != prefix.boundary_digest) continue;
        record.state_digests = prefix.state_digests;
        record.state_digests.push_back(digest);
        if (ComputeCommitDigest(record) == commit.digest) return record;
        if (candidates.size() == kMaxCandidateCount) continue;
        candidates.push_back({record.state_digests, state->output_boundary_digest});
      }
    }
  }
  return std::nullopt;
}

}  // namespace farpipe
