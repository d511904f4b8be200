#include "config/settings_table.h"

#include <charconv>

#include "config/compression_defaults.h"
#include "config/optimizer_defaults.h"

namespace farpipe {
namespace {

// The settings of one boundary are named by this prefix, its index, a dot and the key.
constexpr std::string_view kBoundaryPrefix = "compression.boundary.";

void AppendBoundarySettings(const std::string& prefix, BoundarySettings& boundary,
                            std::vector<Setting>& settings) {
  settings.insert(settings.end(), {
                                      {prefix + "ratio", &boundary.ratio, 0, 1024},
                                      {prefix + "quantizer", &boundary.quantizer},
                                      {prefix + "rank", &boundary.rank},
                                      {prefix + "bits", &boundary.bits, 0, 16},
                                      {prefix + "backward_quantizer", &boundary.backward_quantizer},
                                      {prefix + "backward_bits", &boundary.backward_bits, 0, 16},
                                  });
}

}  // namespace

void CreateBoundarySettings(RunDefinition& definition, std::string_view name) {
  if (!name.starts_with(kBoundaryPrefix)) return;
  name.remove_prefix(kBoundaryPrefix.size());
  int index = 0;
  if (std::from_chars(name.begin(), name.end(), index).ec == std::errc()) {
    definition.compression.boundaries.try_emplace(index);
  }
}

std::vector<Setting> ListSettings(RunDefinition& definition) {
  auto& model = definition.model;
  auto& training = definition.training;
  auto& optimizer = definition.optimizer;
  auto& compression = definition.compression;
  std::vector<Setting> settings = {
      {"model.vocab_size", &model.vocab_size, 2, 1 << 20},
      {"model.hidden_size", &model.hidden_size, 2, 1 << 15},
      {"model.intermediate_size", &model.intermediate_size, 1, 1 << 17},
      {"model.num_attention_heads", &model.num_attention_heads, 1, 1 << 10},
      {"model.layers_per_stage", &model.layers_per_stage, 0, 1 << 10},
      {"model.rope_theta", &model.rope_theta, 1, 1e12},
      {"model.rms_norm_eps", &model.rms_norm_eps, 1e-30, 1},
      {.name = "model.num_key_value_heads",
       .field = &model.num_key_value_heads,
       .maximum = 1 << 10,
       .legacy_value = "0"},
      {.name = "model.head_dim", .field = &model.head_dim, .maximum = 1 << 15, .legacy_value = "0"},
      {.name = "model.qk_norm", .field = &model.qk_norm, .legacy_value = "false"},
      {.name = "model.attention_bias", .field = &model.attention_bias, .legacy_value = "false"},
      {.name = "model.qkv_bias", .field = &model.qkv_bias, .legacy_value = "false"},
      {.name = "model.rope_scaling.factor",
       .field = &model.rope_scaling.factor,
       .minimum = 1,
       .maximum = 1e6,
       .legacy_value = "1"},
      {.name = "model.rope_scaling.low_freq_factor",
       .field = &model.rope_scaling.low_frequency_factor,
       .maximum = 1e6,
       .legacy_value = "1"},
      {.name = "model.rope_scaling.high_freq_factor",
       .field = &model.rope_scaling.high_frequency_factor,
       .maximum = 1e6,
       .legacy_value = "4"},
      {.name = "model.rope_scaling.original_max_position_embeddings",
       .field = &model.rope_scaling.original_length,
       .minimum = 1,
       .legacy_value = "8192"},
      {.name = "model.max_position_embeddings",
       .field = &model.max_position_embeddings,
       .legacy_value = "0"},
      {.name = "model.sliding_window", .field = &model.sliding_window, .legacy_value = "0"},

      {"training.seed", &training.seed, 0, 1e19},
      {"training.steps", &training.steps, 1, 1e9},
      {"training.microbatches", &training.microbatches, 1, kMaxMicrobatchCount},
      {"training.microbatch_size", &training.microbatch_size, 1, 1 << 20},
      {"training.sequence_length", &training.sequence_length, 1, 1 << 20},
      {"training.validate_every", &training.validate_every},
      {"training.validation_microbatches", &training.validation_microbatches, 0,
       kMaxMicrobatchCount},
      {"training.update_delay", &training.update_delay, 0, 1},
      {.name = "training.delayed_microbatches",
       .field = &training.delayed_microbatches,
       .maximum = kMaxMicrobatchCount,
       .legacy_value = "0"},
      {.name = "training.z_loss", .field = &training.z_loss, .maximum = 1, .legacy_value = "0"},
      {.name = "training.assistant_only_loss",
       .field = &training.assistant_only_loss,
       .legacy_value = "false"},
      {.name = "training.mask_documents",
       .field = &training.mask_documents,
       .legacy_value = "false"},
      {.name = "training.end_of_document_token",
       .field = &training.end_of_document_token,
       .minimum = -1,
       .legacy_value = "-1"},
      {.name = "training.start_of_document_token",
       .field = &training.start_of_document_token,
       .minimum = -1,
       .legacy_value = "-1"},
      {.name = "training.precision",
       .field = &training.precision,
       .choices = {"int8", "bf16"},
       .legacy_value = "\"bf16\"",
       .set_default = SetDefaultPrecision},
      {"training.int8_version", &training.int8_version, 1, kInt8Version, {}, "1"},
      {.name = "training.backward",
       .field = &training.backward,
       .choices = {"sampled", "exact"},
       .legacy_value = "\"exact\""},
      {"training.product_bits", &training.product_bits, 7, 8, {}, "8"},
      {"training.skip_batches", &training.skip_batches, 1, 1e9, {}, "[]"},

      {.name = "optimizer.name", .field = &optimizer.name, .choices = {"muon", "adamw"}},
      {.name = "optimizer.learning_rate",
       .field = &optimizer.learning_rate,
       .maximum = 1e30,
       .set_default = SetDefaultLearningRate},
      {.name = "optimizer.embedding_rate_scale",
       .field = &optimizer.embedding_rate_scale,
       .maximum = 1e6,
       .set_default = SetDefaultEmbeddingRateScale},
      {.name = "optimizer.head_rate_scale",
       .field = &optimizer.head_rate_scale,
       .maximum = 1e6,
       .set_default = SetDefaultHeadRateScale},
      {.name = "optimizer.gain_rate_scale",
       .field = &optimizer.gain_rate_scale,
       .maximum = 1e6,
       .set_default = SetDefaultGainRateScale},
      {"optimizer.warmup_steps", &optimizer.warmup_steps},
      {.name = "optimizer.decay", .field = &optimizer.decay, .choices = {"linear", "cosine"}},
      {"optimizer.decay_fraction", &optimizer.decay_fraction, 0, 1},
      {.name = "optimizer.decay_steps", .field = &optimizer.decay_steps, .legacy_value = "0"},
      {"optimizer.final_rate_scale", &optimizer.final_rate_scale, 0, 1},
      {"optimizer.momentum", &optimizer.momentum, 0, 0.999999},
      {"optimizer.beta1", &optimizer.beta1, 0, 0.999999},
      {"optimizer.beta2", &optimizer.beta2, 0, 0.999999},
      {"optimizer.epsilon", &optimizer.epsilon, 1e-30, 1},
      {"optimizer.weight_decay", &optimizer.weight_decay, 0, 100},
      {"optimizer.clip_norm", &optimizer.clip_norm, 0, 1e30},
      {"optimizer.gradient_bits", &optimizer.gradient_bits, 2, 15},
      {.name = "optimizer.decay_gains", .field = &optimizer.decay_gains, .legacy_value = "false"},
      {"optimizer.newton_schulz_version", &optimizer.newton_schulz_version, 1, 2, {}, "1"},
      {.name = "optimizer.clip_group_parameters",
       .field = &optimizer.clip_group_parameters,
       .legacy_value = "0"},

      {.name = "compression.standard_model",
       .field = &compression.standard_model,
       .legacy_value = "false",
       .set_default = SetDefaultMethod},
      {.name = "compression.weighted_axes",
       .field = &compression.weighted_axes,
       .legacy_value = "false"},
      {.name = "compression.error_diffusion",
       .field = &compression.error_diffusion,
       .legacy_value = "false",
       .set_default = SetDefaultErrorDiffusion},
      {.name = "compression.compact_axes",
       .field = &compression.compact_axes,
       .legacy_value = "false",
       .set_default = SetDefaultCompactAxes},
      {.name = "compression.high_rank",
       .field = &compression.high_rank,
       .legacy_value = "false",
       .set_default = SetDefaultHighRank},
      {.name = "compression.reserve_validation",
       .field = &compression.reserve_validation,
       .legacy_value = "false"},
      {.name = "compression.unit_slope", .field = &compression.unit_slope, .legacy_value = "false"},
      {.name = "compression.fill_zero_rows",
       .field = &compression.fill_zero_rows,
       .legacy_value = "false"},
      {.name = "compression.projector_row_interval",
       .field = &compression.projector_row_interval,
       .minimum = 1,
       .maximum = 1024,
       .legacy_value = "1",
       .set_default = SetDefaultProjectorRowInterval},
      {.name = "compression.fold_bases",
       .field = &compression.fold_bases,
       .legacy_value = "false",
       .set_default = SetDefaultFoldBases},
      {.name = "compression.calibration_steps",
       .field = &compression.calibration_steps,
       .legacy_value = "0",
       .set_default = SetDefaultCalibrationSteps},
      {.name = "compression.anchor_rank",
       .field = &compression.anchor_rank,
       .set_default = SetDefaultAnchorRank},
      {"compression.anchor_learning_rate", &compression.anchor_learning_rate, 0, 1e6},
      {.name = "compression.anchor_rate_scale",
       .field = &compression.anchor_rate_scale,
       .maximum = 1e6,
       .legacy_value = "1",
       .set_default = SetDefaultAnchorRateScale},
      {.name = "compression.axis_aligned",
       .field = &compression.axis_aligned,
       .legacy_value = "false",
       .set_default = SetDefaultAxisAlignment},
      {"compression.projector_step", &compression.projector_step, 0, 1e6},
      {"compression.anchors", &compression.anchors},
      {"compression.learn_projector", &compression.learn_projector},
  };
  AppendBoundarySettings("compression.", compression.defaults, settings);
  for (auto& [index, boundary] : compression.boundaries) {
    AppendBoundarySettings(std::string(kBoundaryPrefix) + std::to_string(index) + ".", boundary,
                           settings);
  }
  return settings;
}

std::vector<Setting> ListSettings(Config& config) {
  auto& runtime = config.runtime;
  std::vector<Setting> settings = ListSettings(config.definition);
  settings.insert(settings.end(),
                  {
                      {"data.train", &config.data.train},
                      {"data.train_weights", &config.data.train_weights, 0, 1e18},
                      {"data.validation", &config.data.validation},
                      {"data.initial_weights", &config.data.initial_weights},
                      {"data.cache_mib", &config.data.cache_mib, 1},

                      {"checkpoint.commit_every", &runtime.commit_every, 0, 1000},
                      {"checkpoint.keep_last", &runtime.keep_last, 1, 1000},
                      {"checkpoint.snapshot_every", &runtime.snapshot_every, 1},
                      {"checkpoint.keep_snapshots", &runtime.keep_snapshots, 1, 100000},
                      {"checkpoint.history_mib", &runtime.history_mib, 0},
                      {"checkpoint.archive", &runtime.archive},
                      {"checkpoint.archive_is_off_site", &runtime.is_archive_off_site},
                      {"checkpoint.archive_keep_snapshots", &runtime.archive_keep_snapshots, 1},
                      {"checkpoint.archive_command", &runtime.archive_command},

                      {"runtime.activation_memory_mib", &runtime.activation_memory_mib, -1},
                      {"runtime.peer_timeout_ms", &runtime.peer_timeout_ms, 1},
                      {"runtime.disk_timeout_ms", &runtime.disk_timeout_ms, 1},
                      {"runtime.replay_delay_ms", &runtime.replay_delay_ms},
                      {"runtime.audit_every", &runtime.audit_every},
                      {"runtime.rebalance_delay_ms", &runtime.rebalance_delay_ms},
                      {"runtime.grace_period_ms", &runtime.grace_period_ms},
                      {"runtime.socket_buffer_bytes", &runtime.socket_buffer_bytes},
                      {"runtime.event_log_mib", &runtime.event_log_mib, 1},
                  });
  return settings;
}

std::vector<Setting> ListSettings(WorkerConfig& worker) {
  return {
      {"name", &worker.name},
      {"stage", &worker.stage, kNoHomeStage},
      {"site", &worker.site},
      {"speed", &worker.speed, 0.01, 1},
      {"threads", &worker.threads, 1, 1024},
      {.name = "isa",
       .field = &worker.isa,
       .choices = {"", "avx2", "avx512", "avx512_vnni", "avx512_bf16"}},
  };
}

std::vector<Setting> ListSettings(LinkConfig& link) {
  return {
      {"sites", &link.sites},
      {"mbit_per_second", &link.mbit_per_second, 0.001, 1e6},
      {"round_trip_ms", &link.round_trip_ms, 0, 60000},
  };
}

}  // namespace farpipe
