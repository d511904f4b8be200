#include "inference/run_tokenizer.h"

#include "data/tokenizer_merge.h"
#include "stage/run_inputs.h"

namespace farpipe {
namespace {

void PrintTemplateWarning(std::string_view author) {
  fmt::print(stderr,
             "farpipe: warning: the tokenizer may lack a chat template, because it was recorded by "
             "{}. Add the state directories of the other workers\n",
             author);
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
      fmt::print(stderr, "farpipe: warning: {}: {}\n", source.name, error.what());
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
    const std::optional<Digest> digest = any.tokenizer.FindDigest();
    return {{digest ? std::optional(TokenizerIdentity{*digest}) : std::nullopt},
            fmt::format("no SOURCE has an intact copy of {}, with the tokenizer and the chat "
                        "template of step {}. Add another worker's state directory, or pass "
                        "--tokenizer with the file of that step's corpus",
                        run.reference ? GetInputObjectPath("", run.reference->digest).string()
                                      : fmt::format("inputs/tokenizer-{}-*", run_key.ToHex()),
                        step.record.step)};
  }
  // The run's data named no tokenizer file, but that of another run of its history did.
  if (!run.tokenizer.file) return {any.reference ? any.tokenizer : run.tokenizer};
  if (run.coverage == TokenizerCoverage::kPartial) {
    CompleteFromLegacyRecord(record_, *run.tokenizer.file);
    if (ReadChatTemplates(*run.tokenizer.file).empty()) {
      PrintTemplateWarning("a worker without the settings of the earlier runs or initial weights");
    }
  } else if (run.coverage == TokenizerCoverage::kStale &&
             !step.definition.origin.fork.source_positions.empty()) {
    PrintTemplateWarning("an earlier release before a fork changed the data");
  }
  return {std::move(run.tokenizer)};
}

}  // namespace farpipe
