#pragma once

#include <map>

#include "protocol/storage/checkpoint_loader.h"
#include "protocol/storage/state_assembly.h"
#include "protocol/transfer/object_receiver.h"

namespace farpipe {

// Gets verified states from source workers: the replica's into memory, and copies onto the disk,
// block by block. A source worker that makes no progress is replaced by the next one, which resumes
// the transfer.
class StateFetcher final : public StateSink {
 public:
  StateFetcher(Context& context, CheckpointManager& checkpoint_manager, CheckpointLoader& loader,
               const Disk& disk)
      : context_(context), checkpoint_manager_(checkpoint_manager), loader_(loader), disk_(disk) {}

  // A transfer continues while one of these asks for it before each AddRequests.
  // Returns the bytes once they are here, from the local disk if it has them.
  SharedBytes Fetch(const StateSource& source, uint64_t max_size_bytes);
  // Stores the state if the checkpoint manager needs it. Call it after Fetch, which takes
  // precedence.
  void Copy(const StateSource& source);
  // The same for a shared file, which `source.info` names by its digest alone. Returns the queue of
  // its bytes once they have begun to arrive. The caller stores them, and closes the queue.
  std::shared_ptr<StateWrite> CopyFile(const StateSource& source, uint64_t size_bytes);
  void AddRequests(const ObjectReceiver& receiver, ObjectSources& requests);
  // Whether the replica's own state is arriving from a source worker.
  bool IsFetching() const;
  // Whether the disk has held up a copy of `stage` for runtime.disk_timeout_ms in all.
  bool HasSlowCopy(Stage stage) const;
  // The states that have arrived, or of which bytes are arriving.
  std::vector<Digest> ListIncomingStates() const;

  uint64_t GetReceivedSize(const ObjectKey& key) const override;
  bool IsBacklogged(const ObjectKey& key) const override;
  void AppendChunk(const ObjectKey& key, uint64_t object_size, const SharedBytes& bytes) override;
  void DiscardChunks(const ObjectKey& key) override;

 private:
  struct Transfer {
    StateSource source;
    bool is_copy = false;
    bool is_file = false;  // A copy that the checkpoint manager does not store.
    uint64_t max_size_bytes = 0;
    bool is_requested = false;
    Time request_time{};

    // From the first chunk on, `write` or `assembly` is set, according to `is_copy`.
    uint64_t state_size_bytes = 0;
    std::shared_ptr<StateWrite> write;
    std::shared_ptr<StateAssembly> assembly;
    bool is_verified = false;
    Duration backlog_duration{};

    WorkerName source_worker;
    Time last_progress_time{};
    Time last_arrival_time =
        Time::min();  // Unlike the above, not reset by a change of source worker.
    Duration timeout{};

    uint64_t GetReceivedSize() const;
    bool IsReceived() const { return (write || assembly) && GetReceivedSize() == state_size_bytes; }
    void DiscardChunks();
  };

  Transfer& RequestTransfer(const StateSource& source, bool is_copy);
  // Acts on the result of the hash or of the write, if there is one.
  void CheckResult(Transfer& transfer);
  bool IsAbandoned(const Transfer& transfer) const;
  // Whether `transfer` is a copy whose source worker is sending a replica's own state.
  bool WouldDelayFetch(const Transfer& transfer) const;
  void SelectSourceWorker(Transfer& transfer, bool has_backlog) const;

  Context& context_;
  CheckpointManager& checkpoint_manager_;
  CheckpointLoader& loader_;
  const Disk& disk_;
  std::map<ObjectKey, Transfer> transfers_;
  Time previous_round_time_{};
};

inline ObjectKey GetStateKey(const StateInfo& info) {
  return {
      .step = info.step, .kind = ObjectKind::kState, .stage = info.stage, .digest = info.digest};
}

}  // namespace farpipe
