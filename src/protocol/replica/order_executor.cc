#include "protocol/replica/order_executor.h"

namespace farpipe {

OrderExecutor::OrderExecutor(Context& context, Overlay& overlay, const Disk& disk, Ledger& ledger,
                             Archive& archive)
    : context_(context),
      membership_(overlay.membership()),
      ledger_(ledger),
      archive_(archive),
      configured_stage_(context.options.stage),
      sender_(context, overlay),
      receiver_(context, overlay),
      fetcher_(context, archive, disk, receiver_),
      replica_(std::in_place, context, receiver_, fetcher_, ledger),
      orders_(context, membership_),
      copy_orders_(context, membership_) {}

bool OrderExecutor::OnChunk(const WorkerName& source, const Chunk& chunk,
                            const SharedBytes& payload) {
  const std::optional<ReceivedObject> object = receiver_.OnChunk(source, chunk, payload);
  if (!object) return false;
  if (object->key.kind == ObjectKind::kState) {
    fetcher_.OnObject(*object);
  } else {
    replica_->OnObject(*object);
  }
  return true;
}

void OrderExecutor::DropExpiredOrders() {
  orders_.DropExpired();
  copy_orders_.DropExpired();
}

const Orders* OrderExecutor::FindOrders() const {
  const Presence* leader = membership_.FindLeader(context_.options.stage);
  const Orders* orders = leader != nullptr ? orders_.Find(leader->name) : nullptr;
  const bool is_current = orders != nullptr && orders->epoch == context_.epoch &&
                          orders->stage == context_.options.stage;
  return is_current ? orders : nullptr;
}

// A worker that has moved goes back if its configured stage has no replica left. So moves never
// stall a run in which every stage has a reachable worker that was started for it.
bool OrderExecutor::IsReturnDue() {
  if (context_.options.stage == configured_stage_ ||
      !membership_.ListReplicas(configured_stage_).empty()) {
    return_time_.reset();
  } else if (!return_time_) {
    return_time_ = context_.now + milliseconds(context_.options.settings.replay_delay_ms);
  }
  return return_time_ && context_.now >= *return_time_;
}

// The worker's checkpoints stay, and count as copies until retention deletes them.
void OrderExecutor::MoveToStage(Stage stage) {
  if (stage < Stage(0) || stage >= Stage(context_.GetStageCount())) return;
  if (stage == Stage(0) && context_.options.dataset == nullptr) return;
  context_.RecordWarning(fmt::format("moving from stage {} to stage {}, which needs it more",
                                     context_.options.stage, stage));
  context_.options.stage = stage;
  orders_.Clear();
  replica_.emplace(context_, receiver_, fetcher_, ledger_);
  receiver_.SetRequests({});
}

void OrderExecutor::SaveOrderedCopies() {
  copy_orders_.ForEach([&](const Presence&, const CopyOrders& copies) {
    for (const StateSource& source : copies.states) {
      if (copies.epoch != context_.epoch || archive_.IsSaved(source.info)) continue;
      const SharedBytes bytes = fetcher_.Fetch(source);
      if (!bytes.empty()) archive_.Save(source.info, bytes);
    }
  });
}

void OrderExecutor::AdvanceReplica() {
  for (const ObjectKey& key : sender_.TakeRefusedKeys()) replica_->Discard(key);
  const std::set<ObjectKey> demand = sender_.Serve([&](const ObjectKey& key) {
    SharedBytes bytes = replica_->FindObject(key);
    return bytes.empty() && key.digest ? archive_.Load(*key.digest) : bytes;
  });
  ObjectSources requests;
  replica_->Advance(demand, archive_, requests);
  SaveOrderedCopies();
  fetcher_.AddRequests(requests);
  receiver_.SetRequests(requests);
}

bool OrderExecutor::Advance() {
  if (!replica_->EnterEpoch()) return false;
  std::optional<Stage> new_stage;
  if (const Orders* orders = FindOrders()) {
    replica_->SetOrders(*orders);
    archive_.SetRetentionLimits(orders->retention);
    if (orders->proposal) ledger_.Propose(*orders->proposal);
    if (replica_->IsIdle()) new_stage = orders->move_to;
  }
  if (!new_stage && IsReturnDue() && replica_->IsIdle()) new_stage = configured_stage_;
  if (new_stage) {
    MoveToStage(*new_stage);
    return false;
  }
  AdvanceReplica();
  return true;
}

}  // namespace farpipe
