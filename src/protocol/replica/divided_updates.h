#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "protocol/replica/state_chain.h"
#include "stage/update_costs.h"

namespace farpipe {

// A replica's updates that use directions which its peers have computed. It never waits for one:
// once its own matrices are done, it computes any that is still missing.
//
// Such a state is no result of this replica, and it is reported without HeldState::inputs. It gets
// them when the replica has recomputed those directions in idle time. If one differs, the replica
// reports the state that its own arithmetic gives. So the commit rule counts only machines that
// have computed every matrix. See journal/divided-update.md.
class DividedUpdates {
 public:
  DividedUpdates(ReplicaContext& context, StateChain& states, const Ledger& ledger);

  // Without `has_spare_memory` it begins no divided update, whose buffers stay until the agreement.
  void SetAssignments(const std::map<Step, UpdateAssignment>& assignments, Step base_step,
                      bool has_spare_memory);
  void Clear() { divisions_.clear(); }

  void AddRequests(ObjectSources& requests) const;
  void OnObject(const ReceivedObject& object);
  SharedBytes FindObject(const ObjectKey& key) const;

  // Returns the next job of the update after the newest state, whose `reduction` is complete.
  // Requires IsDivided.
  ComputeJob CreateUpdateJob(Reduction& reduction);
  std::optional<ComputeJob> CreateAuditJob();
  bool IsDivided(Step step) const;
  bool IsAuditPending(Step step) const;

 private:
  struct Division;
  using DivisionPtr = std::shared_ptr<Division>;

  ObjectKey GetObjectKey(Step step, size_t matrix_index) const;
  // Returns the matrix that this replica should compute next, of its own or else of the missing
  // ones.
  std::optional<size_t> FindOwnMatrix(const Division& division) const;
  static size_t FindMissingMatrix(const Division& division);
  ComputeJob CreatePreparationJob(const DivisionPtr& division, Reduction& reduction);
  ComputeJob CreateDirectionJob(const DivisionPtr& division, size_t matrix_index);
  // Also finishes the state if `matrix_indexes` are the last.
  ComputeJob CreateApplicationJob(const DivisionPtr& division,
                                  const std::vector<size_t>& matrix_indexes);
  bool NeedsAudit(const Division& division) const;
  ComputeJob CreateComparisonJob(const DivisionPtr& division, size_t matrix_index);
  ComputeJob CreateRecomputationJob(const DivisionPtr& division);
  // Makes this replica an author of the state if it has computed every direction.
  void ContinueAudit(Division& division);

  ReplicaContext& context_;
  StateChain& states_;
  const Ledger& ledger_;
  const UpdateCosts costs_;
  std::map<Step, DivisionPtr> divisions_;
};

}  // namespace farpipe
