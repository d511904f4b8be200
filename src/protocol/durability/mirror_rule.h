#pragma once

// The one rule for what is mirrored. Copies, the end of a run and the status all follow it.

#include <set>
#include <string>
#include <vector>

#include "protocol/messages/membership.h"

namespace farpipe {

using WorkerList = std::vector<const WorkerInfo*>;

std::set<std::string> ListSites(const WorkerList& workers);
bool SpansSites(const WorkerList& workers);
bool SpansMachines(const WorkerList& workers);
size_t CountMachines(const WorkerList& workers);
// Returns those of `workers` that report no disk error.
WorkerList ListWorkingDisks(WorkerList workers);

// Whether the working disks of `holders` are on two machines, unless all `members` are on one. A
// member that cannot take a copy still counts as a machine that lacks one.
bool IsOnEnoughMachines(const WorkerList& holders, const WorkerList& members);
// The same for both machines and sites.
bool IsMirrored(const WorkerList& holders, const WorkerList& members);

}  // namespace farpipe
