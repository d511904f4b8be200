#pragma once

// Messages that spread what a user has asked of one worker.

#include <map>

#include "protocol/messages/message_fields.h"
#include "store/pins.h"

namespace farpipe {

// All that the sender knows.
struct PinUpdate {
  PinSet pins;
  FARPIPE_MESSAGE(PinUpdate, pins)
};

// To each neighbour, while any worker drains.
struct DrainUpdate {
  Step staying_log_end;  // The last commit that a worker that stays is known to have synced.
  FARPIPE_MESSAGE(DrainUpdate, staying_log_end)
};

// Asks which stages of `steps` the receiver stores. It then keeps them for kMessageLifetime.
struct StoredStagesRequest {
  uint64_t id = 0;
  std::set<Step> steps;
  FARPIPE_MESSAGE(StoredStagesRequest, id, steps)
};

struct StoredStagesReply {
  uint64_t id = 0;                         // Of the request.
  std::map<Step, std::set<Stage>> stages;  // By the files' names, so unreadable ones count.
  FARPIPE_MESSAGE(StoredStagesReply, id, stages)
};

// The run ends once `step` is committed, so the next steps are checkpoint steps.
// It is valid while that process of `requester` is reachable, which then floods the Shutdown.
struct StopRequest {
  Step step;
  WorkerName requester;
  uint64_t incarnation = 0;
  uint32_t step_duration_ms = 0;  // The longest that a worker has measured.
  FARPIPE_MESSAGE(StopRequest, step, requester, incarnation, step_duration_ms)
};

}  // namespace farpipe
