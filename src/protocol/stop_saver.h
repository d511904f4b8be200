#pragma once

#include <optional>

#include "protocol/storage/ledger.h"

namespace farpipe {

// Delays a stop until the steps that were agreed on before it are committed. That takes the
// checkpoints of one more step. It does not wait for a run that cannot commit.
class StopSaver {
 public:
  StopSaver(Context& context, Overlay& overlay, const Ledger& ledger)
      : context_(context), overlay_(overlay), ledger_(ledger) {}

  // A second call ends the wait.
  void RequestStop();
  void OnRequest(const StopRequest& request);
  // Returns whether the run should stop now.
  bool SaveBeforeStop();

 private:
  bool HasAllStages() const;

  Context& context_;
  Overlay& overlay_;
  const Ledger& ledger_;
  std::optional<StopRequest> request_;
  bool was_requested_locally_ = false;
  bool is_forced_ = false;
  std::optional<Time> deadline_;
  Time next_send_time_ = Time::min();
  Step agreed_step_;
  std::optional<Time> agreement_time_;  // When `agreed_step_` was reached.
  Duration step_duration_{};
};

}  // namespace farpipe
