#pragma once

// What workers tell each other about the end of a run.

#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/digest.h"
#include "base/ids.h"
#include "protocol/messages/message_fields.h"

namespace farpipe {

// What the leaders of all stages have found at one moment, from the reports of verified files. It
// holds only for the processes and the pins that it names. See durability/mirror_checker.h.
struct MirrorCheck {
  // The sites with every stage of the final step. If there are several, the other retained steps
  // survive the loss of any one site, except for `unmirrored_steps`.
  std::set<std::string> sites;
  std::set<Step> unmirrored_steps;
  std::set<Step> lost_steps;  // The pins and origins of which no member has some stage.
  uint64_t pin_count = 0;     // Pins are only added, so their count identifies a version.
  // By the hash of each reachable worker's name: that of its incarnation and evidence_version.
  std::map<uint32_t, uint32_t> members;
  FARPIPE_MESSAGE(MirrorCheck, sites, unmirrored_steps, lost_steps, pin_count, members)
};

struct EndRecord {
  Digest check_digest;               // Of the check that holds for the sender; zero without one.
  std::optional<MirrorCheck> check;  // Sent only while a neighbour has another digest.
  bool is_restart = false;           // Some worker had finished the run before its start.
  FARPIPE_MESSAGE(EndRecord, check_digest, check, is_restart)
};

}  // namespace farpipe
