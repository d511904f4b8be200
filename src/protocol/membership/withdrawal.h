#pragma once

#include <set>

#include "protocol/inbox.h"

namespace farpipe {

// Whether the staying replicas of `stage` can compute and audit it as well without this worker.
bool CanOthersAudit(const Context& context, const Membership& membership, Stage stage);

// Takes this worker's stages from it while commits would wait for it: it is in a crash loop, or a
// leader has found it lagging. It then only stores copies, like any worker of its site. It stays a
// replica, or returns at once, while a stage needs it to advance or to be audited.
class Withdrawal {
 public:
  Withdrawal(Context& context, const Membership& membership, const StageInboxes& inboxes)
      : context_(context), membership_(membership), inboxes_(inboxes) {}

  // Sets Context::is_lagging and Context::is_withdrawn.
  void UpdateWithdrawal(Step agreed_step);

 private:
  void UpdateLag(Step agreed_step);
  bool CanLeaveStage(Stage stage) const;

  Context& context_;
  const Membership& membership_;
  const StageInboxes& inboxes_;
  std::set<Stage> stages_;  // Those that it has hosted since it began to delay commits.
  int retry_count_ = 0;
  // It tries again once both have passed, because the cause may be gone.
  Time retry_time_{};
  Step retry_step_;
};

}  // namespace farpipe
