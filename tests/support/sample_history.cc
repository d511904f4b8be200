#include "support/sample_history.h"

#include "support/seeded_random.h"

namespace farpipe {
namespace {

Bytes CreateSampleState(Stage stage, Step step, size_t size_bytes) {
  SeededRandom random({static_cast<uint64_t>(stage.value()), static_cast<uint64_t>(step.value())});
  Bytes bytes(size_bytes);
  for (uint8_t& byte : bytes) byte = static_cast<uint8_t>(random.DrawBits());
  return bytes;
}

}  // namespace

Checkpoint CreateSampleCheckpoint(Stage stage, Step step, size_t size_bytes) {
  const SharedBytes bytes(CreateSampleState(stage, step, size_bytes));
  const StateInfo info{
      .run_id = kSampleRunId,
      .stage = stage,
      .step = step,
      .digest = ComputeDigest(bytes.span()),
      .parent_digest = ComputeDigest(CreateSampleState(stage, step - 1, size_bytes)),
      .metrics = {{"gradient_norm", 0.5}}};
  return {{info, Digest()}, bytes};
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
