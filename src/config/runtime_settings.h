#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <vector>

namespace farpipe {

// Settings that are not part of the run's definition: changing them never changes a digest.
struct RuntimeSettings {
  // [checkpoint]
  int commit_every = 0;      // Steps between checkpoints. 0 derives it from the largest state.
  int keep_last = 2;         // The newest checkpoint steps that are kept.
  int snapshot_every = 100;  // Steps between snapshots, which are mirrored to a second site.
  int keep_snapshots = 4;    // The newest snapshots that are kept.
  int history_mib = 16384;   // Disk space per stage for older snapshots, at widening intervals.
  std::string archive;       // An absolute directory, s3://BUCKET/PREFIX, or empty for none.
  bool is_archive_off_site = false;  // Whether a directory counts as a site. A bucket always does.
  int archive_keep_snapshots = 8;    // The newest archived snapshots that are kept.
  // The program and arguments to run after each archived snapshot. It never comes from a peer.
  std::vector<std::string> archive_command;

  // [runtime]
  // Stored activations per worker; beyond it they are recomputed. -1 means what the machine has.
  int activation_memory_mib = -1;
  int peer_timeout_ms = 1500;   // A connection that delivers no byte for this long is closed.
  int disk_timeout_ms = 10000;  // A disk that makes no progress for this long has failed.
  int replay_delay_ms = 10000;  // How long the last commit must be unreachable before replay.
  // Steps between audits, in which each replica has one microbatch recomputed by another before the
  // step commits. 0 turns audits off.
  int audit_every = 1;
  // How long a worker keeps a further stage that is no longer needed. 0 keeps every worker that has
  // a home stage to that stage.
  int rebalance_delay_ms = 60000;
  // The timeout for saving and handing over a worker's states after SIGTERM. 0 exits at once.
  int grace_period_ms = 25000;
  int socket_buffer_bytes = 0;  // 0 leaves the size to the kernel.
  int event_log_mib = 64;       // Disk space of each worker's event log.
};

}  // namespace farpipe
