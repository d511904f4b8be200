#pragma once

#include "data/dataset.h"
#include "stage/config.h"

namespace farpipe {

// Dataset::Open for the shards and the sampling settings of `config`.
inline Dataset OpenDataset(const Config& config) {
  const TrainingSettings& training = config.definition.training;
  return Dataset::Open(config.data.train, config.data.validation,
                       {.seed = training.seed,
                        .vocab_size = config.definition.model.vocab_size,
                        .microbatch_count = training.microbatches,
                        .microbatch_size = training.microbatch_size,
                        .sequence_length = training.sequence_length});
}

}  // namespace farpipe
