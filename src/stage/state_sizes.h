#pragma once

#include <cstdint>
#include <vector>

namespace farpipe {

struct RunDefinition;

// Returns StageEngine::GetStateSizeBytes of each stage. It builds every stage's engine, which takes
// a tenth of a second for a large model.
std::vector<uint64_t> ListStateSizes(const RunDefinition& definition);

}  // namespace farpipe
