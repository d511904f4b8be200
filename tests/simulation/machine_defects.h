#pragma once

#include "simulation/machine.h"

namespace farpipe::simulation {

enum class MachineDefect : uint8_t {
  kRounding,      // Every job rounds toward zero.
  kForward,       // Only the forward passes of training do.
  kUpdate,        // Only the updates do.
  kValidation,    // Only the validation passes do.
  kAccumulation,  // Adding a microbatch's gradient to the worker's sum gives a wrong value.
  kSumAddition,   // See SumDefect::kAddition.
  kRecord,        // An assembled commit record has a wrong loss.
  // These need ScaleThresholds::always_divides_updates.
  kDirection,          // The directions that it computes for its peers are wrong.
  kOrthogonalization,  // So are those of its audits, and its whole updates.
  kUpdateAudit,        // Only those of its audits are.
  kApplication,        // Applying the directions rounds toward zero.
};

void InjectMachineDefect(Machine& machine, MachineDefect defect);

}  // namespace farpipe::simulation
