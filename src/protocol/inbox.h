#pragma once

#include <map>

#include "protocol/context.h"
#include "protocol/membership/membership.h"

namespace farpipe {

// The latest level-triggered message of one type from each sender.
template <typename T>
class Inbox {
 public:
  Inbox(const Context& context, const Membership& membership)
      : context_(context), membership_(membership) {}

  // Whether Store would only refresh what Find returns.
  bool IsRefresh(const Packet& packet, const T& message) const {
    const T* previous = Find(packet.source);
    return previous != nullptr && *previous == message;
  }
  void Store(const Packet& packet, T message) {
    entries_[packet.source] = {std::move(message), packet.incarnation, context_.now};
  }

  // Returns null unless the sender is reachable, has not restarted, and still refreshes it.
  const T* Find(const WorkerName& sender) const {
    const Entry* entry = FindOrNull(entries_, sender);
    return entry != nullptr && IsCurrent(sender, *entry) ? &entry->message : nullptr;
  }

  // Requires that Find returns a message of `sender`.
  Time GetReceiveTime(const WorkerName& sender) const { return entries_.at(sender).receive_time; }

  // Calls `visit(worker_info, message)` for each message that Find would return.
  template <typename Visitor>
  void ForEach(Visitor visit) const {
    for (const auto& [sender, entry] : entries_) {
      if (IsCurrent(sender, entry)) visit(*membership_.FindReachable(sender), entry.message);
    }
  }

  void Erase(const WorkerName& sender) { entries_.erase(sender); }
  void Clear() { entries_.clear(); }
  void DropExpired() {
    std::erase_if(entries_, [&](const auto& entry) { return IsExpired(entry.second); });
  }

 private:
  struct Entry {
    T message;
    uint64_t incarnation = 0;
    Time receive_time{};
  };

  bool IsExpired(const Entry& entry) const {
    return context_.now > entry.receive_time + kMessageLifetime;
  }
  bool IsCurrent(const WorkerName& sender, const Entry& entry) const {
    const WorkerInfo* worker_info = membership_.FindReachable(sender);
    return worker_info != nullptr && worker_info->incarnation == entry.incarnation &&
           !IsExpired(entry);
  }

  const Context& context_;
  const Membership& membership_;
  std::map<WorkerName, Entry> entries_;
};

// The latest messages about one stage. Every worker keeps them, because a sender may learn of a
// change of leader before the new leader does.
struct LeaderInboxes {
  LeaderInboxes(const Context& context, const Membership& membership)
      : inventories(context, membership),
        progress(context, membership),
        statistics(context, membership),
        shares(context, membership),
        summaries(context, membership),
        run_summaries(context, membership),
        times(context, membership),
        assignment(context, membership),
        copy_assignment(context, membership),
        status_replies(context, membership) {}

  void DropExpired() {
    std::apply([](auto&... inboxes) { (inboxes.DropExpired(), ...); },
               std::tie(inventories, progress, statistics, shares, summaries, run_summaries, times,
                        assignment, copy_assignment, status_replies));
  }

  // To the stage's leader.
  Inbox<Inventory> inventories;
  Inbox<Progress> progress;
  Inbox<Statistics> statistics;
  Inbox<StageShares> shares;
  // From it.
  Inbox<StageSummary> summaries;
  Inbox<RunSummary> run_summaries;
  Inbox<StageTimes> times;
  Inbox<Assignment> assignment;
  Inbox<CopyAssignment> copy_assignment;
  Inbox<StatusReply> status_replies;
};

using StageInboxes = std::vector<LeaderInboxes>;  // By stage.

}  // namespace farpipe
