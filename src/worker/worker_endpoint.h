#pragma once

#include <optional>
#include <string>

#include "base/job_thread.h"
#include "monitor/monitor.h"
#include "transport/transport.h"
#include "worker/console.h"
#include "worker/worker_options.h"

namespace farpipe {

// The addresses at which a worker is found: its listener, its status page and its contact files.
class WorkerEndpoint {
 public:
  WorkerEndpoint(const WorkerOptions& options, Transport& transport, Console& console)
      : options_(options), transport_(transport), console_(console) {}

  // Throws Error, and may then be called again.
  void OpenListeners();
  // Lets `farpipe status DIR` find a worker whose node has not started. Writes on `disk_thread`.
  void PublishContact(JobThread& disk_thread) const;
  // Tells the status page, if there is one.
  void AnnounceEnd(const std::string& phase, const std::string& message);

  bool is_listening() const { return is_listening_; }
  std::string GetAdvertisedAddress() const;
  // --listen, with the port that the system has chosen for port 0.
  std::string GetListenAddress() const;

 private:
  const WorkerOptions& options_;
  Transport& transport_;
  Console& console_;
  bool is_listening_ = false;
  std::optional<Monitor> monitor_;
};

}  // namespace farpipe
