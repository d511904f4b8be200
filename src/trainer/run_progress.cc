#include "trainer/run_progress.h"

#include <fmt/format.h>

#include "config/loss_estimate.h"
#include "config/method_description.h"
#include "config/ratio_notice.h"
#include "trainer/model_size.h"

namespace farpipe {
namespace {

// The tokens that were read or skipped up to `step`, of the sources that the run still has.
int64_t CountCurrentSourceTokens(const Config& config, Step step) {
  const MixtureStart start = config.definition.GetMixtureStart();
  int64_t token_count = config.definition.GetDataPosition(step) - start.data_position;
  const size_t source_count = config.history.empty() ? 0 : config.history.back().mixture.size();
  for (size_t index = 0; index < std::min(source_count, start.sources.size()); ++index) {
    token_count += start.sources[index].token_count;
  }
  return token_count;
}

}  // namespace

RunProgress ComputeRunProgress(const Config& config, Step step, int64_t train_token_count) {
  const RunDefinition& definition = config.definition;
  RunProgress progress{.token_count = definition.CountTrainedTokens(step)};
  if (step > Step(0)) {
    progress.learning_rate =
        definition.optimizer.learning_rate *
        ComputeScheduleFactor(definition.optimizer, step, definition.training.steps);
  }
  if (train_token_count > 0) {
    progress.epoch_count = static_cast<double>(CountCurrentSourceTokens(config, step)) /
                           static_cast<double>(train_token_count);
  }
  return progress;
}

std::string DescribeRun(const Config& config) {
  const RunDefinition& definition = config.definition;
  const CompressionLayout layout =
      ResolveCompression(definition.compression, definition.GetPipelineShape());
  size_t model_count = 0;
  size_t boundary_count = 0;
  for (Stage stage; stage < Stage(definition.GetStageCount()); ++stage) {
    model_count += CountStageParameters(definition, stage);
    if (stage == Stage(0)) continue;
    boundary_count +=
        static_cast<size_t>(definition.model.vocab_size) * layout.anchor_ranks[stage.value()];
  }
  std::string text = fmt::format("The model has {} parameters in {} stages", model_count,
                                 definition.GetStageCount());
  if (boundary_count > 0) text += fmt::format(", and {} more in anchor tables", boundary_count);
  text += fmt::format(".\nMethod: {}.", DescribeMethod(definition));
  for (const std::string& notice :
       {DescribeLossRisk(definition), DescribeRatioShortfall(definition)}) {
    if (!notice.empty()) text += "\n" + notice;
  }
  return config.history.empty() ? text : text + "\n" + DescribeFork(config.history);
}

}  // namespace farpipe
