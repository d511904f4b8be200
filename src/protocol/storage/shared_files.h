#pragma once

#include <set>

#include "protocol/messages/shared_files.h"
#include "store/pins.h"

namespace farpipe {

// The files of a state directory that SharedFileKey names. Only disk jobs call it, once the store
// is open. Every method throws Error on failure.
class SharedFiles {
 public:
  virtual ~SharedFiles() = default;

  virtual std::set<SharedFileKey> ListKeys(const PinSet& pins) = 0;
  virtual std::string ReadPart(const SharedFileRequest& request) = 0;
  // Takes the parts of one file in order, and after the last one stores it durably. Throws
  // DamageError if the file fails verification.
  virtual void WritePart(const SharedFilePart& part) = 0;
};

}  // namespace farpipe
