#include "inference/run_tokenizer.h"

#include "base/log_output.h"
#include "data/tokenizer_merge.h"
#include "stage/run_inputs.h"

namespace farpipe {
namespace {

// Returns what identifies the vocabulary, without settings that may be wrong for `step`.
StepTokenizer RefuseTokenizer(const RunTokenizer& known, std::string_view cause, Step step) {
  const std::optional<Digest> digest = known.tokenizer.FindDigest();
  return {{digest ? std::optional(TokenizerIdentity{*digest}) : std::nullopt},
          fmt::format("no SOURCE has the tokenizer and the chat template of step {}: {}. Add "
                      "another worker's state directory, or pass --tokenizer with the file of that "
                      "step's corpus or initial weights",
                      step, cause)};
}

}  // namespace

TokenizerCollector::TokenizerCollector(std::vector<CheckpointSource> sources)
    : sources_(std::move(sources)) {
  ReadSourcesUntil([this] {
    const RunTokenizer any = FindAnyTokenizer(record_);
    return any.tokenizer.file.has_value();
  });
}

void TokenizerCollector::ReadSourcesUntil(const std::function<bool()>& is_sufficient) {
  while (read_count_ < sources_.size() && !is_sufficient()) {
    const CheckpointSource& source = sources_[read_count_++];
    try {
      record_.MergeRecord(source.read_inputs());
    } catch (const Error& error) {
      LogToStderr("farpipe: warning: {}: {}", source.name, error.what());
    }
  }
}

StepTokenizer TokenizerCollector::FindTokenizer(
    const CommittedStep& step, const std::function<DataTokenizer()>& identify_from_data) {
  const Digest run_key = ComputeLineageKey(step.definition);
  // Up to release 0.3.0, a record that lacks the initial weights' settings is not marked as
  // partial.
  const bool may_lack_template = !step.definition.origin.initial_weights_digest.empty();
  ReadSourcesUntil([&] {
    const RunTokenizer run = FindRunTokenizer(record_, run_key);
    return run.tokenizer.file && run.coverage == TokenizerCoverage::kComplete &&
           !(may_lack_template && ReadChatTemplates(*run.tokenizer.file).empty());
  });
  RunTokenizer run = FindRunTokenizer(record_, run_key);
  const RunTokenizer any = FindAnyTokenizer(record_);
  if (!run.tokenizer.file) {
    DataTokenizer of_data = identify_from_data();
    RestoreTokenizerObject(of_data, record_);
    run = FindRunTokenizer(record_, run_key);
    // Release 0.1.0 recorded no tokenizer, and its run may have been forked since.
    const bool is_unrecorded =
        any.tokenizer.file ? !run.reference && !may_lack_template : !run.reference || run.is_intact;
    if (is_unrecorded && of_data.FindDigest()) return {std::move(of_data)};
  }
  if (!run.is_intact && (run.reference || any.reference)) {
    const std::string name = run.reference ? GetInputObjectPath("", run.reference->digest).string()
                                           : fmt::format("inputs/tokenizer-{}-*", run_key.ToHex());
    return RefuseTokenizer(any, name + " is missing or damaged", step.record.step);
  }
  // The run's data named no tokenizer file, but that of another run of its history did.
  if (!run.tokenizer.file) {
    DataTokenizer tokenizer = any.reference ? any.tokenizer : run.tokenizer;
    if (!tokenizer.file) AddCheckpointFiles(run.checkpoint_files, tokenizer.file);
    return {std::move(tokenizer)};
  }
  TokenizerFile& file = *run.tokenizer.file;
  const ForkPoint& fork = step.definition.origin.fork;
  const bool has_changed_data = !fork.source_positions.empty();
  // The original run's stale record is that of a fork, which may have added the chats.
  if (run.coverage == TokenizerCoverage::kStale &&
      (has_changed_data || (fork.step == 0 && file.ParsesSpecialTokens()))) {
    return RefuseTokenizer(run, "an earlier release recorded them for another run of the history",
                           step.record.step);
  }
  if (run.coverage == TokenizerCoverage::kPartial) {
    CompleteFromLegacyRecord(record_, file);
    // Rendered chats need a tokenizer.json. The original run of release 0.1.0 has no reference.
    const bool may_be_incomplete =
        (may_lack_template || file.ParsesSpecialTokens() || (has_changed_data && file.IsJson())) &&
        FindRunTokenizer(record_, Digest()).reference;
    if (may_be_incomplete && ReadChatTemplates(file).empty()) {
      return RefuseTokenizer(
          run, "their record lacks the settings of a corpus or of the initial weights",
          step.record.step);
    }
  }
  return {std::move(run.tokenizer)};
}

}  // namespace farpipe
