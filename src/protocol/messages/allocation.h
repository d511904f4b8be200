#pragma once

// Messages to and from the coordinator.

#include <set>
#include <string>
#include <vector>

#include "base/ids.h"
#include "protocol/host.h"
#include "protocol/messages/message_fields.h"

namespace farpipe {

// Both times are 0 until they are measured.
struct ReplicaTimes {
  WorkerName worker;
  int64_t microbatch_us = 0;
  int64_t update_us = 0;
  FARPIPE_MESSAGE(ReplicaTimes, worker, microbatch_us, update_us)
};

// How long a stage's last step waited for the sums that two sites exchange.
struct SiteExchange {
  std::string first_site;  // Sorts before the second.
  std::string second_site;
  int64_t delay_us = 0;
  FARPIPE_MESSAGE(SiteExchange, first_site, second_site, delay_us)
};

// From a stage's leader.
struct StageTimes {
  Stage stage;
  Step unstarted_step;                 // The first step of which no task has begun.
  std::vector<ReplicaTimes> replicas;  // The current ones.
  std::vector<SiteExchange> exchanges;
  bool has_suspect = false;                  // The stage then needs replicas on two machines.
  std::vector<WorkerName> overrun_standbys;  // Their links do not carry the totals in time.
  FARPIPE_MESSAGE(StageTimes, stage, unstarted_step, replicas, exchanges, has_suspect,
                  overrun_standbys)
};

struct Share {
  WorkerName worker;
  std::string site;
  int microbatch_count = 0;
  FARPIPE_MESSAGE(Share, worker, site, microbatch_count)
};

// To a stage's leader: how its replicas divide each step from `first_step` on.
struct StageShares {
  Stage stage;
  Step first_step;
  std::vector<Share> shares;  // Sorted by site; only those with microbatches.
  // The least number of steps between two that are mirrored for a takeover; 0 if none is.
  int32_t mirror_interval_steps = 0;
  FARPIPE_MESSAGE(StageShares, stage, first_step, shares, mirror_interval_steps)
};

// To a worker whose record differs from them.
struct HostingAssignment {
  std::set<Stage> stages;
  bool has_slow_cpu = false;  // See Context::has_slow_cpu.
  // For a worker with a JobFailure: the affected stages that others have taken over, and whether
  // no other worker can take over that of the job.
  std::set<Stage> replaced_stages;
  bool is_irreplaceable = false;
  std::set<Stage> standby_stages;  // See Context::standby_stages.
  bool is_reserve = false;         // See Context::is_reserve. `stages` then lacks its home stage.
  FARPIPE_MESSAGE(HostingAssignment, is_reserve, stages, has_slow_cpu, replaced_stages,
                  is_irreplaceable, standby_stages)
};

}  // namespace farpipe
