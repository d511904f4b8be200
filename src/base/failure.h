#pragma once

#include <cstdint>
#include <string>

#include "base/fields.h"

namespace farpipe {

enum class FailureKind : uint8_t {
  kOther,
  kDivergence,  // A job has thrown NonFiniteError twice.
};

// Why a run cannot continue.
struct RunFailure {
  std::string message;
  FailureKind kind = FailureKind::kOther;
  FARPIPE_FIELDS(message, kind)
  bool operator==(const RunFailure&) const = default;
};

}  // namespace farpipe
