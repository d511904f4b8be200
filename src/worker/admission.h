#pragma once

#include <map>
#include <optional>
#include <random>
#include <string>
#include <vector>

#include "kernels/function_ref.h"
#include "transport/transport.h"

namespace farpipe {

// Schedules a worker's dials of its join addresses while it has no session, and decides when it
// exits because it has another secret or release than they have. Does no I/O.
class Admission {
 public:
  // `can_work_alone`: the worker holds state or the only stage, so it starts even if every join
  // address is unreachable. `random_seed` must differ between workers.
  Admission(const std::vector<std::string>& join_addresses, bool can_work_alone,
            uint64_t random_seed = 0, bool is_restart = false);

  // Returns the address to dial now, if any. Hundreds of workers may name the same addresses, so
  // each takes them in its own order, and backs off exponentially while attempts get no answer.
  std::optional<std::string> SelectAddress(Time now);

  // Throws Error once a mismatch has persisted, unless this is a restart with another address left.
  // For a restart, an address with another secret is only unreachable. Ignores other addresses
  // than the join addresses.
  void OnConnectFailed(const std::string& address, ConnectFailure failure,
                       const std::string& reason, Time now);

  // Makes the addresses of ConnectFailure::kDeclined due, because this worker has news for them.
  void RetryDeclinedAddresses();

  // Another worker has answered for `address`, which need not be one of the join addresses.
  void RecordAnswer(const std::string& address);
  // Until its next attempt ends, every address counts as unanswered, except this worker's own.
  void ForgetAnswers();
  // Until `end_time`, no other address is dialled while the first one is unreachable. When a
  // cluster starts at once, the address that listens first would otherwise get all joiners.
  void KeepFirstAddressUntil(Time end_time) { first_address_end_time_ = end_time; }
  // Many joiners wait for this worker's answers, so it dials all addresses at the fastest pace.
  void DisableBackoff() { has_backoff_ = false; }

  // Those at which no attempt has ended yet.
  std::vector<std::string> ListUnaskedAddresses() const;
  // Those whose workers have not all sent a hello yet.
  std::vector<std::string> ListUnansweredAddresses() const;
  // Those of them whose last attempt has found no worker.
  std::vector<std::string> ListUnreachableAddresses() const;
  bool MayStartWithoutSession() const;
  // One sentence for the status.
  std::string DescribeWait() const;

 private:
  struct Attempts {
    Time start_time{};  // Of the last attempt.
    bool is_pending = false;
    bool has_answered = false;
    bool is_obsolete = false;  // The pending attempt predates ForgetAnswers.
    std::optional<ConnectFailure> last_failure;
    std::string reason;
    Time mismatch_deadline{};

    bool IsSelf() const { return last_failure == ConnectFailure::kSelf; }
  };

  std::vector<std::string> ListAddresses(FunctionRef<bool(const Attempts&)> is_selected) const;
  bool ToleratesMismatches() const;
  Duration AddJitter(Duration duration);

  std::map<std::string, Attempts> attempts_by_address_;
  bool can_work_alone_;
  bool is_restart_;
  std::mt19937_64 random_;
  int unanswered_count_ = 0;
  bool has_backoff_ = true;
  Time first_address_end_time_ = Time::min();
  Time next_attempt_time_ = Time::min();
};

}  // namespace farpipe
