#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "kernels/job_scheduler.h"
#include "stage/run_inputs.h"
#include "stage/stage_engine.h"

namespace farpipe {

// Returns one engine per stage.
std::vector<StageEngine> CreateEngines(const RunInputs& inputs);
// The memory for a step of all `engines` in one process, with one microbatch in flight.
size_t EstimateStepSizeBytes(const std::vector<StageEngine>& engines);

// The bytes of the messages, codec versions and feedback that crossed one boundary.
struct BoundaryTraffic {
  uint64_t activation_bytes = 0;
  uint64_t codec_bytes = 0;
  uint64_t gradient_bytes = 0;
  uint64_t feedback_bytes = 0;
  uint64_t validation_bytes = 0;
};

// Every stage of a run in one process, without I/O. It is the reference for distributed runs: their
// commit records must equal the ones that RunStep returns. Not thread-safe.
class LocalPipeline {
 public:
  // Starts at step 0. Results do not depend on `thread_count`.
  LocalPipeline(RunInputs inputs, int thread_count);
  // Starts as after Restore, without creating the states of step 0.
  LocalPipeline(RunInputs inputs, int thread_count, const CommitRecord& record,
                std::vector<SharedBytes> state_bytes);

  // Has no states until CreateInitialStates or Restore.
  LocalPipeline(int thread_count, RunInputs inputs);

  // Throws Error if a step needs more memory than the process may use.
  void CheckMemorySize() const;
  void CreateInitialStates();
  // Continues after `record`, from each stage's encoded state of that step. Throws Error if a state
  // is damaged or is not the one that `record` names.
  void Restore(const CommitRecord& record, std::vector<SharedBytes> state_bytes);

  // Computes the next step, with validation where it is due. After a NonFiniteError the step is
  // recomputed once; a second one is thrown, and the pipeline stays at its previous step.
  CommitRecord RunStep();

  // The loss of the current states on the first `microbatch_count` validation microbatches.
  double RunValidation(int microbatch_count) {
    return ComputeValidation(states_, microbatch_count);
  }

  Step GetStep() const { return last_record_ ? last_record_->step : Step(0); }
  const std::vector<StageEngine>& engines() const { return engines_; }
  const std::vector<StatePtr>& states() const { return states_; }

  // Both cover the steps that this object computed. The ratio is the smallest over boundaries and
  // directions, and is empty without a boundary or a step.
  const std::vector<BoundaryTraffic>& traffic() const { return traffic_; }
  std::optional<double> ComputeMinCompressionRatio() const;

 private:
  struct StepWork;

  void ForEachStage(FunctionRef<void(size_t, ThreadPool&)> job);
  CommitRecord ComputeStep();
  std::vector<CodecPtr> DecodeCodecs(const std::vector<StatePtr>& states, Step step);
  void RunMicrobatch(StepWork& work, Microbatch microbatch, ThreadPool& pool) const;
  std::vector<StatePtr> ApplyUpdates(StepWork& work);
  // Adds the messages' bytes to `work`, unless it is null.
  double ComputeValidation(const std::vector<StatePtr>& states, int microbatch_count,
                           StepWork* work = nullptr);
  void AddTraffic(const StepWork& work);

  RunInputs inputs_;
  std::vector<StageEngine> engines_;
  JobScheduler scheduler_;
  size_t microbatch_concurrency_;
  std::vector<StatePtr> states_;
  std::optional<CommitRecord> last_record_;
  std::vector<BoundaryTraffic> traffic_;
  int64_t computed_step_count_ = 0;
  int64_t validation_microbatch_count_ = 0;
};

// Returns the commit records of the whole run.
std::vector<CommitRecord> ComputeReferenceCommits(const RunInputs& inputs, int thread_count = 1);

}  // namespace farpipe
