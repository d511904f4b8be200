#pragma once

#include <map>
#include <optional>

#include "protocol/membership/router.h"

namespace farpipe {

// Finds out whether this machine's own network is slow, by timing the echo of a payload from other
// workers of its site, in turn. It needs no other traffic, so a worker that has lost its work also
// notices when its network has recovered (journal/link-scheduling.md).
class NetworkProber {
 public:
  NetworkProber(Context& context, const Membership& membership, Router& router)
      : context_(context), membership_(membership), router_(router) {}

  // Call for every frame, because other traffic delays an echo.
  void CountReceivedBytes(size_t payload_bytes);
  void OnProbe(const WorkerName& peer, const NetworkProbe& probe, const SharedBytes& payload);
  // Call a few times per second.
  void SendProbeIfDue();

  bool has_slow_network() const { return has_slow_network_; }

 private:
  // Results between slow and fast change no verdict, so a machine near the limit keeps its own.
  enum class Result : uint8_t { kSlow, kUndecided, kFast };
  struct PendingProbe {
    Time send_time{};
    WorkerName peer;
    // Without the first payload, which may have been on its way before `send_time`.
    std::optional<uint64_t> received_bytes;
    int echo_count = 0;
    bool has_stalled = false;  // This process did not run for a part of the time.
  };

  // Returns null with fewer than two candidates, because one cannot tell which end is slow.
  const WorkerName* SelectPeer() const;
  bool HasStalled() const;
  void RecordResult(Result result);

  Context& context_;
  const Membership& membership_;
  Router& router_;
  uint64_t probe_count_ = 0;
  std::optional<PendingProbe> pending_;
  // Of the probes to peers whose echo has timed out. Full ones would saturate such a path.
  std::map<WorkerName, int> size_divisors_;
  Time next_time_ = Time::min();
  Time last_call_time_{};   // Of SendProbeIfDue.
  int contrary_count_ = 0;  // The latest results that contradict `has_slow_network_`.
  std::optional<uint64_t> last_fast_probe_id_;
  bool has_slow_network_ = false;
  Time hold_end_time_ = Time::min();  // Until then a slow network is not probed.
  Duration hold_duration_{};          // Doubles with each verdict of a slow network.
};

}  // namespace farpipe
