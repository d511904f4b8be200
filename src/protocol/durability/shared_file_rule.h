#pragma once

// Which workers must hold each shared file, as a function of WorkerInfo::shared_files.

#include "protocol/context.h"
#include "protocol/durability/mirror_rule.h"

namespace farpipe {

// The holders are in the order of `members`. Files with the same holders share one list, and
// members that share a SharedFileList cost as much as one.
std::map<SharedFileKey, SharedValue<WorkerList>> ListFileHolders(const WorkerList& members);

// Returns SelectEffectiveReferences of the inputs that `workers` hold. A disk without all those of
// the working disks cannot export, so its checkpoints do not count for its site.
std::set<InputReference> ListHeldInputs(const WorkerList& workers);

// Returns the first member that adds a site to the `holders` of a pinned state, or else a machine,
// or null.
const WorkerInfo* FindMirrorTarget(const SharedFileKey& key, const WorkerList& holders,
                                   const WorkerList& members);

// Where the pins that a rollback has abandoned are.
struct AbandonedPinStatus {
  std::set<Step> unmirrored_steps;  // A member has yet to list, verify or fetch a file of each.
  std::set<Step> lost_steps;        // No member has some stage of each.
  bool is_complete = true;          // Members list every stage of every pin.
};

AbandonedPinStatus GetAbandonedPinStatus(const Context& context, const WorkerList& members);

}  // namespace farpipe
