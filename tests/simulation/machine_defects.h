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
};

void InjectMachineDefect(Machine& machine, MachineDefect defect);

}  // namespace farpipe::simulation
