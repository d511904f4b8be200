#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/ids.h"
#include "store/event.h"

namespace farpipe {

class Store;
class ThreadPool;

using WorkerName = std::string;
using Duration = std::chrono::microseconds;
// Monotonic time since an arbitrary origin. Never compared between workers.
using Time = Duration;

// The unit that a session carries.
struct Frame {
  SharedBytes header;
  SharedBytes payload;
};
inline constexpr size_t kMaxFrameHeaderBytes = size_t{1} << 20;
inline constexpr size_t kMaxFramePayloadBytes = size_t{128} << 10;

// Frames of one priority arrive in order. A frame never waits for one of a later priority that has
// not started to be sent.
enum class Priority : uint8_t { kControl, kData, kBackground };

// Runs on the node's thread after its job has finished, before the next Node::ProcessInputs.
using Completion = std::function<void()>;

// The jobs of an update that is not computed at once.
enum class UpdatePart : uint8_t {
  kNone,
  // See DividedUpdates.
  kPreparation,
  kDirection,
  kApplication,
  kAudit,
  // See SegmentedUpdate.
  kFirstSegment,
  kMiddleSegment,
  kLastSegment
};

// Describes a compute job for traces and for the simulator's cost model.
struct JobLabel {
  // "forward", "backward", "weight_gradient", "validation", "sum", "update", "update_audit" or
  // "load".
  const char* name = "";
  Step step;
  Microbatch microbatch;
  // Another stage may be waiting for it, so it takes the threads of later and of other jobs.
  bool is_urgent = false;
  Stage stage;
  UpdatePart update_part = UpdatePart::kNone;
  // The expected duration, relative to that of a whole update or of the job for a whole sum.
  double update_share = 1;

  // Whether it is the first job of an update, or its only one.
  bool BeginsUpdate() const {
    return name == std::string_view("update") &&
           (update_part == UpdatePart::kNone || update_part == UpdatePart::kPreparation ||
            update_part == UpdatePart::kFirstSegment);
  }
};

// Everything that a Node asks of the outside world; implemented by the worker and by the simulator.
// No method blocks or calls back into the node.
class Host {
 public:
  virtual ~Host() = default;

  // Opens a session, unless one to `address` is open or opening. The outcome is
  // Node::OnSessionOpened or Node::OnConnectFailed.
  virtual void Connect(const std::string& address) = 0;
  // Closes the session; Node::OnSessionClosed follows on both sides.
  virtual void Disconnect(const WorkerName& peer) = 0;
  // A frame is delivered unless its session closes.
  virtual void Send(const WorkerName& peer, Priority priority, Frame frame) = 0;
  // Whether no data or background frame for `peer` is waiting for the network. Node::ProcessInputs
  // follows when that becomes true.
  virtual bool IsWritable(const WorkerName& /*peer*/) const { return true; }

  // Fault injection may replace an activation that has just been received.
  virtual void InterceptActivation(SharedBytes& /*message*/) {}

  // Runs on the thread of a compute job, before it. Fault injection may fail the job with Error.
  virtual void InterceptJob(const JobLabel& /*label*/) {}

  // Compute jobs may run concurrently and complete in any order; disk jobs run one at a time, in
  // order. A job touches only what it captured and handles Error itself. A disk job may never
  // return.
  virtual void SubmitCompute(JobLabel label, std::function<Completion(ThreadPool&)> job) = 0;
  virtual void SubmitDisk(std::function<Completion(Store&)> job) = 0;

  // What counts against NodeOptions::memory_bytes. A freed Buffer stops counting at once.
  virtual size_t MeasureMemoryBytes() { return 0; }

  virtual void RecordEvent(const Event& event) = 0;
  // Below 1 while this machine computes much more slowly than it used to. Only for the status.
  virtual double GetRelativeSpeed() const { return 1; }
  // A sentence for each hosted stage whose boundary has a metric that creeps. Only for the status.
  virtual std::map<Stage, std::string> DescribeBoundaryCreep() const { return {}; }
};

}  // namespace farpipe
