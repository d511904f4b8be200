#include "worker/worker_endpoint.h"

#include "transport/address.h"
#include "worker/state_directory.h"

namespace farpipe {

void WorkerEndpoint::OpenListeners() {
  if (!is_listening_) transport_.Listen(options_.listen_address, options_.listen_descriptor);
  is_listening_ = true;
  monitor_.emplace(options_.monitor_address);
  console_.PrintLine(
      fmt::format("Worker {}{} is reachable at {}", options_.name,
                  options_.stage != kNoHomeStage ? fmt::format(" of stage {}", options_.stage) : "",
                  GetAdvertisedAddress()));
  monitor_->Start(RunLocator(GetLocalAddress(options_, transport_.GetListenPort()),
                             WorkerClient(options_.secret)),
                  options_.state_directory, options_.config, options_.name);
  if (!monitor_->url().empty()) console_.PrintLine("Status page: " + monitor_->url());
}

void WorkerEndpoint::PublishContact(JobThread& disk_thread) const {
  const uint16_t port = transport_.GetListenPort();
  disk_thread.SubmitUnlessBacklogged([directory = options_.state_directory,
                                      address = is_listening_ ? GetLocalAddress(options_, port)
                                                              : fmt::format("127.0.0.1:{}", port)] {
    try {
      WriteContactFiles(directory, address);
    } catch (const Error&) {
      // `farpipe status DIR` does not find this worker until its disk works.
    }
  });
}

void WorkerEndpoint::AnnounceEnd(const std::string& phase, const std::string& message) {
  if (monitor_) monitor_->AnnounceEnd(phase, message);
}

std::string WorkerEndpoint::GetAdvertisedAddress() const {
  return farpipe::GetAdvertisedAddress(options_, transport_.GetListenPort());
}

std::string WorkerEndpoint::GetListenAddress() const {
  Address address = ParseAddress(options_.listen_address);
  if (is_listening_) address.port = transport_.GetListenPort();
  return FormatAddress(address);
}

}  // namespace farpipe
