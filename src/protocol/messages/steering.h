#pragma once

// Messages that spread what a user has asked of one worker.

#include "protocol/messages/message_fields.h"
#include "store/pins.h"

namespace farpipe {

// All that the sender knows.
struct PinUpdate {
  PinSet pins;
  FARPIPE_MESSAGE(PinUpdate, pins)
};

// The run ends once `step` is committed, so the next steps are checkpoint steps.
struct StopRequest {
  Step step;
  FARPIPE_MESSAGE(StopRequest, step)
};

}  // namespace farpipe
