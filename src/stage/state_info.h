#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/digest.h"
#include "base/fields.h"
#include "base/ids.h"
#include "base/shared_value.h"

namespace farpipe {

// Shared, because every report and leader round copies the StateInfo of each checkpoint.
using StateMetrics = SharedValue<std::map<std::string, double>>;

// Identifies one stage's state after one step. Every field but `digest` is stored in the state's
// canonical encoding, so any holder of the bytes can issue the receipt.
struct StateInfo {
  Digest run_id;
  Stage stage;
  Step step;
  Digest digest;  // ComputeDigest of the canonical encoding.
  Digest parent_digest;
  // The sum of the digests of the step's messages, in both directions, at the boundary before and
  // after this stage. Zero where there is no boundary.
  Digest input_boundary_digest;
  Digest output_boundary_digest;
  double loss = 0;  // The step's mean training loss on the last stage, otherwise 0.
  // Diagnostics of the step, such as "gradient_norm" and, for the boundary after this stage,
  // "orthogonality_error", "retained_energy", "quantization_error" and "codebook_use".
  StateMetrics metrics;
  FARPIPE_FIELDS(run_id, stage, step, digest, parent_digest, input_boundary_digest,
                 output_boundary_digest, loss, metrics)
  bool operator==(const StateInfo&) const = default;
};

// Reads the header of a canonical state encoding of any stage and hashes the whole. Throws Error
// if the bytes are truncated, damaged or of an unknown format version.
StateInfo ParseStateInfo(ByteSpan state_bytes);

// The proof that a step is complete. Anyone who assembles it gets the same bytes.
struct CommitRecord {
  Step step;
  Digest parent_digest;  // Of the previous record; the run ID for step 1.
  std::vector<Digest> state_digests;
  double loss = 0;
  std::optional<double> validation_loss;
  FARPIPE_FIELDS(step, parent_digest, state_digests, loss, validation_loss)
  bool operator==(const CommitRecord&) const = default;
};

Digest ComputeCommitDigest(const CommitRecord& record);

// Builds the record that follows `parent` (null for step 1) from one state per stage. Throws Error,
// naming the stage, if the steps, the parent digests or neighbouring boundary digests disagree.
CommitRecord AssembleCommitRecord(const CommitRecord* parent, const std::vector<StateInfo>& states,
                                  std::optional<double> validation_loss);

}  // namespace farpipe
