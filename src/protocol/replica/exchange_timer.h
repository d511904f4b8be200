#pragma once

#include <map>
#include <string>

#include "protocol/host.h"
#include "protocol/messages/reports.h"

namespace farpipe {

// Measures how long a worker's replicas wait for other sites' sums after they have their own.
class ExchangeTimer {
 public:
  void OnJobStarted(const JobLabel& label, Time now);
  // A sum of some of the step's microbatches has arrived from another site.
  void OnPartialSum(Stage stage, Step step, const std::string& site, Time now);
  // Of the last step of `stage` to which this worker has contributed.
  ExchangeTimes GetTimes(Stage stage) const;

 private:
  struct Arrivals {
    std::optional<Time> own_time;
    std::map<std::string, Time> site_times;
  };

  std::map<Stage, std::map<Step, Arrivals>> arrivals_;
  std::map<Stage, ExchangeTimes> times_;
};

}  // namespace farpipe
