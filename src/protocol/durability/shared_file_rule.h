#pragma once

// Which workers must hold each shared file, as a function of WorkerInfo::shared_files.

#include "protocol/context.h"
#include "protocol/durability/mirror_rule.h"

namespace farpipe {

std::map<SharedFileKey, WorkerList> ListFileHolders(const WorkerList& members);

// Returns SelectEffectiveReferences of the inputs that `workers` hold. A disk without all those of
// the working disks cannot export, so its checkpoints do not count for its site.
std::set<InputReference> ListHeldInputs(const WorkerList& workers);

// Returns the first member that adds a site to the `holders` of a pinned state, or else a machine,
// or null.
const WorkerInfo* FindMirrorTarget(const SharedFileKey& key, const WorkerList& holders,
                                   const WorkerList& members);

// The abandoned pinned steps of which one of `members` has a state that is not mirrored.
std::set<int64_t> ListUnmirroredAbandonedPins(const WorkerList& members);
// The abandoned pinned steps of which none of `members` has some stage.
std::set<int64_t> ListLostAbandonedPins(const Context& context, const WorkerList& members);

}  // namespace farpipe
