#pragma once

// Messages that spread commits, audit findings and the end of the run between neighbours.

#include <set>
#include <string>
#include <vector>

#include "protocol/host.h"
#include "protocol/messages/message_fields.h"
#include "store/checkpoint_file.h"

namespace farpipe {

// Declares all uncommitted work void, because some of it may be wrong. Each starts a new epoch.
struct Invalidation {
  WorkerName excluded;  // Empty if the faulty worker is unknown and the work is only repeated.
  Step step;            // The disputed step, if no worker is excluded.
  int index = 0;        // The number of earlier invalidations with the same `step`.
  FARPIPE_MESSAGE(Invalidation, excluded, step, index)
  bool operator<(const Invalidation& other) const { return GetFields() < other.GetFields(); }
};

// Lets a neighbour find out what it has missed.
struct Gossip {
  Digest membership_digest;
  Step commit_step;
  std::set<Invalidation> invalidations;
  FARPIPE_MESSAGE(Gossip, membership_digest, commit_step, invalidations)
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
