#pragma once

#include <cstddef>
#include <vector>

#include "base/ids.h"

namespace farpipe {

struct RunDefinition;

// How the time of a stage's update divides. The shares add up to 1. They only steer the division of
// an update and the simulator's clock; journal/divided-update.md has their measurements.
struct UpdateCosts {
  struct MatrixCost {
    double direction_share = 0;    // ComputeDirection.
    double application_share = 0;  // StageUpdate::ApplyDirection.
    size_t size_bytes = 0;         // Of its direction, with the default optimizer settings.
  };

  double preparation_share = 1;
  std::vector<MatrixCost> matrices;  // In the order of ListMuonParameters.
};

// Whether the stage's sum has at least about four segments, so that its update consists of short
// jobs that overlap the exchange of sums.
bool HasManySegments(const RunDefinition& definition, Stage stage);

UpdateCosts EstimateUpdateCosts(const RunDefinition& definition, Stage stage);
// Of UpdateCosts::MatrixCost::size_bytes; 0 without a matrix.
size_t ComputeMeanDirectionBytes(const RunDefinition& definition, Stage stage);

}  // namespace farpipe
