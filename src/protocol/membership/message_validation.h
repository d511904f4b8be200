#pragma once

#include "protocol/context.h"
#include "protocol/messages.h"

namespace farpipe {

// Throws Error unless every stage, step and microbatch in `message` exists in the run, and its
// parts fit together. The state machines use these values as indices without further checks.
void ValidateMessage(const Context& context, const Message& message);

// Throws Error on the same conditions, which ValidateMessage cannot check in an encoded record.
LinkStateRecord DecodeLinkState(const Context& context, const EncodedLinkState& encoded);

}  // namespace farpipe
