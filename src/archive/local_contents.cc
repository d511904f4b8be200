#include "archive/local_contents.h"

#include "archive/archive_retention.h"
#include "data/mixture_record.h"
#include "data/tokenizer_record.h"
#include "store/retention_files.h"

namespace farpipe {

StoreReader ArchiveSource::CreateReader(int run_index) const {
  return StoreReader(GetPosixFileSystem(), state_directory, history).SelectRun(run_index);
}

Step FindLastSnapshot(const RetentionPolicy& policy, Step step) {
  if (step >= policy.final_step) return policy.final_step;
  const auto next_origin = policy.origin_steps.upper_bound(step);
  return std::max(policy.FindPeriodicSnapshot(step),
                  next_origin != policy.origin_steps.begin() ? *std::prev(next_origin) : Step(0));
}

LocalContents ReadLocalContents(const ArchiveSource& source) {
  const StoreReader reader = source.CreateReader(GetCurrentRunIndex(source.history));
  const Step committed_step = reader.ReadLastCommit().value_or(CommitRecord()).step;
  LocalContents contents{.has_commit = committed_step > Step(0),
                         .snapshot_step = FindLastSnapshot(source.policy, committed_step),
                         .pins = RetentionFiles(reader).ReadPins(),
                         .input_references = ListInputReferences(source.input_directory)};
  const std::set<StepId> permanent_steps = ListPermanentSteps(source.history, contents.pins);
  for (const auto& [run_index, step, path] : reader.ListAllCheckpointFiles()) {
    const bool is_snapshot = IsInLine(source.history, run_index, step) && step <= committed_step &&
                             source.policy.IsSnapshotStep(step);
    if (is_snapshot || permanent_steps.contains({run_index, step})) {
      contents.files[{run_index, step}].insert(path);
    }
  }
  return contents;
}

std::vector<ArchivedInputs> ReadLocalInputs(const ArchiveSource& source) {
  std::vector<ArchivedInputs> inputs;
  const InputRecord record = ReadInputRecord(source.input_directory);
  for (const InputReference& reference : record.references) {
    const auto object = record.objects.find(reference.digest);
    if (object != record.objects.end()) inputs.push_back({.record = {{reference}, {*object}}});
  }
  for (const auto& entry : ReadMixtureRecords(source.input_directory)) {
    inputs.push_back({.mixtures = {entry}});
  }
  if (!source.data_settings.empty()) inputs.push_back({.data_settings = {source.data_settings}});
  return inputs;
}

}  // namespace farpipe
