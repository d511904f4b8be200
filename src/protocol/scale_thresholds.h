#pragma once

#include <cstddef>
#include <cstdint>

namespace farpipe {

// The sizes beyond which the protocol takes its paths for large clusters and objects. Workers use
// these defaults; the simulator lowers them, so that its small clusters take those paths too.
struct ScaleThresholds {
  // With more workers, the overlay adds shortcuts, batches its floods and advertises no data
  // session.
  size_t max_small_cluster_workers = 32;
  // With more sessions, a worker closes the unused ones.
  size_t max_idle_sessions = 24;
  // With more replicas in a stage, reports and assignments are batched and travel along a tree.
  size_t max_small_stage_replicas = 8;
  // A longer level-triggered message is sent as its difference from the previous one.
  size_t max_plain_message_bytes = 128;
  // With more microbatches, the first step waits for workers that are still joining, and reports
  // and assignments are batched.
  int max_small_step_microbatches = 128;
  // A replica works on about this many of its first unfinished microbatches of a step.
  int min_window_microbatches = 64;
  // Chunks pass a slower link through gateways.
  double min_direct_mbit_per_second = 100;
  // A machine that reaches the others of its site at a lower rate has a slow network.
  double min_machine_mbit_per_second = 30;
  // The least that a worker may have waiting at a link's gateway, in each class of chunks.
  uint32_t min_link_window_bytes = 64 << 10;
  // Replicas divide an update if that shortens it by this much, with directions sent at this rate.
  // Its audit delays the commit by up to a step, which a smaller gain is not worth.
  double min_update_gain_ms = 1000;
  double direction_mbit_per_second = 3000;
  bool always_divides_updates = false;  // For the simulator's campaigns, whose updates are short.
};

}  // namespace farpipe
