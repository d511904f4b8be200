#pragma once

#include <deque>
#include <map>
#include <optional>

#include "protocol/messages.h"

namespace farpipe {

// A shorter backlog does not show a link's rate: the exchange of a step's sums on a fast link takes
// less, and much of it is TCP's slow start.
inline constexpr Duration kMinBacklogDuration = std::chrono::seconds(3);

// The chunks that wait at a gateway for one link. It only chooses which goes next: the kernel's
// congestion control decides when. Each source's chunks of one class stay in order.
class LinkQueue {
 public:
  struct Entry {
    Packet packet;  // Holds a Chunk.
    SharedBytes payload;
    const char* traffic_kind = "";

    const Chunk& GetChunk() const { return std::get<Chunk>(packet.message); }
  };

  static constexpr uint32_t kMaxWindowBytes = 4 << 20;

  explicit LinkQueue(uint32_t min_window_bytes) : min_window_bytes_(min_window_bytes) {}

  // Drops the chunk if its source is far beyond its window.
  void Push(Entry entry);
  // Returns the chunk of the earliest deadline, or null. While both classes are waiting, background
  // chunks get half of the link: with less, a joiner could fall behind for ever.
  const Entry* FindNext() const;
  // Removes the result of FindNext.
  Entry Pop();

  // Call when the session refuses the next chunk, and when the queue has run empty.
  void RecordBlocked(Time now);
  void RecordIdle(Time now);
  // Payload bytes per second, if the link has recently been the bottleneck for kMinBacklogDuration.
  // The result changes only in large steps, because it is flooded.
  std::optional<float> GetThroughput(Time now) const;
  // What each source may have waiting in each class.
  uint32_t GetWindowBytes() const;

 private:
  using FlowKey = std::pair<WorkerName, bool>;  // The source, and Chunk::background.
  struct Flow {
    std::deque<Entry> entries;
    uint64_t size_bytes = 0;
    uint64_t turn = 0;  // Flows with equal deadlines take turns.
  };

  struct Backlog {
    Time start_time{};
    Duration idle_duration{};
    uint64_t sent_bytes = 0;
  };

  const Flow* FindFlow(bool background) const;
  void UpdateThroughput(Time now);

  uint32_t min_window_bytes_;
  std::map<FlowKey, Flow> flows_;  // None is empty.
  uint64_t turn_count_ = 0;
  int64_t background_deficit_bytes_ = 0;

  std::optional<Time> block_time_;
  uint64_t bytes_since_block_ = 0;
  // Decaying totals over the intervals between two refusals.
  double measured_bytes_ = 0;
  double measured_seconds_ = 0;

  std::optional<Backlog> backlog_;
  std::optional<Time> idle_time_;  // Since when no chunk has been refused.
  Time measurement_time_ = Time::min();
  std::optional<float> throughput_;
};

}  // namespace farpipe
