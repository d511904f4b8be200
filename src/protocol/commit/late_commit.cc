#include "protocol/commit/late_commit.h"

#include "protocol/commit/audit.h"
#include "protocol/commit/commit_rule.h"

namespace farpipe {

std::set<Step> ListDurableSteps(const StageView& view, const StageEvidence& evidence,
                                bool has_open_suspicion) {
  std::set<Step> steps;
  for (auto entry = view.states.upper_bound(view.committed_step);
       entry != view.states.end() && entry->first <= view.agreed_step; ++entry) {
    WorkerSites holders;
    for (const WorkerInfo* holder : entry->second.resumable_holders) {
      holders[holder->name] = holder->site;
    }
    if (!FindMissingCopy(evidence, holders, view.committed_step)) steps.insert(entry->first);
  }
  if (!steps.empty() && (has_open_suspicion || FindFirstDispute(evidence))) steps.clear();
  return steps;
}

std::optional<CommitProposal> ProposeLateCommit(const Ledger& ledger,
                                                const std::set<Step>& durable_steps) {
  const CommitRecord* record =
      durable_steps.empty() ? nullptr : ledger.FindRecord(*durable_steps.rbegin());
  if (record == nullptr || record->step <= ledger.GetCommittedStep()) return std::nullopt;
  return CommitProposal{*record, /*is_durable=*/true};
}

}  // namespace farpipe
