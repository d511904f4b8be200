#include "simulation/network.h"

#include <array>
#include <list>

#include "base/serialize.h"
#include "protocol/messages.h"

namespace farpipe::simulation {
namespace {

constexpr Duration kSiteLatency = 100us;
constexpr Duration kMinCountedSessionAge = 1s;
constexpr size_t kPriorityCount = 3;
constexpr size_t kSocketBufferFrames = 3;

struct QueuedFrame {
  Frame frame;
  double payload_bytes;
  double remaining_bytes;
};

// One direction of a machine's own network. It has no limit until SetRate.
class MachineQueue {
 public:
  void SetRate(double mbit_per_second) { bytes_per_microsecond_ = mbit_per_second / 8; }

  // Calls `deliver` once `size_bytes` have passed, after all earlier ones.
  void Transmit(EventQueue& events, double size_bytes, std::function<void()> deliver) {
    if (!bytes_per_microsecond_) return deliver();
    entries_.emplace_back(size_bytes, std::move(deliver));
    if (entries_.size() == 1) TransmitFirst(events);
  }

 private:
  void TransmitFirst(EventQueue& events) {
    const double duration_us = entries_.front().first / bytes_per_microsecond_.value();
    events.Schedule(ScaleDuration(1us, duration_us), [this, &events] {
      entries_.front().second();
      entries_.pop_front();
      if (!entries_.empty()) TransmitFirst(events);
    });
  }

  std::optional<double> bytes_per_microsecond_;
  std::list<std::pair<double, std::function<void()>>> entries_;
};

}  // namespace

struct Network::Interface {
  WorkerName name;
  std::string site;
  Endpoint* endpoint = nullptr;  // Null while no process runs.
  uint64_t process_index = 0;    // Changes when the process ends.
  bool has_power = true;
  bool is_paused = false;
  bool accepts_connections = true;
  double control_bytes = 0;
  MachineQueue send_queue;
  MachineQueue receive_queue;
  std::set<std::string> pending_addresses;
  std::set<const Interface*> dialed_targets;  // Never iterated.
  std::map<WorkerName, EndPtr> ends;          // Those that are not closed, by peer.
};

// One direction between two sites, or from one machine into its site. The sessions with queued
// frames take turns. Control frames have their own connection, and pass the queue.
struct Network::Link {
  double bytes_per_microsecond = 0;
  Duration latency = kSiteLatency;
  std::list<EndPtr> senders;
  bool is_busy = false;
  NetworkTraffic::LinkBytes traffic;
};

struct Network::SessionEnd {
  Interface& local;
  Interface& remote;
  Link& outbound_link;
  Duration inbound_latency;
  std::weak_ptr<SessionEnd> other;
  bool is_open = false;  // As reported to the node.
  bool is_closed = false;
  bool is_waiting_for_link = false;
  bool notifies_writable = false;
  std::array<std::list<QueuedFrame>, kPriorityCount> send_queues;
  std::array<Time, kPriorityCount> last_arrival_times{};
  std::list<std::function<void()>> held_arrivals;
  std::optional<Time> silence_deadline;
  Time count_time{};  // From then on it counts towards SessionCounts::lasting_peak.
};

Network::Network(World& world) : world_(world), payload_sizer_(world.scenario.costs) {}
Network::~Network() = default;

void Network::AddMachine(const WorkerName& name, const std::string& site) {
  interfaces_[name] = std::make_unique<Interface>(Interface{name, site});
}

void Network::AttachProcess(const WorkerName& name, Endpoint& endpoint) {
  interfaces_.at(name)->endpoint = &endpoint;
}

void Network::DetachProcess(const WorkerName& name, bool has_power) {
  Interface& interface = *interfaces_.at(name);
  interface.endpoint = nullptr;
  ++interface.process_index;
  interface.has_power = has_power;
  interface.is_paused = false;
  interface.pending_addresses.clear();
  while (!interface.ends.empty()) CloseEnd(EndPtr(interface.ends.begin()->second), has_power);
}

void Network::SetPaused(const WorkerName& name, bool is_paused) {
  interfaces_.at(name)->is_paused = is_paused;
  RefreshSessions(*interfaces_.at(name));
}

void Network::CutPath(const WorkerName& source, const WorkerName& target) {
  cuts_.emplace(interfaces_.at(source).get(), interfaces_.at(target).get());
  RefreshSessions(*interfaces_.at(source));
}

void Network::IsolateSite(const std::string& site) {
  isolated_site_ = site;
  for (const auto& entry : interfaces_) RefreshSessions(*entry.second);
}

void Network::BlockInbound(const WorkerName& name) {
  interfaces_.at(name)->accepts_connections = false;
}

void Network::SetLinkRate(const std::string& source_site, const std::string& target_site,
                          double mbit_per_second) {
  GetLink({.site = source_site}, {.site = target_site}).bytes_per_microsecond = mbit_per_second / 8;
}

void Network::LimitMachineRate(const WorkerName& name, double mbit_per_second) {
  Interface& interface = *interfaces_.at(name);
  interface.send_queue.SetRate(mbit_per_second);
  interface.receive_queue.SetRate(mbit_per_second);
}

void Network::Heal() {
  cuts_.clear();
  isolated_site_.reset();
  for (const auto& entry : interfaces_) {
    entry.second->accepts_connections = true;
    RefreshSessions(*entry.second);
  }
}

bool Network::IsCut(const Interface& source, const Interface& target) const {
  return (source.site == isolated_site_) != (target.site == isolated_site_) ||
         cuts_.contains({&source, &target});
}

bool Network::CanConnect(const WorkerName& source, const WorkerName& target) const {
  const Interface& from = *interfaces_.at(source);
  const Interface& to = *interfaces_.at(target);
  return to.accepts_connections && !IsCut(from, to) && !IsCut(to, from);
}

std::vector<WorkerName> Network::ListPeers(const WorkerName& name) const {
  std::vector<WorkerName> peers;
  for (const auto& entry : interfaces_.at(name)->ends) peers.push_back(entry.first);
  return peers;
}

NetworkTraffic Network::TakeTraffic() {
  NetworkTraffic traffic;
  for (const auto& [name, interface] : interfaces_) {
    traffic.control_bytes[name] = std::exchange(interface->control_bytes, 0);
  }
  for (const auto& [ends, link] : links_) {
    if (!interfaces_.contains(ends.first)) traffic.links[ends] = std::exchange(link->traffic, {});
  }
  return traffic;
}

Network::Link& Network::GetLink(const Interface& source, const Interface& target) {
  std::unique_ptr<Link>& link =
      links_[{source.site == target.site ? source.name : source.site, target.site}];
  if (link) return *link;
  link = std::make_unique<Link>(Link{world_.scenario.costs.site_mbit_per_second / 8});
  for (const LinkConfig& config : world_.scenario.config.cluster.links) {
    if (std::minmax(config.sites[0], config.sites[1]) == std::minmax(source.site, target.site)) {
      link->bytes_per_microsecond = config.mbit_per_second / 8;
      link->latency = ScaleDuration(1ms, config.round_trip_ms / 2);
    }
  }
  return *link;
}

void Network::Connect(const WorkerName& source, const std::string& address) {
  Interface& from = *interfaces_.at(source);
  Interface& to = *interfaces_.at(address);
  const auto end = from.ends.find(address);
  if (&from == &to || (end != from.ends.end() && end->second->is_open)) return;
  if (!from.pending_addresses.insert(address).second) return;
  // TCP, TLS and the hello take about three round trips, and the last half is the session's own.
  const Time deadline = world_.queue.GetTime() + world_.GetPeerTimeout();
  Duration delay = world_.AddJitter(5 * GetLink(from, to).latency);
  const Duration max_first_delay = world_.scenario.costs.max_first_dial_delay;
  if (max_first_delay > 0s && from.dialed_targets.insert(&to).second) {
    delay += world_.DrawDuration(0s, max_first_delay);
  }
  world_.queue.Schedule(delay, [this, &from, &to, deadline, index = from.process_index] {
    if (from.process_index == index) FinishHandshake(from, to, deadline);
  });
}

void Network::FinishHandshake(Interface& source, Interface& target, Time deadline) {
  if (!source.pending_addresses.contains(target.name)) return;
  const bool is_silent = !CanConnect(source.name, target.name) || source.is_paused ||
                         target.is_paused || (target.endpoint == nullptr && !target.has_power);
  if (is_silent) {
    world_.queue.Schedule(std::max(deadline - world_.queue.GetTime(), Duration(0)),
                          [this, &source, &target, index = source.process_index] {
                            if (source.process_index != index) return;
                            FailConnect(source, target.name, "timed out");
                          });
  } else if (target.endpoint == nullptr) {
    FailConnect(source, target.name, "connection refused");
  } else if (handshake_filter_ && !handshake_filter_(source.name, target.name)) {
    FailConnect(source, target.name, "another run");
  } else if (!source.ends.contains(target.name)) {
    CreateSession(source, target);
  }
}

void Network::FailConnect(Interface& source, const std::string& address, const char* reason) {
  if (source.pending_addresses.erase(address) == 0) return;
  source.endpoint->DeliverInput([=](Node& node) { node.OnConnectFailed(address, reason); });
}

void Network::CreateSession(Interface& source, Interface& target) {
  // The target may not have noticed yet that its previous session with the source is dead.
  if (target.ends.contains(source.name)) CloseEnd(EndPtr(target.ends.at(source.name)), false);
  const auto create_end = [this](Interface& local, Interface& remote) {
    EndPtr end = std::make_shared<SessionEnd>(
        SessionEnd{local, remote, GetLink(local, remote), GetLink(remote, local).latency});
    local.ends[remote.name] = end;
    session_counts_.peak = std::max(session_counts_.peak, local.ends.size());
    end->count_time = world_.queue.GetTime() + kMinCountedSessionAge;
    world_.queue.Schedule(kMinCountedSessionAge, [this, &local] { RecordSessionCount(local); });
    ScheduleArrival(end, Priority::kControl, [this, end = end.get()] {
      end->is_open = true;
      end->local.pending_addresses.erase(end->remote.name);
      world_.Trace(end->local.name, "session opened with {}", end->remote.name);
      end->local.endpoint->DeliverInput(
          [end_name = end->remote.name](Node& node) { node.OnSessionOpened(end_name); });
    });
    end->last_arrival_times.fill(end->last_arrival_times[0]);
    return end;
  };
  ++session_counts_.opened;
  const EndPtr source_end = create_end(source, target);
  const EndPtr target_end = create_end(target, source);
  source_end->other = target_end;
  target_end->other = source_end;
}

void Network::RecordSessionCount(const Interface& interface) {
  const size_t count = std::count_if(
      interface.ends.begin(), interface.ends.end(),
      [&](const auto& entry) { return entry.second->count_time <= world_.queue.GetTime(); });
  session_counts_.lasting_peak = std::max(session_counts_.lasting_peak, count);
}

void Network::Disconnect(const WorkerName& source, const WorkerName& peer) {
  const Interface& interface = *interfaces_.at(source);
  const auto end = interface.ends.find(peer);
  if (end == interface.ends.end()) return;
  // Deferred, because Host's methods never call back into the node.
  world_.queue.Schedule(0us, [this, end = end->second] { CloseEnd(end, true); });
}

void Network::Send(const WorkerName& source, const WorkerName& peer, Priority priority,
                   Frame frame) {
  if (frame.header.size() > kMaxFrameHeaderBytes || frame.payload.size() > kMaxFramePayloadBytes) {
    throw Violation("{} sent a frame of {} + {} bytes, beyond the transport's limits", source,
                    frame.header.size(), frame.payload.size());
  }
  const Interface& interface = *interfaces_.at(source);
  const auto entry = interface.ends.find(peer);
  if (entry == interface.ends.end() || !entry->second->is_open) return;
  const EndPtr& end = entry->second;
  if (world_.trace_level == TraceLevel::kFrames) {
    world_.Trace(source, "frame to {}: message type {}, {} + {} bytes", peer,
                 Deserialize<Packet>(frame.header.span(), "frame header").message.index(),
                 frame.header.size(), frame.payload.size());
  }
  if (frame_filter_) frame_filter_(source, frame);
  const auto header_bytes = static_cast<double>(frame.header.size());
  const double payload_bytes = payload_sizer_.ComputePayloadBytes(frame);
  end->local.control_bytes += header_bytes;
  end->remote.control_bytes += header_bytes;
  end->outbound_link.traffic.control_bytes += header_bytes;
  end->outbound_link.traffic.payload_bytes += payload_bytes;
  if (priority == Priority::kControl) {
    return ScheduleFrame(end->other.lock(), priority, std::move(frame), payload_bytes);
  }
  end->send_queues[static_cast<size_t>(priority)].push_back(
      {std::move(frame), payload_bytes, header_bytes + payload_bytes});
  if (!std::exchange(end->is_waiting_for_link, true)) end->outbound_link.senders.push_back(end);
  if (!end->outbound_link.is_busy) TransmitNextSlice(end->outbound_link);
}

bool Network::PollWritable(const WorkerName& source, const WorkerName& peer) {
  const Interface& interface = *interfaces_.at(source);
  const auto entry = interface.ends.find(peer);
  if (entry == interface.ends.end()) return true;
  SessionEnd& end = *entry->second;
  end.notifies_writable = end.send_queues[static_cast<size_t>(Priority::kData)].size() +
                              end.send_queues[static_cast<size_t>(Priority::kBackground)].size() >=
                          kSocketBufferFrames;
  return !end.notifies_writable;
}

void Network::TransmitNextSlice(Link& link) {
  link.is_busy = false;
  for (; !link.senders.empty(); link.senders.pop_front()) {
    const EndPtr end = link.senders.front();
    const bool has_data = !end->send_queues[static_cast<size_t>(Priority::kData)].empty();
    const Priority priority = has_data ? Priority::kData : Priority::kBackground;
    std::list<QueuedFrame>& frames = end->send_queues[static_cast<size_t>(priority)];
    if (end->is_closed || frames.empty()) {
      end->is_waiting_for_link = false;
      continue;
    }
    const double slice_bytes =
        std::min<double>(frames.front().remaining_bytes, kMaxFramePayloadBytes);
    frames.front().remaining_bytes -= slice_bytes;
    link.is_busy = true;
    Time cpu_end_time = end->local.endpoint->ProcessPayload(end->remote.name, slice_bytes);
    if (Endpoint* receiver = end->remote.endpoint) {
      cpu_end_time = std::max(cpu_end_time, receiver->ProcessPayload(end->local.name, slice_bytes));
    }
    const auto release_link = [this, &link, end, priority, cpu_end_time] {
      const Duration cpu_delay = cpu_end_time - world_.queue.GetTime();
      if (cpu_delay <= 0us) {
        FinishSlice(end, priority);
        link.senders.splice(link.senders.end(), link.senders, link.senders.begin());
      } else {
        // The other sessions use the link while this one waits for a CPU.
        link.senders.pop_front();
        world_.queue.Schedule(cpu_delay, [this, &link, end, priority] {
          FinishSlice(end, priority);
          link.senders.push_back(end);
          if (!link.is_busy) TransmitNextSlice(link);
        });
      }
      TransmitNextSlice(link);
    };
    world_.queue.Schedule(ScaleDuration(1us, slice_bytes / link.bytes_per_microsecond),
                          release_link);
    return;
  }
}

void Network::FinishSlice(const EndPtr& end, Priority priority) {
  std::list<QueuedFrame>& frames = end->send_queues[static_cast<size_t>(priority)];
  QueuedFrame& first = frames.front();
  if (first.remaining_bytes > 0) return;
  ScheduleFrame(end->other.lock(), priority, std::move(first.frame), first.payload_bytes);
  frames.pop_front();
  if (std::exchange(end->notifies_writable, false) && !end->is_closed) {
    end->local.endpoint->DeliverInput([](Node& /*node*/) {});
  }
}

void Network::ScheduleFrame(const EndPtr& receiver, Priority priority, Frame frame,
                            double payload_bytes) {
  if (!receiver) return;
  const auto deliver = [this, receiver, priority, frame = std::move(frame)] {
    ScheduleArrival(receiver, priority, [end = receiver.get(), frame] {
      end->local.endpoint->DeliverFrame(end->remote.name, frame);
    });
  };
  if (priority == Priority::kControl) return deliver();
  receiver->remote.send_queue.Transmit(world_.queue, payload_bytes, [=, this] {
    receiver->local.receive_queue.Transmit(world_.queue, payload_bytes, deliver);
  });
}

void Network::ScheduleArrival(const EndPtr& receiver, Priority priority,
                              std::function<void()> arrival) {
  const Time now = world_.queue.GetTime();
  // TCP repairs a lost packet in a round trip or more, and holds back the later frames meanwhile.
  Duration latency = receiver->inbound_latency;
  const double loss_probability = world_.scenario.costs.frame_loss_probability;
  while (loss_probability > 0 && receiver->local.site != receiver->remote.site &&
         world_.random.DrawBool(loss_probability)) {
    latency += 2 * receiver->inbound_latency;
  }
  Time& arrival_time = receiver->last_arrival_times[static_cast<size_t>(priority)];
  arrival_time = std::max(arrival_time, now + world_.AddJitter(latency));
  world_.queue.Schedule(arrival_time - now, [this, receiver, arrival = std::move(arrival)] {
    if (receiver->is_closed) return;
    if (IsCut(receiver->remote, receiver->local)) {
      receiver->held_arrivals.push_back(arrival);
    } else {
      arrival();
    }
  });
}

void Network::CloseEnd(const EndPtr& end, bool sends_reset) {
  if (std::exchange(end->is_closed, true)) return;
  const WorkerName& peer = end->remote.name;
  end->local.ends.erase(peer);
  if (end->local.endpoint != nullptr && end->is_open) {
    world_.Trace(end->local.name, "session closed with {}", peer);
    end->local.endpoint->DeliverInput([&peer](Node& node) { node.OnSessionClosed(peer); });
  } else {
    FailConnect(end->local, peer, "connection reset");
  }
  const EndPtr other = end->other.lock();
  if (!other) return;
  // The reset is not ordered behind frames in flight, so it may discard some of them.
  if (sends_reset && !IsCut(end->local, end->remote)) {
    world_.queue.Schedule(world_.AddJitter(other->inbound_latency),
                          [this, other] { CloseEnd(other, false); });
  }
  RefreshEnd(other);
}

void Network::RefreshEnd(const EndPtr& end) {
  const bool is_cut = IsCut(end->remote, end->local);
  for (; !is_cut && !end->is_closed && !end->held_arrivals.empty();
       end->held_arrivals.pop_front()) {
    end->held_arrivals.front()();
  }
  const EndPtr other = end->other.lock();
  if (!is_cut && !end->remote.is_paused && other && !other->is_closed) {
    end->silence_deadline.reset();
  } else if (!end->silence_deadline) {
    // The last heartbeat may have arrived some time before the silence began.
    const Duration timeout = world_.GetPeerTimeout();
    const Duration delay = world_.DrawDuration(timeout * 3 / 4, timeout) + end->inbound_latency;
    end->silence_deadline = world_.queue.GetTime() + delay;
    world_.queue.Schedule(delay, [this, end] {
      if (end->silence_deadline == world_.queue.GetTime()) CloseEnd(end, !end->local.is_paused);
    });
  }
}

void Network::RefreshSessions(const Interface& interface) {
  for (const auto& entry : std::map(interface.ends)) {
    RefreshEnd(entry.second);
    if (const EndPtr other = entry.second->other.lock()) RefreshEnd(other);
  }
}

}  // namespace farpipe::simulation
