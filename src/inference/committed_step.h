#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "config/run_definition.h"
#include "data/input_record.h"
#include "store/checkpoint_query.h"

namespace farpipe {

// A state directory or a running worker.
struct CheckpointSource {
  std::string name;  // For messages.
  // Has the result of AnswerCheckpointQuery. Thread-safe.
  std::function<SharedBytes(const CheckpointQuery&)> send_query;
  // Has the result of ReadInputRecord. Thread-safe.
  std::function<InputRecord()> read_inputs;
  std::set<std::string> unreachable_sources;  // The names of further ones, for messages.
};

// Every stage's state after one committed step, verified against the commit record.
struct CommittedStep {
  CommitRecord record;
  std::vector<SharedBytes> state_bytes;  // Empty if `fetch_state` is set.
  // Read from the states. It omits the initial weights, so it cannot reproduce state 0.
  RunDefinition definition;
  Digest run_id;
  // Only with StateLoading::kOnDemand. Throws StateUnavailableError.
  std::function<SharedBytes(size_t stage)> fetch_state;

  SharedBytes GetState(size_t stage) const {
    return fetch_state ? fetch_state(stage) : state_bytes.at(stage);
  }
};

// kOnDemand leaves the states of a large model to CommittedStep::fetch_state.
enum class StateLoading : uint8_t { kAll, kOnDemand };

// Every copy of a state was damaged, or was deleted after LoadCommittedStep had listed it.
class StateUnavailableError : public Error {
 public:
  using Error::Error;
};

// Returns a source for each state directory in `directory`, which is one itself or the output
// directory of `train` or `launch`, and one for the latter. Throws Error if there is none.
std::vector<CheckpointSource> ListDirectorySources(const std::filesystem::path& directory);

// Returns a source for each reachable worker of the run that RunLocator finds at `target`.
std::vector<CheckpointSource> ListWorkerSources(const std::string& target,
                                                const std::filesystem::path& secret_file);

// Loads `step`, or else the newest step in any source's commit log, never an older one, of the run
// that StepCatalog::SelectRun gives. A damaged or deleted copy is replaced by another. Throws
// Error, listing the available steps.
CommittedStep LoadCommittedStep(const std::vector<CheckpointSource>& sources,
                                std::optional<Step> step, const std::string& run_selector = "",
                                StateLoading loading = StateLoading::kAll);

}  // namespace farpipe
