#pragma once

#include <optional>

#include "protocol/inbox.h"
#include "protocol/replica/replica.h"
#include "protocol/transfer/object_sender.h"

namespace farpipe {

// Executes what the leaders order of this worker: it connects the replica to the object transfers,
// stores copies of other stages' states, and moves the worker to another stage.
class OrderExecutor {
 public:
  OrderExecutor(Context& context, Overlay& overlay, const Disk& disk, Ledger& ledger,
                Archive& archive);

  void OnOrders(const Packet& packet, Orders orders) { orders_.Store(packet, std::move(orders)); }
  void OnCopyOrders(const Packet& packet, CopyOrders orders) {
    copy_orders_.Store(packet, std::move(orders));
  }
  // Returns whether `chunk` completed an object that cannot wait for the next Advance. Throws Error
  // if it is malformed.
  bool OnChunk(const WorkerName& source, const Chunk& chunk, const SharedBytes& payload);
  void DropExpiredOrders();

  // Returns false, with no object served or requested, while a job of an old epoch is running and
  // when a move is due. A move changes `context.options.stage`.
  bool Advance();

  ObjectSender& sender() { return sender_; }
  ObjectReceiver& receiver() { return receiver_; }
  const StateFetcher& fetcher() const { return fetcher_; }
  // The stages whose leaders ask this worker for copies.
  std::set<Stage> ListCopyStages() const;
  // A move replaces the replica.
  const Replica& replica() const { return *replica_; }

 private:
  // Returns the current orders of this stage's leader, or null.
  const Orders* FindOrders() const;
  bool IsReturnDue();
  void MoveToStage(Stage stage);
  ObjectReader OpenObject(const ObjectKey& key);
  void AdvanceReplica();
  void SaveOrderedCopies();

  Context& context_;
  const Membership& membership_;
  const Disk& disk_;
  Ledger& ledger_;
  Archive& archive_;
  const Stage configured_stage_;
  ObjectSender sender_;
  CheckpointLoader loader_;
  StateFetcher fetcher_;
  ObjectReceiver receiver_;
  std::optional<Replica> replica_;  // Never empty.
  Inbox<Orders> orders_;
  Inbox<CopyOrders> copy_orders_;
  std::optional<Time> return_time_;
};

}  // namespace farpipe
