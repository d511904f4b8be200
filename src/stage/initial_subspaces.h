#pragma once

// The projectors and anchors of a run that starts from a subspace model.

#include "config/run_definition.h"
#include "kernels/matrix.h"
#include "kernels/thread_pool.h"

namespace farpipe {

// Each function requires `definition.initial_weights`.

// Throws Error, naming the tensor or the setting, unless a new run of `definition` uses every
// tensor of its initial weights, and computes the function that transformers gives them.
void CheckAllTensorsAreUsed(const RunDefinition& definition);

// Returns an orthonormal basis of the subspace of the tensor projectors.N, or a matrix without rows
// if the initial weights have no projector of `rank` at `boundary`.
Matrix<float> ReadInitialProjector(const RunDefinition& definition, Stage boundary, int rank,
                                   ThreadPool& pool);

// Reads the anchor table of `stage`, which may be that of another vocabulary size. Added tokens get
// the mean of its rows, as in transformers. Returns false if it has not the columns of `table`.
bool ReadInitialAnchorTable(const RunDefinition& definition, Stage stage, MatrixView<float> table);

}  // namespace farpipe
