#pragma once

#include "simulation/machine.h"

namespace farpipe::simulation {

// Faults of a machine's integer arithmetic, which leave its gradients and its audits right.
enum class SumDefect : uint8_t {
  kAddition,  // Adding an encoded sum to another gives a wrong value.
  kDecoding,  // So does decoding a single one.
  kEncoding,  // An encoded sum has another value than the machine has computed.
};

void InjectSumDefect(Machine& machine, SumDefect defect);

}  // namespace farpipe::simulation
