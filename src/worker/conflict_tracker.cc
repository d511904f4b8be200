#include "worker/conflict_tracker.h"

#include <algorithm>

namespace farpipe {
namespace {

// A conflict is reported for this long after the last handshake with its worker.
constexpr Duration kConflictLifetime = std::chrono::seconds(60);

bool HasRun(const Hello& hello) {
  const JoinState& state = hello.join_state;
  return (state.has_history || state.is_running) && !state.is_history_damaged &&
         hello.run.data_digest;
}

bool CanMerge(const RunHistory& left, const RunHistory& right) {
  return HasSameRuns(left, right) || ExtendsHistory(left, right) || ExtendsHistory(right, left);
}

std::string DescribeSide(const Hello& hello) {
  const JoinState& state = hello.join_state;
  return fmt::format(
      "run {} of worker {} ({}{} s old)", hello.run.ListRuns().back().run_id.ToHex(), hello.name,
      state.committed_step > Step(0) ? fmt::format("step {}, ", state.committed_step) : "",
      Duration(state.run_age_us) / std::chrono::seconds(1));
}

// The step proves nothing, because a second run may overtake a stored one that was stopped. A
// stored run's age comes from the wall clock, which may be behind, so it never counts as the later.
bool WasStartedLater(const Hello& hello, const Hello& other) {
  return hello.join_state.is_new_run && hello.join_state.run_age_us < other.join_state.run_age_us;
}

ConflictingRun DescribeConflict(const Hello& own, const Hello& peer) {
  const Digest run_id = peer.run.ListRuns().back().run_id;
  if (AreRivalHistories(own.run.history, peer.run.history)) {
    return {
        run_id,
        fmt::format("the cluster has split: worker {} is in the rival fork {}", peer.name,
                    run_id.ToHex()),
        "Each side has commits that the other lacks, so keep both sides' state directories. Choose "
        "one fork, stop the other's workers, and start them with a new --state-dir."};
  }
  if (!WasStartedLater(own, peer) && !WasStartedLater(peer, own)) {
    return {run_id,
            fmt::format("two runs have one secret, and it is unknown which was started first: {}, "
                        "and {}",
                        DescribeSide(own), DescribeSide(peer)),
            "Keep both sides' state directories, and compare their settings and forks in `status`; "
            "an age may stem from a wrong clock. Then stop the workers of the run that you do not "
            "need, and start them with a new --state-dir and --resume-only, or another secret."};
  }
  const auto [newer, older] =
      WasStartedLater(own, peer) ? std::pair(&own, &peer) : std::pair(&peer, &own);
  return {
      run_id,
      fmt::format("two runs have one secret: {} has the history, and {} was started later",
                  DescribeSide(*older), DescribeSide(*newer)),
      fmt::format("Keep the state directories of the run of worker {}. Stop the run of worker {}, "
                  "and start its workers with a new --state-dir and --resume-only; if it is a "
                  "separate job, give it another secret instead.",
                  older->name, newer->name)};
}

}  // namespace

std::optional<ConflictingRun> ConflictTracker::OnHello(const Hello& own, const Hello& peer,
                                                       Time now) {
  std::erase_if(conflicts_, [now](const auto& entry) { return entry.second.second <= now; });
  if (!HasRun(own) || !HasRun(peer) || CanMerge(own.run.ListRuns(), peer.run.ListRuns())) {
    conflicts_.erase(peer.name);
    return std::nullopt;
  }
  const ConflictingRun conflict = DescribeConflict(own, peer);
  const bool is_known = std::ranges::any_of(
      conflicts_, [&](const auto& entry) { return entry.second.first.run_id == conflict.run_id; });
  conflicts_[peer.name] = {conflict, now + kConflictLifetime};
  return is_known ? std::nullopt : std::optional(conflict);
}

std::map<WorkerName, ConflictingRun> ConflictTracker::ListConflicts(Time now) const {
  std::map<WorkerName, ConflictingRun> conflicts;
  for (const auto& [name, entry] : conflicts_) {
    if (now < entry.second) conflicts[name] = entry.first;
  }
  return conflicts;
}

}  // namespace farpipe
