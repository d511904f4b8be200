#pragma once

#include "client/worker_client.h"
#include "worker/worker_options.h"

namespace farpipe {

// Finds out whether the worker of `options` could start in the current run of `history`: by its
// memory, its disk and its data. Writes nothing, and may read all the data.
ForkCheck CheckFork(WorkerOptions options, const RunHistory& history);

// Writes nothing. Only a worker that can host stage 0 opens token files.
ForkDataReply AnswerForkDataQuery(const WorkerOptions& options, const ForkDataQuery& query);

}  // namespace farpipe
