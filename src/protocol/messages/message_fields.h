#pragma once

#include "base/fields.h"

// Declares the encoded fields and the equality of a message or of a part of one.
#define FARPIPE_MESSAGE(Type, ...) \
  FARPIPE_FIELDS(__VA_ARGS__)      \
  bool operator==(const Type&) const = default;
