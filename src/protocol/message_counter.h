#pragma once

#include <map>
#include <tuple>

#include "protocol/messages/transfer.h"
#include "protocol/status.h"

namespace farpipe {

// Counts each boundary message once, so that sending it again lowers the compression ratio.
class MessageCounter {
 public:
  // `key` names an object that this worker has computed and sent whole.
  void CountObject(const ObjectKey& key, std::map<Stage, StageCounters>& stage_counters);

 private:
  // Of the latest steps.
  std::map<std::tuple<Step, ObjectKind, Stage>, MicrobatchSet> counted_microbatches_;
};

}  // namespace farpipe
