#pragma once

#include "client/worker_client.h"
#include "worker/worker_options.h"

namespace farpipe {

// Finds out whether the worker of `options` could start in the current run of `query.history`: by
// its memory, its disk and its data. May read all the data. Except in a dry run, it stores the
// block digests of changed data, so that the switch does not read it again.
ForkCheck CheckFork(WorkerOptions options, const ForkCheckQuery& query);

// Writes nothing. Only a worker that can host stage 0 opens token files.
ForkDataReply AnswerForkDataQuery(const WorkerOptions& options, const ForkDataQuery& query);

}  // namespace farpipe
