#pragma once

#include <span>

#include "base/bytes.h"
#include "protocol/messages/shared_files.h"
#include "store/pins.h"

namespace farpipe {

class Dataset;
class Store;

// The files of a state directory that SharedFileKey names. Only disk jobs call it, once the store
// is open. Every method throws Error on failure, and DamageError for bytes with a wrong digest.
class SharedFiles {
 public:
  virtual ~SharedFiles() = default;

  // Stores `peer_inputs`, so that the directory names what it lacks, and then whatever `dataset`
  // adds to them. `dataset` may be null.
  virtual void RecordInputs(const std::set<InputReference>& peer_inputs,
                            const Dataset* dataset) = 0;
  // Writes nothing. Pinned states are listed unverified.
  virtual SharedFileList ListFiles(const PinSet& pins) = 0;
  // Verifies the file if the blocks cover it in order. ListFiles omits a damaged one.
  virtual void ReadBlock(const SharedFileKey& key, uint64_t offset, std::span<uint8_t> output) = 0;
  // Takes the blocks of one file in order. The last one makes it durable.
  virtual void WriteBlock(Store& store, const SharedFileKey& key, uint64_t offset,
                          std::span<const SharedBytes> parts) = 0;
  // Removes what WriteBlock has stored of an incomplete file.
  virtual void DiscardPartialFile(Store& store) = 0;
};

}  // namespace farpipe
