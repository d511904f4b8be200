#pragma once

#include <map>
#include <memory>

#include "protocol/storage/checkpoint_manager.h"

namespace farpipe {

// Reads whole checkpoints, one block at a time: those that the replica asks for, and in the
// background those that an earlier process wrote and new snapshots, to verify them. The second
// keeps the states that the replica is about to ask for, so that a restart reads each checkpoint
// once.
class CheckpointLoader {
 public:
  CheckpointLoader(const Context& context, const Ledger& ledger,
                   CheckpointManager& checkpoint_manager)
      : context_(context), ledger_(ledger), checkpoint_manager_(checkpoint_manager) {}

  // Returns the verified state once it is loaded. A load continues while it is asked for before
  // each StartLoads.
  SharedBytes Load(Digest digest);
  void StartLoads();

 private:
  struct Pass {
    std::shared_ptr<StateRead> read;
    bool keeps_state = false;  // Otherwise `buffer` holds one block.
    std::shared_ptr<Buffer<uint8_t>> buffer;
    uint64_t offset = 0;
    bool is_requested = false;

    bool IsComplete() const { return offset == read->GetStateSize() && !read->is_busy; }
  };

  // Whether the replica continues from this state after a restart.
  bool IsResumeState(const StateInfo& info) const;
  Pass* BeginPass(Digest digest, bool keeps_state);
  // Returns the pass to continue, or null if there is nothing to read.
  Pass* SelectPass();
  void ReadNextBlock(Pass& pass);

  const Context& context_;
  const Ledger& ledger_;
  CheckpointManager& checkpoint_manager_;
  std::map<Digest, Pass> passes_;
};

}  // namespace farpipe
