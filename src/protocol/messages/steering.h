#pragma once

// Messages that spread what a user has asked of one worker.

#include <map>

#include "protocol/messages/message_fields.h"
#include "store/pins.h"

namespace farpipe {

// All that the sender knows.
struct PinUpdate {
  PinSet pins;
  // For each pinned step, the stages that a worker holds which has stored exactly `pins`.
  std::map<Step, std::set<Stage>> held_stages;
  FARPIPE_MESSAGE(PinUpdate, pins, held_stages)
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
