#pragma once

// Everything that workers say to each other. Except for chunks and commit records, a message states
// the sender's whole current value and replaces the previous one, so loss only costs time.

#include <variant>
#include <vector>

#include "protocol/host.h"
#include "protocol/messages/allocation.h"
#include "protocol/messages/assignment.h"
#include "protocol/messages/commit.h"
#include "protocol/messages/membership.h"
#include "protocol/messages/message_fields.h"
#include "protocol/messages/query.h"
#include "protocol/messages/reports.h"
#include "protocol/messages/steering.h"
#include "protocol/messages/summaries.h"
#include "protocol/messages/transfer.h"
#include "protocol/status.h"

namespace farpipe {

struct StatusRequest {
  Stage stage;
  FARPIPE_MESSAGE(StatusRequest, stage)
};

struct StatusReply {
  StageStatus stage;
  Step base_step;
  bool is_replaying = false;
  bool is_blocked = false;  // The stage waits for something other than computation.
  std::vector<WorkerStatus> workers;
  uint64_t mirror_checksum = 0;  // See Context::GetMirrorChecksum.
  FARPIPE_MESSAGE(StatusReply, stage, mirror_checksum, base_step, is_replaying, is_blocked, workers)
};

// Any level-triggered message, compressed against the previous one of its type.
struct Delta {
  size_t type = 0;             // The index in Message.
  uint64_t base_checksum = 0;  // 0 if it needs no previous message.
  Bytes bytes;
  Stage stage;  // See GetMessageStage.
  FARPIPE_MESSAGE(Delta, type, base_checksum, bytes, stage)
};

// The sender lacks the base of a delta, and needs the whole message.
struct DeltaRefusal {
  size_t type = 0;
  Stage stage;
  FARPIPE_MESSAGE(DeltaRefusal, type, stage)
};

// Packets that share a hop, compressed against the earlier bundles of the session.
struct Bundle {
  uint64_t position = 0;  // The size of those bundles before compression.
  Bytes bytes;
  FARPIPE_MESSAGE(Bundle, position, bytes)
};

// The most that a receiver allocates to join fragments, or to expand a delta or a bundle.
inline constexpr size_t kMaxExpandedBytes = size_t{128} << 20;

// A part of a serialized Packet that exceeds a frame. The next hop joins the parts.
struct Fragment {
  uint64_t offset = 0;
  bool is_last = false;
  Bytes bytes;
  FARPIPE_MESSAGE(Fragment, offset, is_last, bytes)
};

using Message =
    std::variant<WorkerInfoUpdate, Gossip, CommitUpdate, CommitRequest, Shutdown, Subscription,
                 Chunk, ChunkAck, Inventory, Progress, Statistics, Assignment, CopyAssignment,
                 StageSummary, StatusRequest, StatusReply, ChunkBacklog, WorkerInfoRequest, Delta,
                 DeltaRefusal, LinkCredit, JoinRequest, Referral, Bundle, StageTimes, StageShares,
                 HostingAssignment, PinUpdate, StopRequest, NetworkProbe, RunSummary, RelayedQuery,
                 RosterRequest, RosterUpdate, StoredStagesRequest, StoredStagesReply,
                 FileListRequest, FileListBlock, DrainUpdate, Fragment>;

template <typename... Types>
bool HoldsAnyOf(const Message& message) {
  return (std::holds_alternative<Types>(message) || ...);
}

// A worker sends one current value of a type for each stage. Returns stage 0 for a type without
// one.
inline Stage GetMessageStage(const Message& message) {
  return std::visit(
      [](const auto& value) {
        if constexpr (requires { Stage(value.stage); }) return value.stage;
        return Stage(0);
      },
      message);
}

// The header of a frame.
struct Packet {
  WorkerName source;
  uint64_t incarnation = 0;
  WorkerName destination;
  int hop_count = 0;
  Message message;
  std::vector<WorkerName> waypoints;  // To pass on the way, in order, as far as they are reachable.
  FARPIPE_FIELDS(source, incarnation, destination, hop_count, message, waypoints)
};

}  // namespace farpipe
