#pragma once

#include <map>
#include <string>

#include "base/fields.h"

namespace farpipe {

// The size and coding of one boundary's messages. Zero or empty means "not set": the value comes
// from [compression] or is derived from the ratio. If both `rank` and `bits` are set, they decide
// the message size and `ratio` is not enforced.
struct BoundarySettings {
  double ratio = 0;                // 1 sends plain bf16, with no projector and no anchors.
  std::string quantizer;           // A name from the table in codec/quantizer.cc.
  int rank = 0;                    // Columns of the projector.
  double bits = 0;                 // Per projected value.
  std::string backward_quantizer;  // For gradients, if it differs from `quantizer`.
  double backward_bits = 0;        // For gradients, if it differs from `bits`.
  FARPIPE_FIELDS(ratio, quantizer, rank, bits, backward_quantizer, backward_bits)

  bool FixesMessageSize() const { return rank != 0 && bits != 0; }
};

// The [compression] table.
struct CompressionSettings {
  BoundarySettings defaults{.ratio = 8};       // The keys directly under [compression].
  std::map<int, BoundarySettings> boundaries;  // [compression.boundary.N], by boundary index.

  // True makes every boundary only a lossy code, so that the trained model is a plain Llama. False
  // is the subspace method, whose projectors and anchors are part of the model.
  bool standard_model = false;
  // Weights the activations' axes by the loss's sensitivity in a `transform` code, and projects in
  // bf16. False is the code of release 0.1.0, whose runs keep it (journal/codec-standard-model.md).
  bool weighted_axes = true;
  // A `transform` code subtracts each gradient row's rounding error from rows with similar tokens,
  // so that the errors partly cancel in the weights' gradients. On by default for a standard model;
  // a subspace has too little rounding error to gain from it (journal/codec-error-diffusion.md).
  bool error_diffusion = false;
  // A standard model's versions hold only as many principal axes as a small share of a step's bytes
  // allows, and its feedback holds no covariance (journal/bug-l2-compact-axes.md).
  bool compact_axes = false;
  // Up to 8x, a subspace gets more axes with fewer bits (journal/bug-l1-narrow-subspaces.md).
  bool high_rank = false;
  // The forward budget includes validation messages (journal/bug-l5-ratio-omits-validation.md).
  bool reserve_validation = true;
  // A standard model's `transform` code undoes the shrinkage of its activations. A subspace gains
  // nothing by that (journal/codec-unit-slope.md).
  bool unit_slope = true;
  // A `transform` code never decodes a row of activations to zero
  // (journal/bug-l200-gradient-overflow.md).
  bool fill_zero_rows = true;
  // Multiplies a boundary's bases into the neighbouring weights, which saves fenmark 14%. Off for
  // narrow models and small steps, which it slows by up to 11% (journal/folded-bases.md).
  bool fold_bases = false;
  // The projector learns from one row in this many, which saves that share of two products.
  int projector_row_interval = 1;
  // The initial projector and the anchors' expansion select coordinates, instead of being dense.
  // AdamW scales each coordinate's step by itself, and so needs this (journal/codec-adamw.md).
  bool axis_aligned = false;
  // For this many steps a subspace's projector follows the activations' principal axes, and only
  // then the gradient of the loss.
  int calibration_steps = 0;

  int anchor_rank = 0;              // 0 is half of the hidden size.
  double anchor_learning_rate = 0;  // AdamW's peak for the anchor tables; 0 is the embedding's.
  double anchor_rate_scale = 1;  // Multiplies the embedding's rate if `anchor_learning_rate` is 0.
  double projector_step = 0.05;  // As a multiple of the optimizer's scheduled learning rate.
  // Ablations (journal/codec-recipe.md): false removes the anchors, or keeps the initial projector.
  bool anchors = true;
  bool learn_projector = true;
  FARPIPE_FIELDS(defaults, boundaries, standard_model, weighted_axes, error_diffusion,
                 projector_row_interval, calibration_steps, anchor_rank, anchor_learning_rate,
                 anchor_rate_scale, axis_aligned, projector_step, anchors, learn_projector,
                 compact_axes, high_rank, reserve_validation, unit_slope, fill_zero_rows,
                 fold_bases)
};

}  // namespace farpipe
