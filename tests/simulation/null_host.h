#pragma once

#include "protocol/host.h"

namespace farpipe {

// Drops everything, for tests of one state machine.
class NullHost : public Host {
 public:
  void Connect(const std::string& /*address*/) override {}
  void Disconnect(const WorkerName& /*peer*/) override {}
  void Send(const WorkerName& /*peer*/, Priority /*priority*/, Frame /*frame*/) override {}
  void SubmitCompute(JobLabel /*label*/, std::function<Completion(ThreadPool&)> /*job*/) override {}
  void SubmitDisk(std::function<Completion(Store&)> /*job*/) override { ++disk_job_count; }
  void RecordEvent(const Event& /*event*/) override {}

  int disk_job_count = 0;
};

}  // namespace farpipe
