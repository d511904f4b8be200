#include "support/sample_history.h"

#include <algorithm>

#include "base/seeded_random.h"
#include "stage/state_format.h"

namespace farpipe {

Checkpoint CreateSampleCheckpoint(Stage stage, Step step, size_t payload_bytes) {
  SeededRandom random({static_cast<uint64_t>(stage.value()), static_cast<uint64_t>(step.value())});
  Bytes bytes(kStateHeaderBytes + payload_bytes);
  std::generate(bytes.begin() + kStateHeaderBytes, bytes.end(), [&] { return random.DrawBits(); });
  StateInfo info{.run_id = kSampleRunId,
                 .stage = stage,
                 .step = step,
                 .metrics = StateMetrics({{"gradient_norm", 0.5}})};
  if (step > Step(0) && step <= Step(10)) {
    info.parent_digest = CreateSampleCheckpoint(stage, step - 1).entry.info.digest;
  }
  info.digest = WriteStateHeader(info, bytes);
  return {{info, Digest()}, SharedBytes(std::move(bytes))};
}

std::vector<CommitRecord> CreateSampleCommits(int step_count, int stage_count) {
  std::vector<CommitRecord> records;
  for (Step step(1); step <= Step(step_count); ++step) {
    CommitRecord record{
        .step = step,
        .parent_digest = records.empty() ? kSampleRunId : ComputeCommitDigest(records.back())};
    for (Stage stage(0); stage < Stage(stage_count); ++stage) {
      record.state_digests.push_back(CreateSampleCheckpoint(stage, step).entry.info.digest);
    }
    records.push_back(std::move(record));
  }
  return records;
}

}  // namespace farpipe
