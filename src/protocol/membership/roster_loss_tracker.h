#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "protocol/context.h"
#include "protocol/membership/membership.h"

namespace farpipe {

// Otherwise weeks of preemptions would fill the status with machines that no longer exist.
inline constexpr Duration kMaxListedAbsence = std::chrono::hours(24);

// A worker that has lost its stored roster does not know who else may have later commits, and
// neither do the workers that continue from its state. So every worker stores and passes on each
// loss. It lasts until a worker that knew the name before the loss repairs it with its own roster,
// or until the lost entries would have expired. Maintains Context::has_lost_roster.
class RosterLossTracker {
 public:
  // Whether the roster has a name. It must not get one from a record before TrackRecords, or from a
  // neighbour before MergeLosses.
  using NamePredicate = std::function<bool(const WorkerName&)>;

  RosterLossTracker(Context& context, const Membership& membership, NamePredicate is_known)
      : context_(context), membership_(membership), is_known_(std::move(is_known)) {}

  // These take what this directory has stored.
  void RestoreLosses(const std::vector<RosterLoss>& losses);
  void RestoreOwnLoss(int64_t age_ms);

  void MergeLosses(const std::vector<RosterLoss>& losses);
  // Finds the losses in the workers' records. Call it only after the roster has been restored.
  void TrackRecords();

  // Sorted by name, and without the expired ones.
  std::vector<RosterLoss> ListLosses() const;
  // Increases with each new or repaired loss.
  uint64_t version() const { return version_; }

 private:
  struct LossState {
    Time loss_time;
    bool is_repaired = false;
    bool was_known = false;  // When this process learned of the loss.
  };

  bool HasExpired(const LossState& state) const {
    return context_.now > state.loss_time + kMaxListedAbsence;
  }
  LossState& AddLoss(const RosterLoss& loss, bool was_known);
  void MarkRepaired(LossState& state);
  bool WasKnown(const WorkerName& name) const;

  Context& context_;
  const Membership& membership_;
  const NamePredicate is_known_;
  std::map<WorkerName, LossState> losses_;
  uint64_t version_ = 0;
  std::optional<uint64_t> membership_version_;  // At the last TrackRecords.
};

}  // namespace farpipe
