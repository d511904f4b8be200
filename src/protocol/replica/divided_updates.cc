#include "protocol/replica/divided_updates.h"

#include <algorithm>

#include "stage/stage_update.h"

namespace farpipe {

struct DividedUpdates::Division {
  struct Matrix {
    SharedBytes computed;  // The direction, which it serves to its peers.
    SharedBytes received;  // Until it is applied.
    bool was_received = false;
    bool is_applied = false;
    std::optional<Digest> unaudited_digest;  // Of an applied direction from a peer.

    bool IsMissing() const { return !is_applied && computed.empty() && received.empty(); }
  };
  // What only the update and its audit need.
  struct Work {
    UpdateSources sources;
    std::vector<MatrixInput> matrix_inputs;
    std::shared_ptr<StageUpdate> update;  // Until `state` is set.
    StatePtr state;
    UpdateInputs inputs;
    bool has_mismatch = false;
  };

  // The whole update follows. Its failure is not caused by a peer, and counts as any other's.
  void Abandon() {
    is_ended = true;
    work.reset();
  }

  Step step;
  std::vector<Matrix> matrices;
  std::optional<UpdateAssignment> assignment;
  std::shared_ptr<Work> work;
  bool is_started = false;
  bool is_ended = false;  // It needs no further direction.
};

DividedUpdates::DividedUpdates(ReplicaContext& context, StateChain& states, const Ledger& ledger)
    : context_(context),
      states_(states),
      ledger_(ledger),
      costs_(EstimateUpdateCosts(*context.node.options.definition, context.stage)) {}

void DividedUpdates::SetAssignments(const std::map<Step, UpdateAssignment>& assignments,
                                    Step base_step, bool has_spare_memory) {
  for (const auto& [step, assignment] : assignments) {
    if (divisions_.contains(step) || !has_spare_memory) continue;
    divisions_[step] = std::make_shared<Division>(
        Division{step, std::vector<Division::Matrix>(costs_.matrices.size())});
  }
  for (auto& [step, division] : divisions_) {
    const UpdateAssignment* assignment = FindOrNull(assignments, step);
    division->assignment = assignment != nullptr ? std::optional(*assignment) : std::nullopt;
    const Division::Work* work = division->work.get();
    if (work == nullptr) continue;
    const bool is_in_progress = work->state == nullptr && states_.GetNewestStep() == step - 1 &&
                                states_.Find(step - 1) == work->sources.parent;
    if (!is_in_progress && !NeedsAudit(*division)) division->Abandon();
  }
  std::erase_if(divisions_, [&](const auto& entry) {
    const Division& division = *entry.second;
    if (!division.is_started) return !division.assignment || !has_spare_memory;
    return division.is_ended && division.work == nullptr && entry.first <= base_step;
  });
}

ObjectKey DividedUpdates::GetObjectKey(Step step, size_t matrix_index) const {
  return {.step = step,
          .kind = ObjectKind::kDirection,
          .stage = context_.stage,
          .matrix_index = static_cast<uint16_t>(matrix_index)};
}

void DividedUpdates::AddRequests(ObjectSources& requests) const {
  for (const auto& [step, division] : divisions_) {
    // Before its update starts, directions would take the bandwidth of the sums that it waits for.
    if (!division->assignment || !division->is_started || division->is_ended) continue;
    for (const auto& [worker, indexes] : division->assignment->matrices) {
      if (worker == context_.node.GetName()) continue;
      for (const size_t index : indexes) {
        if (index >= division->matrices.size()) continue;
        const Division::Matrix& matrix = division->matrices[index];
        if (matrix.IsMissing() && !matrix.was_received) {
          AddRequest(requests, GetObjectKey(step, index), worker);
        }
      }
    }
  }
}

void DividedUpdates::OnObject(const ReceivedObject& object) {
  const DivisionPtr* division = FindOrNull(divisions_, object.key.step);
  if (division == nullptr || object.key.matrix_index >= costs_.matrices.size()) return;
  Division::Matrix& matrix = (*division)->matrices[object.key.matrix_index];
  if (matrix.IsMissing()) matrix.received = object.bytes;
  matrix.was_received = true;
}

SharedBytes DividedUpdates::FindObject(const ObjectKey& key) const {
  const DivisionPtr* division = FindOrNull(divisions_, key.step);
  if (division == nullptr || key.matrix_index >= costs_.matrices.size()) return {};
  return (*division)->matrices[key.matrix_index].computed;
}

std::optional<size_t> DividedUpdates::FindOwnMatrix(const Division& division) const {
  const std::vector<uint16_t>* indexes =
      division.assignment ? FindOrNull(division.assignment->matrices, context_.node.GetName())
                          : nullptr;
  if (indexes == nullptr) return std::nullopt;
  const auto index = std::ranges::find_if(*indexes, [&](size_t candidate) {
    return candidate < division.matrices.size() && division.matrices[candidate].IsMissing();
  });
  return index != indexes->end() ? std::optional<size_t>(*index) : std::nullopt;
}

// Takes the last one of the peer that has the most left, which that peer would deliver latest.
size_t DividedUpdates::FindMissingMatrix(const Division& division) {
  const std::vector<Division::Matrix>& matrices = division.matrices;
  size_t best_index =
      std::ranges::find_if(matrices, &Division::Matrix::IsMissing) - matrices.begin();
  if (!division.assignment) return best_index;
  int max_count = 0;
  for (const auto& [worker, indexes] : division.assignment->matrices) {
    int count = 0;
    for (const size_t index : indexes) {
      if (index >= matrices.size() || !matrices[index].IsMissing() || ++count <= max_count)
        continue;
      max_count = count;
      best_index = index;
    }
  }
  return best_index;
}

bool DividedUpdates::IsDivided(Step step) const {
  const DivisionPtr* division = FindOrNull(divisions_, step);
  return division != nullptr && !(*division)->is_ended && !costs_.matrices.empty();
}

ComputeJob DividedUpdates::CreateUpdateJob(Reduction& reduction) {
  const DivisionPtr& division = divisions_.at(*states_.GetNewestStep() + 1);
  if (division->work == nullptr) return CreatePreparationJob(division, reduction);
  if (const std::optional<size_t> index = FindOwnMatrix(*division)) {
    return CreateDirectionJob(division, *index);
  }
  std::vector<size_t> ready_indexes;
  for (size_t index = 0; index < division->matrices.size(); ++index) {
    const Division::Matrix& matrix = division->matrices[index];
    if (!matrix.is_applied && !matrix.IsMissing()) ready_indexes.push_back(index);
  }
  if (!ready_indexes.empty()) return CreateApplicationJob(division, ready_indexes);
  return CreateDirectionJob(division, FindMissingMatrix(*division));
}

ComputeJob DividedUpdates::CreatePreparationJob(const DivisionPtr& division, Reduction& reduction) {
  const auto run = [engine = context_.engine, division,
                    sources = states_.GetUpdateSources(reduction)](ThreadPool& pool) -> Completion {
    auto work = std::make_shared<Division::Work>(Division::Work{sources});
    work->update = std::make_shared<StageUpdate>(
        engine->context(), sources.parent, ListSumBytes(sources.total), sources.feedback, pool);
    work->matrix_inputs = work->update->PrepareMatrices(pool);
    return [division, work] { division->work = work; };
  };
  const auto on_failure = [division, &reduction](bool was_refused) {
    division->Abandon();
    if (was_refused) reduction.DiscardInputs();
  };
  return {.label = {.name = "update",
                    .step = division->step,
                    .update_part = UpdatePart::kPreparation,
                    .update_share = costs_.preparation_share},
          .run = run,
          .on_failure = on_failure,
          .on_start = [division] { division->is_started = true; }};
}

ComputeJob DividedUpdates::CreateDirectionJob(const DivisionPtr& division, size_t matrix_index) {
  const auto run =
      [engine = context_.engine, division, matrix_index,
       input = division->work->matrix_inputs[matrix_index]](ThreadPool& pool) -> Completion {
    return [division, matrix_index,
            direction = ComputeDirection(engine->context().definition->optimizer, input, pool)] {
      division->matrices[matrix_index].computed = direction;
      division->matrices[matrix_index].received = {};
    };
  };
  return {.label = {.name = "update",
                    .step = division->step,
                    .update_part = UpdatePart::kDirection,
                    .update_share = costs_.matrices[matrix_index].direction_share},
          .run = run,
          .on_failure = [division](bool) { division->Abandon(); }};
}

ComputeJob DividedUpdates::CreateApplicationJob(const DivisionPtr& division,
                                                const std::vector<size_t>& matrix_indexes) {
  struct Application {
    size_t matrix_index = 0;
    SharedBytes direction;
    bool is_from_peer = false;
    bool is_applied = false;
  };
  std::vector<Application> applications;
  double share = 0;
  for (const size_t index : matrix_indexes) {
    const Division::Matrix& matrix = division->matrices[index];
    const bool is_from_peer = matrix.computed.empty();
    applications.push_back({index, is_from_peer ? matrix.received : matrix.computed, is_from_peer});
    share += costs_.matrices[index].application_share;
  }
  const bool are_last = std::ranges::none_of(division->matrices, &Division::Matrix::IsMissing);
  const auto run = [this, engine = context_.engine, division, work = division->work,
                    update = division->work->update, applications,
                    are_last](ThreadPool& pool) -> Completion {
    std::vector<Application> results = applications;
    pool.ParallelForNested(results.size(), [&](size_t position, ThreadPool& nested_pool) {
      auto& [index, direction, is_from_peer, is_applied] = results[position];
      is_applied =
          !is_from_peer || IsPlausibleDirection(direction.span(), work->matrix_inputs[index]);
      if (is_applied) update->ApplyDirection(index, direction.span(), nested_pool);
    });
    const bool is_complete = are_last && std::ranges::all_of(results, &Application::is_applied);
    const StatePtr state = is_complete ? std::move(*update).Finish() : nullptr;
    return [this, division, work, results, state,
            inputs = state != nullptr ? work->sources.DescribeInputs(*state) : UpdateInputs()] {
      for (const auto& [index, direction, is_from_peer, is_applied] : results) {
        Division::Matrix& matrix = division->matrices[index];
        matrix.received = {};
        matrix.is_applied = is_applied;
        if (is_applied && is_from_peer)
          matrix.unaudited_digest = GetDirectionDigest(direction.span());
      }
      if (state == nullptr) return;
      division->is_ended = true;
      division->work = work;
      work->update.reset();
      work->state = state;
      work->inputs = inputs;
      states_.AddUpdatedState(state, work->sources, std::nullopt);
      ContinueAudit(*division);
    };
  };
  return {.label = {.name = "update",
                    .step = division->step,
                    .update_part = UpdatePart::kApplication,
                    .update_share = share},
          .run = run,
          .on_failure = [division](bool) { division->Abandon(); }};
}

// Two authors have confirmed an agreed state.
bool DividedUpdates::NeedsAudit(const Division& division) const {
  const StatePtr state = division.work != nullptr ? division.work->state : nullptr;
  return state != nullptr && states_.Find(division.step) == state &&
         ledger_.FindStateDigest(division.step, context_.stage) != GetStateInfo(*state).digest;
}

bool DividedUpdates::IsAuditPending(Step step) const {
  const DivisionPtr* division = FindOrNull(divisions_, step);
  return division != nullptr && NeedsAudit(**division);
}

std::optional<ComputeJob> DividedUpdates::CreateAuditJob() {
  for (const auto& [step, division] : divisions_) {
    if (!NeedsAudit(*division)) continue;
    // The auditors have had the time of a whole step, if the next state exists.
    const std::optional<UpdateAssignment>& assignment = division->assignment;
    if (assignment && !assignment->audits && states_.GetNewestStep() == step) continue;
    const auto matrix = std::ranges::find_if(
        division->matrices, [](const auto& entry) { return entry.unaudited_digest.has_value(); });
    ComputeJob job = division->work->has_mismatch
                         ? CreateRecomputationJob(division)
                         : CreateComparisonJob(division, matrix - division->matrices.begin());
    // The leader withdraws the assignment when a dispute needs every replica's own result.
    const bool is_urgent = !assignment || division->work->has_mismatch;
    const Step deadline_step = step + (is_urgent            ? 0
                                       : assignment->audits ? 1
                                                            : kMaxUncommittedSteps);
    job.priority = {deadline_step, JobRank::kUpdateAudit, context_.stage.value()};
    return job;
  }
  return std::nullopt;
}

ComputeJob DividedUpdates::CreateComparisonJob(const DivisionPtr& division, size_t matrix_index) {
  const auto run =
      [this, engine = context_.engine, division, matrix_index,
       input = division->work->matrix_inputs[matrix_index]](ThreadPool& pool) -> Completion {
    const SharedBytes direction =
        ComputeDirection(engine->context().definition->optimizer, input, pool);
    return [this, division, matrix_index, digest = GetDirectionDigest(direction.span())] {
      if (division->work == nullptr) return;
      std::optional<Digest>& unaudited_digest = division->matrices[matrix_index].unaudited_digest;
      if (unaudited_digest == digest) {
        unaudited_digest.reset();
        return ContinueAudit(*division);
      }
      division->work->has_mismatch = true;
      context_.node.RecordWarning(fmt::format(
          "stage {}, step {}: this worker does not reproduce a peer's update of matrix {}",
          context_.stage, division->step, matrix_index));
    };
  };
  return {.label = {.name = "update_audit",
                    .step = division->step,
                    .update_part = UpdatePart::kAudit,
                    .update_share = costs_.matrices[matrix_index].direction_share},
          .run = run,
          .is_preemptible = true};
}

void DividedUpdates::ContinueAudit(Division& division) {
  const auto is_unaudited = [](const auto& matrix) { return matrix.unaudited_digest.has_value(); };
  if (std::ranges::any_of(division.matrices, is_unaudited)) return;
  const Division::Work& work = *division.work;
  states_.SetOwnResult(work.state, GetStateInfo(*work.state), work.inputs);
  division.work.reset();
}

// The chain keeps the state from which later tasks have begun. The dispute voids them all.
ComputeJob DividedUpdates::CreateRecomputationJob(const DivisionPtr& division) {
  const auto run = [this, engine = context_.engine, division, state = division->work->state,
                    sources = division->work->sources](ThreadPool& pool) -> Completion {
    const StatePtr own_state =
        engine->ApplyUpdate(sources.parent, ListSumBytes(sources.total), sources.feedback, pool);
    return [this, division, state, own_result = GetStateInfo(*own_state),
            inputs = sources.DescribeInputs(*own_state)] {
      states_.SetOwnResult(state, own_result, inputs);
      division->work.reset();
    };
  };
  const auto on_failure = [division](bool was_refused) {
    if (was_refused) division->Abandon();
  };
  return {.label = {"update", division->step}, .run = run, .on_failure = on_failure};
}

}  // namespace farpipe
