#pragma once

#include "base/error.h"

namespace farpipe {

// A message, codec, feedback or sum was not decoded: its checksum, run, step, microbatch, boundary,
// direction or codec digest is not the expected one. Nothing was modified.
class RefusalError : public Error {
 public:
  using Error::Error;
};

// The bytes were damaged after they had been encoded, which says nothing about their sender.
class ChecksumError : public RefusalError {
 public:
  using RefusalError::RefusalError;
};

// This machine has contradicted itself in exact arithmetic on verified inputs, so it is faulty.
class ArithmeticError : public Error {
 public:
  using Error::Error;
};

// A task produced NaN or infinity, or a value too large to sum. The message names the stage, the
// step and the microbatch. No GradientSum was modified.
class NonFiniteError : public Error {
 public:
  using Error::Error;
};

}  // namespace farpipe
