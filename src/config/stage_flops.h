#pragma once

namespace farpipe {

struct RunDefinition;

// The multiplications and additions of one microbatch's forward and backward pass in the matrix
// products of a stage's layers and head. Attention counts its causal half; the codec is excluded.
double CountStageFlops(const RunDefinition& definition, int stage);

}  // namespace farpipe
