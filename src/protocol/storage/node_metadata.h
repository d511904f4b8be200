#pragma once

#include <set>
#include <string>
#include <vector>

#include "protocol/commit/verdicts.h"
#include "protocol/membership/overlay.h"
#include "protocol/storage/disk.h"

namespace farpipe {

// Keeps on disk what a worker must remember besides checkpoints and commits: the verdicts, and some
// addresses through which to rejoin after the workers in its `--join` list have left.
class NodeMetadata {
 public:
  NodeMetadata(Context& context, Overlay& overlay, Disk& disk, Verdicts& verdicts)
      : context_(context), overlay_(overlay), disk_(disk), verdicts_(verdicts) {}

  // Throws Error if `bytes` is malformed.
  void OnStoreOpened(ByteSpan bytes);
  void Advance();
  bool IsSaving() const { return is_saving_; }

 private:
  struct Contents {
    std::set<Verdict> verdicts;
    std::vector<std::string> addresses;  // The most recent neighbours first.
    FARPIPE_MESSAGE(Contents, verdicts, addresses)
  };

  Context& context_;
  Overlay& overlay_;
  Disk& disk_;
  Verdicts& verdicts_;
  Contents saved_;
  bool is_saving_ = false;
  Time next_address_time_ = Time::min();
};

}  // namespace farpipe
