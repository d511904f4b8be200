#pragma once

#include <map>
#include <string>

#include "protocol/scheduling/step_plan.h"

namespace farpipe {

// Describes a stage for its users. `missing_for_receipt` says what a computed state still lacks.
StatusReply DescribeStage(const Context& context, const StageView& view,
                          const Inbox<Statistics>& statistics,
                          const std::map<Step, StepPlan>& plans,
                          const std::string& missing_for_receipt);

}  // namespace farpipe
