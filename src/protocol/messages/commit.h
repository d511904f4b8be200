#pragma once

// Messages that spread commits, audit findings and the end of the run between neighbours.

#include <set>
#include <string>
#include <vector>

#include "protocol/host.h"
#include "protocol/messages/message_fields.h"
#include "store/checkpoint_file.h"

namespace farpipe {

// The finding that uncommitted work may be wrong. Each new verdict starts a new epoch.
struct Verdict {
  WorkerName excluded;  // Empty if the culprit is unknown and the work is only repeated.
  Step step;            // The first step that is repeated, if no worker is excluded.
  FARPIPE_MESSAGE(Verdict, excluded, step)
  bool operator<(const Verdict& other) const { return GetFields() < other.GetFields(); }
};

// Lets a neighbour find out what it has missed.
struct Gossip {
  Digest membership_digest;
  Step commit_step;
  std::set<Verdict> verdicts;
  FARPIPE_MESSAGE(Gossip, membership_digest, commit_step, verdicts)
};

// Consecutive records, each durable on some worker.
struct CommitUpdate {
  std::vector<CommitRecord> records;
  FARPIPE_MESSAGE(CommitUpdate, records)
};

struct CommitRequest {
  Step first_step;
  FARPIPE_MESSAGE(CommitRequest, first_step)
};

struct Shutdown {
  std::string failure;  // Empty if a user stopped the run.
  FARPIPE_MESSAGE(Shutdown, failure)
};

}  // namespace farpipe
