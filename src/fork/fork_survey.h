#pragma once

#include <string>
#include <vector>

#include "store/checkpoint_query.h"

namespace farpipe {

// One worker's part of a ForkSurvey.
struct SurveyAnswer {
  std::string name;
  bool has_commits = false;            // False for a new or emptied state directory.
  std::vector<Stage> assigned_stages;  // Its home stage, or those that it is running.
  // Its guest stages or, without a home stage, those that it stores. They may be all stages.
  std::vector<Stage> optional_stages;
  FARPIPE_FIELDS(name, has_commits, assigned_stages, optional_stages)
};

// What the workers of one run know about the step of a --fork-at. They exchange it in their
// handshakes, so that it reaches the forking worker over any path, and without a session.
struct ForkSurvey {
  Digest run_id;  // Of the current run. Zero if all workers have empty directories.
  Step fork_step;
  // FormatForkArguments of the sender, if it waits because no fork of its history has used them.
  // MergeSurvey does not change it.
  std::string pending_arguments;
  std::vector<SurveyAnswer> answers;
  // The workers in the stored rosters of those that answered, and those of them that some roster
  // does not record as absent.
  std::vector<std::string> known_workers;
  std::vector<std::string> recent_workers;
  // The states and commits of `fork_step`, and the last commits. It has no history.
  CheckpointInventory inventory;
  std::vector<Digest> tokenizer_digests;  // Those that the workers have recorded for the run.
  FARPIPE_FIELDS(run_id, fork_step, pending_arguments, answers, known_workers, recent_workers,
                 inventory, tokenizer_digests)

  // Sets `answer.has_commits` from `stored`.
  void AddAnswer(SurveyAnswer answer, CheckpointInventory stored);
  // Ignores a survey of another run or step.
  void MergeSurvey(const ForkSurvey& other);

  // Returns the lowest stage that no answer names, or `stage_count`.
  Stage FindUncoveredStage(int stage_count) const;
  // Returns the known workers that have not answered, if the answers may all be those of workers
  // that have missed a fork. Otherwise the result is empty.
  std::vector<std::string> ListRequiredWorkers(int stage_count) const;
};

}  // namespace farpipe
