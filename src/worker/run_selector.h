#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "transport/handshake.h"
#include "worker/admission.h"
#include "worker/search_delegation.h"

namespace farpipe {

// A search for a stored run that has learned nothing for this long begins a new round, so that it
// forgets the workers that have been renamed or removed from --join meanwhile.
inline constexpr std::chrono::seconds kSearchRoundTimeout{30};

struct RunSelectorOptions {
  WorkerName name;
  std::vector<std::string> join_addresses;
  uint64_t random_seed = 0;
  // The state directory was in use before, so the options are known to work. What fails now can
  // recover without an operator, and is waited for; at the first start it is an error.
  bool has_stored_run = false;
  bool is_history_damaged = false;
  bool has_single_stage = false;
  // `launch` gives all its workers the same run, so they search for no other.
  bool is_launched = false;
  // Why the stored history does not explain the arguments, or empty.
  std::string argument_error;
  // Why a worker without a stored run cannot start a new one, or empty.
  std::string new_run_error;
  // With `new_run_error`: nor does it join a new run of other workers, and it waits without a
  // limit.
  bool requires_history = false;
  // With `new_run_error`: that is an outage of a bucket, so the worker waits without a limit.
  bool awaits_bucket = false;
  std::vector<std::string> given_settings;  // See JoinState.
  // Returns why a worker without a stored history must not adopt a peer's, or an empty string. The
  // digest is that of the worker's own data, if it has opened any.
  std::function<std::string(const RunHistory&, std::optional<Digest>)> find_history_error;
  RetentionPolicy retention;
  // If not empty, a worker without a stored run joins only through a peer that retains as much.
  std::string retention_error;
  // If not empty, why a worker without a stored run joins none that delays microbatches.
  std::string delay_error;
  Duration run_age{};       // Of the stored run.
  bool is_new_run = false;  // The stored run is the new one that this worker has just adopted.

  // Why the worker cannot run with its own RunIdentity, or an empty string.
  const std::string& GetOwnError() const { return has_stored_run ? argument_error : new_run_error; }
  // Returns the error of a worker that has no join address at which to wait, or an empty string.
  std::string FindStartError() const;
};

// Selects the run of a worker from its stored history, its arguments, its peers' hellos and the
// time. Does no I/O. It keeps these invariants, which tests/simulation/starts checks:
// - A worker with a stored history runs that history, or a peer's extension of it.
// - A worker without one adopts a peer's. It starts a new run only if no worker that it joins,
//   directly or not, is known to have a history, and each has answered, however long that takes.
//   A running worker answers for its own join addresses.
// - Arguments are refused only by a running peer's history, after every join address has answered.
//   A worker without a history waits for those answers only for a limited time.
class RunSelector {
 public:
  enum class Action : uint8_t {
    kWait,
    kProceed,  // After OnHello: open a session. After SelectAction: start the node.
    kAdopt,    // Restart in the run of the hello.
    kRefuse,   // Exit with an error.
  };
  struct Decision {
    Action action = Action::kWait;
    std::string reason;  // Empty only for kProceed.
  };

  RunSelector(RunSelectorOptions options, Time now);

  // What opening the data has shown; see RunSelectorOptions.
  void SetArgumentError(std::string error) { options_.argument_error = std::move(error); }
  void SetNewRunError(std::string error) { options_.new_run_error = std::move(error); }
  // The worker has its address and its data. Until then it only follows forks.
  void BeginSearch(std::string advertised_address, Time now);

  // See TransportListener.
  bool MayDelayHello(const RunIdentity& local, const Hello& hello) const;
  // `local` is the worker's present identity. Never returns kRefuse; SelectAction does.
  Decision OnHello(const RunIdentity& local, const Hello& hello, bool is_dialled, Time now);
  // For a hello that this worker cannot judge yet. Its address counts as having answered.
  void OnDeferredHello(const Hello& hello, bool is_dialled, Time now);
  void OnConnectFailed(const std::string& address, ConnectFailure failure,
                       const std::string& reason, Time now);
  void OnOtherProtocolVersion();
  void OnCommittedStep(Step step) { committed_step_ = step; }

  // Returns the join addresses to dial now. The node dials once it has started.
  std::vector<std::string> SelectAddresses(Time now);
  // Never returns kAdopt. Call it until it returns kProceed or kRefuse.
  Decision SelectAction(const RunIdentity& local, bool has_session, Time now);

  // Whether the worker may restart in `fork`, which a client has made.
  bool AcceptsFork(const RunIdentity& local, const RunIdentity& fork) const;

  JoinState GetJoinState(Time now) const;
  // If only missing answers keep the worker from a new run: their addresses, and the remedy.
  std::string DescribeBlockedSearch() const;
  // One sentence if JoinState::is_new_run.
  std::string DescribeNewRun(Time now) const;
  // See NodeOptions::was_referred.
  bool IsReferred() const { return delegation_.IsReferred(); }
  const std::string& GetOwnError() const { return options_.GetOwnError(); }
  const RunSelectorOptions& options() const { return options_; }

 private:
  bool HasOwnRun() const;
  bool HasHistory() const;
  bool MayStartNewRun() const { return search_end_time_ && found_run_.empty(); }
  bool IsSearching() const {
    return !HasOwnRun() && search_start_time_ && !search_end_time_ && found_run_.empty();
  }
  void BeginSearchRound(uint32_t round, Time now);
  void MergeSearch(const Hello& hello, bool is_dialled, Time now);
  void UpdateSearch(Time now);
  bool AreJoinAddressesAmong(const std::set<std::string>& addresses) const;
  // Returns whether the worker is referred to another than the sender of `hello`.
  bool OfferDelegate(const RunIdentity& local, const Hello& hello);
  std::vector<std::string> ListUnreachableAddresses() const;
  // Whether the search of `peer` has ended, or will when it reads this worker's hello.
  bool HasEndedSearch(const JoinState& peer) const;
  void MergeRunAge(const JoinState& peer, Time now);
  // OnHello for a worker with a run, for one without that meets a history, and for two without.
  Decision ComparePeerWithOwnRun(const RunIdentity& local, const Hello& hello, Time now);
  Decision ConsiderPeerHistory(const RunIdentity& local, const Hello& hello, Time now);
  Decision ConsiderNewRun(const RunIdentity& local, const Hello& hello, bool is_dialled, Time now);
  // Refuses the arguments with `error` once this has been called for `delay`.
  void RefuseAfterDelay(const std::string& error, Duration delay, Time now);
  std::string DescribeWait() const;

  RunSelectorOptions options_;
  Admission admission_;
  SearchDelegation delegation_;
  Time start_time_;
  Time run_start_time_;
  bool is_running_ = false;
  Step committed_step_;

  std::optional<Time> search_start_time_;
  std::optional<Time> search_end_time_;
  std::map<WorkerName, bool> search_results_;  // See JoinState.
  std::string found_run_;                      // The evidence that the cluster has a run already.
  uint32_t search_round_ = 0;
  Time search_change_time_;  // When the round began, or `search_results_` last changed.
  bool has_met_peer_ = false;
  bool may_dial_all_ = true;  // See kMaxFirstDialDelay.

  // The last hello of a new worker that this one may have to adopt or refuse.
  Time candidate_time_ = Time::min();
  std::optional<Time> first_mismatch_time_;
  std::string refusal_;
};

}  // namespace farpipe
