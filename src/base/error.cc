#include "base/error.h"

namespace farpipe {

void ThrowInvariantViolation(const char* condition, const char* file, int line) {
  throw InvariantViolation(fmt::format("invariant violated at {}:{}: {}", file, line, condition));
}

}  // namespace farpipe
