#pragma once

#include <openssl/bio.h>

#include "base/bytes.h"

namespace farpipe {

// Returns a BIO that appends what is written to `output`, which must outlive it. OpenSSL's memory
// BIO would clear its buffer before each write, and its whole capacity after each flush.
BIO* CreateOutputBio(Bytes& output);

}  // namespace farpipe
