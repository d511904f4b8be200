#pragma once

#include "base/digest.h"
#include "kernels/isa.h"

namespace farpipe {

// Runs every kernel and a small model on fixed inputs with the current instruction set, and hashes
// the results. Takes a few milliseconds, so a worker can repeat it as a self-test.
Digest ComputeNumericsFingerprint();

// What ComputeNumericsFingerprint returns on correct hardware. It changes whenever a kernel's
// results or the canonical encoding do, and workers compare it in their handshake.
Digest GetExpectedNumericsFingerprint();

// Selects and returns the fastest available instruction set that yields the expected fingerprint.
// Throws Error if there is none. Call at start, before any other thread runs kernels.
Isa SelectVerifiedIsa();

}  // namespace farpipe
