#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "transport/transport.h"

namespace farpipe {

// Decides what a worker does while it has no session: it must write nothing to disk before it knows
// that it has the right secret and run, and must exit if it has not. Does no I/O.
class Admission {
 public:
  // `can_work_alone`: the worker holds state or the only stage, so it starts even if every join
  // address is unreachable.
  Admission(const std::vector<std::string>& join_addresses, bool can_work_alone);

  // Throws Error once a mismatch has persisted.
  void OnConnectFailed(const std::string& address, ConnectFailure failure,
                       const std::string& reason, Time now);

  bool MayStartWithoutSession() const;
  // One sentence for the status.
  std::string DescribeWait() const;

 private:
  struct Attempts {
    std::optional<ConnectFailure> last_failure;
    std::string reason;
    Time mismatch_deadline{};
  };

  std::map<std::string, Attempts> attempts_by_address_;
  bool can_work_alone_;
};

}  // namespace farpipe
