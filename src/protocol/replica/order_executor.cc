#include "protocol/replica/order_executor.h"

#include "protocol/storage/state_reader.h"

namespace farpipe {

OrderExecutor::OrderExecutor(Context& context, Overlay& overlay, const Disk& disk, Ledger& ledger,
                             Archive& archive)
    : context_(context),
      membership_(overlay.membership()),
      disk_(disk),
      ledger_(ledger),
      archive_(archive),
      configured_stage_(context.options.stage),
      sender_(context, overlay),
      loader_(context, ledger, archive),
      fetcher_(context, archive, loader_, disk),
      receiver_(context, overlay, fetcher_),
      replica_(std::in_place, context, receiver_, fetcher_, ledger),
      orders_(context, membership_),
      copy_orders_(context, membership_) {}

bool OrderExecutor::OnChunk(const WorkerName& source, const Chunk& chunk,
                            const SharedBytes& payload) {
  const std::optional<ReceivedObject> object = receiver_.OnChunk(source, chunk, payload);
  if (!object) return false;
  replica_->OnObject(*object);
  const ObjectKind kind = object->key.kind;
  return replica_->CanStartTask() ||
         (kind != ObjectKind::kActivation && kind != ObjectKind::kGradient);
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
      // The replica saves its resident states itself.
      if (copies.epoch == context_.epoch &&
          replica_->FindObject(GetStateKey(source.info)).empty()) {
        fetcher_.Copy(source);
      }
    }
  });
}

std::set<Stage> OrderExecutor::ListCopyStages() const {
  std::set<Stage> stages;
  copy_orders_.ForEach([&](const Presence&, const CopyOrders& copies) {
    if (!copies.states.empty()) stages.insert(copies.stage);
  });
  return stages;
}

ObjectReader OrderExecutor::OpenObject(const ObjectKey& key) {
  if (!key.digest) return CreateMemoryReader(replica_->FindObject(key));
  return CreateStateReader(context_, disk_, archive_, *key.digest,
                           [this, key] { return replica_->FindObject(key); });
}

void OrderExecutor::AdvanceReplica() {
  for (const ObjectKey& key : sender_.TakeRefusedKeys()) replica_->Discard(key);
  const std::set<ObjectKey> demand =
      sender_.Serve([&](const ObjectKey& key) { return OpenObject(key); });
  ObjectSources requests;
  replica_->ObserveReplicaCount(membership_.ListReplicas(context_.options.stage).size());
  replica_->Advance(demand, archive_, requests);
  SaveOrderedCopies();
  loader_.Advance();
  fetcher_.AddRequests(receiver_, requests);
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
