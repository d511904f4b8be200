#pragma once

#include <map>
#include <memory>
#include <set>
#include <unordered_map>
#include <vector>

#include "protocol/node.h"
#include "simulation/payload_sizer.h"
#include "simulation/world.h"

namespace farpipe::simulation {

// A process, as the network sees it.
class Endpoint {
 public:
  virtual ~Endpoint() = default;
  // Runs `input` now, or when the process resumes.
  virtual void DeliverInput(std::function<void(Node&)> input) = 0;
  // The same for Node::OnFrame. `peer` outlives the process.
  virtual void DeliverFrame(const WorkerName& peer, const Frame& frame) = 0;
  // Returns the time at which the machine's CPU has sent or received `size_bytes` of payload.
  virtual Time ProcessPayload(const WorkerName& peer, double size_bytes) = 0;
};

// Control bytes are the headers of all frames; payload bytes are scaled by the cost model.
struct NetworkTraffic {
  struct LinkBytes {
    double control_bytes = 0;
    double payload_bytes = 0;
  };
  std::unordered_map<WorkerName, double> control_bytes;  // Sent and received, relays included.
  std::map<std::pair<std::string, std::string>, LinkBytes> links;  // From one site to another.
};

// Since the start of the simulation.
struct SessionCounts {
  size_t opened = 0;
  // The most that any machine has had at one time. Any number of workers can dial a seed at once.
  size_t peak = 0;
  size_t lasting_peak = 0;  // The same, of the sessions that are older than 1 s.
};

// Sessions between machines, with the transport's guarantees and no more: frames of one priority
// arrive in order, frames are lost only when the session closes, and each end learns of that at its
// own time, by a reset or after peer_timeout_ms of silence. A machine's address is its name.
class Network {
 public:
  // May rewrite a frame that `source` sends.
  using FrameFilter = std::function<void(const WorkerName& source, Frame& frame)>;

  explicit Network(World& world);
  ~Network();

  void AddMachine(const WorkerName& name, const std::string& site);
  void AttachProcess(const WorkerName& name, Endpoint& endpoint);
  // A machine with power resets the sessions and refuses connections; one without is silent.
  void DetachProcess(const WorkerName& name, bool has_power);
  void SetPaused(const WorkerName& name, bool is_paused);

  // Host's methods, for the process on `source`.
  void Connect(const WorkerName& source, const std::string& address);
  void Disconnect(const WorkerName& source, const WorkerName& peer);
  void Send(const WorkerName& source, const WorkerName& peer, Priority priority, Frame frame);
  bool PollWritable(const WorkerName& source, const WorkerName& peer);

  // Drops packets from `source` to `target`. Frames are retransmitted if the session outlives it.
  void CutPath(const WorkerName& source, const WorkerName& target);
  // Drops all packets between `site` and the other sites.
  void IsolateSite(const std::string& site);
  // The machine can open connections but not accept them, as behind a NAT.
  void BlockInbound(const WorkerName& name);
  // Changes one direction of the link between two sites.
  void SetLinkRate(const std::string& source_site, const std::string& target_site,
                   double mbit_per_second);
  // Limits the payloads that the machine sends, and those that it receives, to this rate each.
  void LimitMachineRate(const WorkerName& name, double mbit_per_second);
  // Ends all cuts and blocks.
  void Heal();
  // The filter decides whether two processes that have connected open a session.
  using HandshakeFilter = std::function<bool(const WorkerName& source, const WorkerName& target)>;
  void SetHandshakeFilter(HandshakeFilter filter) { handshake_filter_ = std::move(filter); }
  void SetFrameFilter(FrameFilter filter) { frame_filter_ = std::move(filter); }

  // Whether packets pass in both directions, and `target` accepts connections.
  bool CanConnect(const WorkerName& source, const WorkerName& target) const;
  std::vector<WorkerName> ListPeers(const WorkerName& name) const;
  const SessionCounts& session_counts() const { return session_counts_; }
  // Returns the traffic since the previous call.
  NetworkTraffic TakeTraffic();

 private:
  struct Interface;
  struct Link;
  struct SessionEnd;
  using EndPtr = std::shared_ptr<SessionEnd>;

  Link& GetLink(const Interface& source, const Interface& target);
  bool IsCut(const Interface& source, const Interface& target) const;
  void FinishHandshake(Interface& source, Interface& target, Time deadline);
  void FailConnect(Interface& source, const std::string& address, const char* reason);
  void CreateSession(Interface& source, Interface& target);
  void RecordSessionCount(const Interface& interface);
  void TransmitNextSlice(Link& link);
  void FinishSlice(const EndPtr& end, Priority priority);
  // Runs `arrival` at `receiver` after the latency, in order within `priority`, unless it closes.
  void ScheduleArrival(const EndPtr& receiver, Priority priority, std::function<void()> arrival);
  void ScheduleFrame(const EndPtr& receiver, Priority priority, Frame frame, double payload_bytes);
  void CloseEnd(const EndPtr& end, bool sends_reset);
  // Delivers what a cut has held back, and starts or stops the silence timer.
  void RefreshEnd(const EndPtr& end);
  void RefreshSessions(const Interface& interface);

  World& world_;
  PayloadSizer payload_sizer_;
  std::map<WorkerName, std::unique_ptr<Interface>> interfaces_;
  std::map<std::pair<std::string, std::string>, std::unique_ptr<Link>> links_;
  std::set<std::pair<const Interface*, const Interface*>> cuts_;  // Never iterated.
  std::optional<std::string> isolated_site_;
  FrameFilter frame_filter_;
  HandshakeFilter handshake_filter_;
  SessionCounts session_counts_;
};

}  // namespace farpipe::simulation
