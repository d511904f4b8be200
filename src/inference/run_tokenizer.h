#pragma once

#include <functional>
#include <string>
#include <vector>

#include "data/tokenizer_record.h"
#include "inference/committed_step.h"

namespace farpipe {

struct StepTokenizer {
  DataTokenizer tokenizer;  // What is known about it.
  // Set if the sources lack the tokenizer of the step's run. `tokenizer` then has no file.
  std::string error;
};

// Collects the tokenizer records of as few sources as necessary.
class TokenizerCollector {
 public:
  // Reads until it has a tokenizer, because running workers may exit during a long download.
  explicit TokenizerCollector(std::vector<CheckpointSource> sources);

  // Returns the tokenizer of the run that computed `step`. If the sources have none,
  // `identify_from_data` may find it beside the run's token files.
  StepTokenizer FindTokenizer(const CommittedStep& step,
                              const std::function<DataTokenizer()>& identify_from_data);

 private:
  void ReadSourcesUntil(const std::function<bool()>& is_sufficient);

  const std::vector<CheckpointSource> sources_;
  size_t read_count_ = 0;
  InputRecord record_;
};

}  // namespace farpipe
