#include "protocol/replica/leader_reporter.h"

#include "protocol/batching.h"

namespace farpipe {

void LeaderReporter::PublishProgress(const WorkerName& leader) {
  if (context_.now < next_progress_time_ || !std::exchange(has_progress_changed_, false)) return;
  next_progress_time_ =
      context_.now +
      ComputeBatchingDelay(overlay_.membership(), context_.options.stage, kReportBatching);
  overlay_.Publish(leader, executor_.replica().GetProgress());
}

void LeaderReporter::PublishReports() {
  const Stage own_stage = context_.options.stage;
  std::set<Stage> stages = archive_.ListStages();
  stages.insert(own_stage);
  for (const Stage stage : stages) {
    const Presence* leader = overlay_.membership().FindLeader(stage);
    if (leader == nullptr) continue;
    Holdings holdings{stage, context_.epoch};
    // What a hung disk holds cannot be read, and must not keep the others from replaying it.
    if (!disk_.IsHung()) holdings.checkpoints = archive_.ListValid(stage);
    if (stage == own_stage) {
      holdings.commit_step = ledger_.GetCommitStep();
      executor_.replica().AddHoldings(holdings);
      holdings.incoming_states = executor_.fetcher().ListIncomingStates();
      PublishProgress(leader->name);
    }
    overlay_.Publish(leader->name, std::move(holdings));
  }
}

}  // namespace farpipe
