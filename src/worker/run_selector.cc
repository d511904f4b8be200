#include "worker/run_selector.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <utility>

#include "config/run_definition.h"
#include "worker/state_directory.h"

namespace farpipe {
namespace {

using Action = RunSelector::Action;
using Decision = RunSelector::Decision;
using std::chrono::seconds;

// After this time, the join addresses that Admission has not selected yet are dialled at once,
// unless one is crowded.
constexpr Duration kMaxFirstDialDelay = seconds(2);
// Workers that are started at once listen within this time of each other.
constexpr Duration kStartSpread = seconds(1);
// A running peer may be about to adopt the fork that explains this worker's arguments.
constexpr Duration kArgumentRefusalDelay = seconds(3);
// The same for an empty worker while one of its join addresses has not answered.
constexpr Duration kUnconfirmedRefusalDelay = seconds(30);
// Of two new workers with different settings, the one that started later exits first.
constexpr Duration kLaterWorkerRefusalDelay = seconds(1);
constexpr Duration kEarlierWorkerRefusalDelay = seconds(5);
// How long a hello of a new worker, whose run may yet have to be adopted, holds this one back.
constexpr Duration kCandidateLifetime = seconds(5);
// A stored run is older than a new one by more than the error of the two ages.
constexpr Duration kMinStoredRunLead = seconds(2);

Decision WaitFor(std::string reason) { return {Action::kWait, std::move(reason)}; }

Decision AdoptRunOf(const Hello& hello) {
  return {Action::kAdopt,
          fmt::format("this worker has not switched to the run of {} yet", hello.name)};
}

Decision ProceedUnlessWaiting(const Hello& hello) {
  if (!hello.waiting_for.empty()) return WaitFor("it is waiting for " + hello.waiting_for);
  if (hello.join_state.must_adopt_run) {
    return WaitFor(fmt::format("{} is waiting for a run that explains its arguments", hello.name));
  }
  return {Action::kProceed};
}

bool HaveOtherData(const RunIdentity& left, const RunIdentity& right) {
  return left.data_digest && right.data_digest && left.data_digest != right.data_digest;
}

bool AreSameRun(const RunIdentity& left, const RunIdentity& right) {
  return left.definition == right.definition && HasSameRuns(left.history, right.history) &&
         !HaveOtherData(left, right);
}

// A definition omits training.delayed_microbatches if it is 0.
bool DelaysMicrobatches(const RunIdentity& run) {
  return std::ranges::any_of(run.definition, [](const std::string& line) {
    return line.starts_with("training.delayed_microbatches ") ||
           line == "training.update_delay = 1";
  });
}

std::string DescribeOtherRun(const RunIdentity& local, const Hello& hello) {
  return fmt::format("worker {} belongs to another run: {}", hello.name,
                     DescribeRunMismatch(hello.run.definition, local.definition));
}

}  // namespace

std::string RunSelectorOptions::FindStartError() const {
  return join_addresses.empty() && !is_history_damaged && !awaits_bucket ? GetOwnError() : "";
}

RunSelector::RunSelector(RunSelectorOptions options, Time now)
    : options_(std::move(options)),
      admission_(options_.join_addresses, options_.has_stored_run || options_.has_single_stage,
                 options_.random_seed, options_.has_stored_run),
      delegation_(options_.join_addresses, options_.random_seed + 1),
      start_time_(now),
      run_start_time_(now - options_.run_age),
      search_results_{{options_.name, options_.has_stored_run}},
      search_change_time_(now) {
  if (options_.is_launched || options_.is_new_run) search_end_time_ = now;
}

void RunSelector::BeginSearch(std::string advertised_address, Time now) {
  search_start_time_ = now;
  delegation_.SetOwnAddress(std::move(advertised_address));
  if (!IsSearching()) return;
  admission_.KeepFirstAddressUntil(now + kStartSpread);
  // Its questions then precede those of the joiners, which all wait for its result.
  if (delegation_.is_join_address()) admission_.DisableBackoff();
}

bool RunSelector::HasOwnRun() const {
  return is_running_ || (options_.has_stored_run && !options_.is_history_damaged);
}

bool RunSelector::HasHistory() const {
  return committed_step_ > Step(0) || (options_.has_stored_run && !options_.is_new_run) ||
         (is_running_ && !options_.is_new_run);
}

bool RunSelector::AcceptsFork(const RunIdentity& local, const RunIdentity& fork) const {
  return HasOwnRun() ? ShouldFollowRun(local, fork)
                     : options_.find_history_error(fork.history, local.data_digest).empty();
}

JoinState RunSelector::GetJoinState(Time now) const {
  JoinState state{.has_history = HasHistory(),
                  .is_history_damaged = options_.is_history_damaged,
                  .is_running = is_running_,
                  .must_adopt_run = !GetOwnError().empty(),
                  .search_results = {{options_.name, true}},
                  .search_round = search_round_,
                  .has_found_run = !found_run_.empty(),
                  .may_start_new_run = MayStartNewRun(),
                  .given_settings = options_.given_settings,
                  .retention = options_.retention,
                  .committed_step = committed_step_,
                  .run_age_us = HasOwnRun() ? (now - run_start_time_).count() : 0,
                  .is_new_run = options_.is_new_run};
  if (!HasHistory() && !options_.is_launched) {
    state.search_results = search_results_;
    delegation_.FillJoinState(state);
    state.awaits_start &= !is_running_;
  }
  if (IsSearching()) state.unreachable_addresses = ListUnreachableAddresses();
  return state;
}

void RunSelector::BeginSearchRound(uint32_t round, Time now) {
  search_round_ = round;
  search_change_time_ = now;
  search_results_ = {{options_.name, false}};
  admission_.ForgetAnswers();
}

// Only the workers that this one joins count, so a hello lists join addresses, not the cluster.
void RunSelector::MergeSearch(const Hello& hello, bool is_dialled, Time now) {
  if (HasOwnRun() || options_.is_launched) return;
  const JoinState& peer = hello.join_state;
  if (peer.has_history) found_run_ = fmt::format("worker {} has a run already", hello.name);
  if (!is_dialled && !search_results_.contains(hello.name)) return;
  // The results mean nothing without this.
  if (peer.has_found_run && found_run_.empty()) {
    found_run_ = fmt::format("worker {} has found a run already", hello.name);
  }
  const auto merge_result = [&](const WorkerName& name, bool is_complete) {
    if (name == options_.name) return;
    const auto [entry, is_new] = search_results_.try_emplace(name, is_complete);
    if (is_new || (is_complete && !std::exchange(entry->second, true))) search_change_time_ = now;
  };
  const bool is_final = peer.may_start_new_run || peer.is_running;
  if (IsSearching() && !is_final && peer.search_round > search_round_) {
    BeginSearchRound(peer.search_round, now);
  }
  merge_result(hello.name, false);
  if (is_final || peer.search_round == search_round_) {
    for (const auto& [name, is_complete] : peer.search_results) merge_result(name, is_complete);
  }
  if (!peer.is_running) return;
  for (const std::string& address : peer.join_addresses) admission_.RecordAnswer(address);
  // Every worker that this one joins is then one that the peer joins.
  if (AreJoinAddressesAmong(peer.join_addresses)) {
    for (auto& [name, is_complete] : search_results_) is_complete = true;
  }
}

bool RunSelector::AreJoinAddressesAmong(const std::set<std::string>& addresses) const {
  return std::ranges::all_of(options_.join_addresses, [&](const std::string& address) {
    return addresses.contains(address);
  });
}

// A join address without data starts no run, so once its search has ended, it needs this worker.
bool RunSelector::OfferDelegate(const RunIdentity& local, const Hello& hello) {
  const bool lacks_data = local.data_digest && !hello.run.data_digest && !delegation_.IsReferred();
  if (HasOwnRun() || !search_start_time_ || (lacks_data && hello.join_state.may_start_new_run)) {
    return false;
  }
  return delegation_.OnAnswer(hello.join_state, /*may_follow_referral=*/!lacks_data);
}

bool RunSelector::MayDelayHello(const RunIdentity& local, const Hello& hello) const {
  const bool needs_peer = MayStartNewRun() && !local.data_digest && hello.run.data_digest &&
                          !hello.join_state.is_referred;
  return hello.join_state.awaits_start && !is_running_ && !HasHistory() && !needs_peer;
}

std::vector<std::string> RunSelector::ListUnreachableAddresses() const {
  return delegation_.IsDelegating() ? delegation_.ListUnreachableAddresses()
                                    : admission_.ListUnreachableAddresses();
}

bool RunSelector::HasEndedSearch(const JoinState& peer) const {
  return peer.may_start_new_run || peer.is_running ||
         (is_running_ && !peer.has_found_run && !peer.join_addresses.empty() &&
          std::ranges::includes(delegation_.join_addresses(), peer.join_addresses));
}

void RunSelector::UpdateSearch(Time now) {
  if (HasOwnRun() || !search_start_time_ || search_end_time_) return;
  if (admission_.ListUnansweredAddresses().empty() &&
      !std::exchange(search_results_[options_.name], true)) {
    admission_.RetryDeclinedAddresses();
  }
  if (!std::ranges::all_of(search_results_, [](const auto& entry) { return entry.second; })) return;
  search_end_time_ = now;
  admission_.RetryDeclinedAddresses();
}

void RunSelector::OnOtherProtocolVersion() {
  if (!HasOwnRun()) found_run_ = "a worker with another protocol version may have a run already";
}

void RunSelector::OnConnectFailed(const std::string& address, ConnectFailure failure,
                                  const std::string& reason, Time now) {
  if (is_running_) return;
  delegation_.OnConnectFailed(address, failure, now);
  may_dial_all_ &= !delegation_.IsDelegating();
  try {
    admission_.OnConnectFailed(address, failure, reason, now);
  } catch (const Error& error) {
    refusal_ = error.what();
  }
  UpdateSearch(now);
}

void RunSelector::RefuseAfterDelay(const std::string& error, Duration delay, Time now) {
  if (!first_mismatch_time_) first_mismatch_time_ = now;
  if (now >= *first_mismatch_time_ + delay) refusal_ = error;
}

// A run that began anew with the stored run's ID is that run, once one of its workers is back.
void RunSelector::MergeRunAge(const JoinState& peer, Time now) {
  const Time peer_start_time = now - Duration(peer.run_age_us);
  if (!HasOwnRun()) {
    options_.is_new_run = peer.is_new_run || !peer.has_history;
    run_start_time_ = peer_start_time;
  } else if (peer.has_history && peer_start_time + kMinStoredRunLead < run_start_time_) {
    options_.is_new_run &= peer.is_new_run;
    run_start_time_ = peer_start_time;
  }
}

Decision RunSelector::ComparePeerWithOwnRun(const RunIdentity& local, const Hello& hello,
                                            Time now) {
  const JoinState& peer = hello.join_state;
  if (peer.is_history_damaged) return ProceedUnlessWaiting(hello);
  if (ShouldFollowRun(local, hello.run)) return AdoptRunOf(hello);
  if (!AreSameRun(local, hello.run) || ShouldFollowRun(hello.run, local)) {
    const bool may_follow =
        ShouldFollowRun(hello.run, local) || (!peer.has_history && !peer.is_running);
    return WaitFor(may_follow ? fmt::format("{} has not switched to this run yet", hello.name)
                              : DescribeOtherRun(local, hello));
  }
  if (!options_.argument_error.empty()) {
    if (peer.is_running && admission_.ListUnansweredAddresses().empty()) {
      RefuseAfterDelay(options_.argument_error, kArgumentRefusalDelay, now);
    }
    return WaitFor(fmt::format("{} has no run that explains this worker's arguments", hello.name));
  }
  if (!HasHistory() && !peer.has_history && !HasEndedSearch(peer)) {
    return WaitFor(fmt::format("{} is still asking its --join addresses for a run", hello.name));
  }
  return ProceedUnlessWaiting(hello);
}

Decision RunSelector::ConsiderPeerHistory(const RunIdentity& local, const Hello& hello, Time now) {
  if (hello.join_state.is_history_damaged || !hello.run.data_digest ||
      (options_.is_history_damaged && hello.run.history.empty())) {
    return WaitFor(fmt::format("{} does not have the run that this worker waits for", hello.name));
  }
  const std::string error = options_.find_history_error(hello.run.ListRuns(), local.data_digest);
  if (!error.empty()) {
    const std::string reason =
        fmt::format("worker {} belongs to another run: {}", hello.name, error);
    // It has nothing that the run needs, and a retired machine's address never answers.
    if (hello.join_state.is_running && !options_.is_history_damaged) {
      RefuseAfterDelay("cannot join: " + reason,
                       admission_.ListUnansweredAddresses().empty() ? kArgumentRefusalDelay
                                                                    : kUnconfirmedRefusalDelay,
                       now);
    }
    return WaitFor(reason);
  }
  if (!options_.retention_error.empty() && !options_.is_history_damaged &&
      !RetainsAtMost(options_.retention, hello.join_state.retention)) {
    const std::string reason =
        fmt::format("{}, and worker {} retains fewer", options_.retention_error, hello.name);
    if (hello.join_state.is_running) RefuseAfterDelay(reason, kArgumentRefusalDelay, now);
    return WaitFor(reason);
  }
  if (!AreSameRun(local, hello.run) || !GetOwnError().empty()) return AdoptRunOf(hello);
  return ProceedUnlessWaiting(hello);
}

Decision RunSelector::ConsiderNewRun(const RunIdentity& local, const Hello& hello, bool is_dialled,
                                     Time now) {
  const JoinState& peer = hello.join_state;
  const bool is_same_run = AreSameRun(local, hello.run);
  const bool must_adopt_run = !GetOwnError().empty();
  if (options_.requires_history || options_.is_history_damaged) {
    return WaitFor(fmt::format("{} does not have the run that this worker waits for", hello.name));
  }
  if (!peer.must_adopt_run && (must_adopt_run || (is_dialled && !is_same_run))) {
    candidate_time_ = now;
  }
  if (!MayStartNewRun() || !(peer.may_start_new_run || peer.is_running)) {
    return WaitFor(fmt::format("this worker or {} is still asking its --join addresses for a run",
                               hello.name));
  }
  if (!hello.waiting_for.empty() || peer.must_adopt_run || (is_same_run && !must_adopt_run)) {
    return ProceedUnlessWaiting(hello);
  }
  // Each may leave unset what the other gives.
  const bool has_same_data = !HaveOtherData(local, hello.run);
  const bool accepts_peer =
      has_same_data && HasSettings(hello.run.definition, options_.given_settings);
  const bool is_accepted_by_peer = has_same_data && !must_adopt_run && !peer.is_running &&
                                   HasSettings(local.definition, peer.given_settings);
  if (!accepts_peer && !is_accepted_by_peer) {
    const std::string reason = DescribeOtherRun(local, hello);
    const bool is_later = peer.is_running || Duration(hello.uptime_us) > now - start_time_;
    if (is_dialled) {
      RefuseAfterDelay("cannot join: " + reason,
                       is_later ? kLaterWorkerRefusalDelay : kEarlierWorkerRefusalDelay, now);
    }
    return WaitFor(reason);
  }
  // Only a run with data can be adopted.
  const bool is_preferred = std::pair(hello.run.data_digest.has_value(), hello.run.definition) >
                            std::pair(local.data_digest.has_value(), local.definition);
  if (accepts_peer && hello.run.data_digest && (!is_accepted_by_peer || is_preferred)) {
    return AdoptRunOf(hello);
  }
  return WaitFor(fmt::format("this worker and {} have not agreed on a new run yet", hello.name));
}

void RunSelector::OnDeferredHello(const Hello& hello, bool is_dialled, Time now) {
  MergeSearch(hello, is_dialled, now);
  candidate_time_ = now;
}

Decision RunSelector::OnHello(const RunIdentity& local, const Hello& hello, bool is_dialled,
                              Time now) {
  has_met_peer_ = true;
  MergeSearch(hello, is_dialled, now);
  UpdateSearch(now);
  // MergeRunIdentity refuses it, and names the difference.
  if (hello.run.numerics_fingerprint != local.numerics_fingerprint) return {Action::kProceed};
  Decision decision = WaitFor("this worker has not opened its data yet");
  if (HasOwnRun()) {
    const Decision result = ComparePeerWithOwnRun(local, hello, now);
    if (search_start_time_ || result.action != Action::kProceed) decision = result;
  } else if (!options_.delay_error.empty() && DelaysMicrobatches(hello.run)) {
    if (hello.join_state.is_running) {
      RefuseAfterDelay(options_.delay_error, kArgumentRefusalDelay, now);
    }
    decision = WaitFor(fmt::format("the run of {} delays microbatches", hello.name));
  } else if (search_start_time_) {
    decision = hello.join_state.has_history ? ConsiderPeerHistory(local, hello, now)
                                            : ConsiderNewRun(local, hello, is_dialled, now);
  }
  if (decision.action != Action::kWait) MergeRunAge(hello.join_state, now);
  if (!is_dialled) {
    delegation_.RecordJoiner(hello);
    if (delegation_.IsCrowded() && delegation_.is_join_address()) admission_.DisableBackoff();
  } else if (decision.action != Action::kAdopt && OfferDelegate(local, hello) &&
             decision.action == Action::kProceed) {
    return WaitFor(fmt::format("{} has referred this worker to another", hello.name));
  }
  return decision;
}

std::vector<std::string> RunSelector::SelectAddresses(Time now) {
  if (IsSearching() && now > search_change_time_ + kSearchRoundTimeout) {
    BeginSearchRound(search_round_ + 1, now);
  }
  std::vector<std::string> addresses;
  if (delegation_.IsDelegating()) {
    if (const auto address = delegation_.SelectDelegate(now)) addresses.push_back(*address);
    if (!delegation_.TakeOwnAttempt(now)) return addresses;
  }
  if (has_met_peer_ && search_start_time_ && now > *search_start_time_ + kMaxFirstDialDelay &&
      std::exchange(may_dial_all_, false)) {
    addresses = admission_.ListUnaskedAddresses();
  }
  if (const auto address = admission_.SelectAddress(now)) addresses.push_back(*address);
  return addresses;
}

std::string RunSelector::DescribeWait() const {
  std::string text = admission_.DescribeWait();
  if (!GetOwnError().empty()) return fmt::format("{}; {}", text, GetOwnError());
  if (HasOwnRun() || MayStartNewRun()) return text;
  if (!found_run_.empty())
    return fmt::format("{}; it starts no new run, because {}", text, found_run_);
  std::vector<std::string> sources = admission_.ListUnansweredAddresses();
  for (const auto& [name, is_complete] : search_results_) {
    if (!is_complete && name != options_.name) sources.push_back("the --join addresses of " + name);
  }
  return fmt::format("{}; before it starts a new run, it waits for an answer from {}", text,
                     fmt::join(sources, ", "));
}

std::string RunSelector::DescribeBlockedSearch() const {
  const std::vector<std::string> addresses = ListUnreachableAddresses();
  if (!IsSearching() || !GetOwnError().empty() || addresses.empty()) return "";
  return fmt::format(
      "no new run starts until there is an answer from {}, which may have a stored run. Start a "
      "worker there, or if the address is wrong or gone for good, restart the workers that list it "
      "with a --join that does not",
      fmt::join(addresses, ", "));
}

Decision RunSelector::SelectAction(const RunIdentity& local, bool has_session, Time now) {
  UpdateSearch(now);
  if (refusal_.empty()) refusal_ = options_.FindStartError();
  if (!refusal_.empty()) return {Action::kRefuse, refusal_};
  if (!GetOwnError().empty()) {
    const bool has_no_candidate =
        !options_.has_stored_run && !options_.requires_history && !options_.awaits_bucket &&
        MayStartNewRun() && now > std::max(*search_end_time_, candidate_time_) + kCandidateLifetime;
    return has_no_candidate ? Decision{Action::kRefuse, GetOwnError()} : WaitFor(DescribeWait());
  }
  const bool may_start_alone =
      admission_.MayStartWithoutSession() &&
      (HasOwnRun() || (MayStartNewRun() && now > candidate_time_ + kCandidateLifetime));
  if (!search_start_time_ || !local.data_digest || !(has_session || may_start_alone)) {
    return WaitFor(DescribeWait());
  }
  if (!has_session && !options_.has_stored_run) {
    options_.is_new_run = true;
    run_start_time_ = now;
  }
  is_running_ = true;
  for (auto& [name, is_complete] : search_results_) is_complete = true;
  found_run_.clear();
  return {Action::kProceed};
}

std::string RunSelector::DescribeNewRun(Time now) const {
  if (!is_running_ || !options_.is_new_run || options_.is_launched) return "";
  return fmt::format(
      "the run began anew at step 0, {} s ago, because no worker that answered had a stored run. "
      "If it should have resumed, stop it, and restore the state directories before a backup "
      "overwrites them; --resume-only refuses such a start",
      (now - run_start_time_) / seconds(1));
}

}  // namespace farpipe
