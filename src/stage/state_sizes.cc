#include "stage/state_sizes.h"

#include "config/run_definition.h"
#include "stage/stage_engine.h"

namespace farpipe {

std::vector<uint64_t> ListStateSizes(const RunDefinition& definition) {
  const auto shared_definition = std::make_shared<const RunDefinition>(definition);
  std::vector<uint64_t> sizes_bytes;
  for (Stage stage; stage < Stage(definition.GetStageCount()); ++stage) {
    sizes_bytes.push_back(
        StageEngine(shared_definition, Digest(), stage, nullptr).GetStateSizeBytes());
  }
  return sizes_bytes;
}

}  // namespace farpipe
