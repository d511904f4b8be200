#pragma once

#include <string>

#include "simulation/cluster.h"

namespace farpipe::simulation {

// Returns the cluster of configs/`config_name`.toml with the task times and object sizes of its own
// model: that of fenmark-1300m, or else that of fenmark.
Scenario CreateJobScenario(const Oracle& oracle, const std::string& config_name);

// Runs one job, and times its steps and its faults. Steps are timed when they are agreed, because
// a large job commits only some.
class SiteLossExperiment {
 public:
  // Runs until the hosts and the standbys are in place, and then measures `step_seconds`.
  SiteLossExperiment(Scenario scenario, const Oracle& oracle, uint64_t seed,
                     TraceLevel trace_level = TraceLevel::kNone);

  Cluster& cluster() { return cluster_; }
  double step_seconds() const { return step_seconds_; }

  // Of the running workers outside `excluded_site`.
  Step GetAgreedStep(const std::string& excluded_site = "");
  void RunUntilAgreed(Step step);
  // Runs until the next step is agreed, and returns the mean time of `step_count` further ones.
  double MeasureStepSeconds(int step_count);
  // Runs until the next step is agreed, and then for `step_fraction` of a step.
  void RunIntoStep(double step_fraction);

  // Cuts the power of `site`, and returns the seconds until a step is committed that had not been
  // computed.
  double LoseSite(const std::string& site);
  // Starts the workers of `site`, and runs until all of them have the agreed state.
  void RestoreSite(const std::string& site, bool has_disks);
  // Isolates `site` for `duration`, and returns the seconds that the run loses by it.
  double MeasureOutageSeconds(const std::string& site, Duration duration);
  // Replaces a random machine every `interval_steps`, and returns the mean time of a step.
  double MeasureReplacementStepSeconds(int replacement_count, int interval_steps);

 private:
  // Throws Violation if that takes 100 steps' time.
  void WaitUntil(const std::function<bool()>& is_done);
  double GetSeconds() { return ConvertToSeconds(cluster_.world().queue.GetTime()); }
  MachineList ListSiteMachines(const std::string& site);

  Cluster cluster_;
  double step_seconds_ = 0;
};

}  // namespace farpipe::simulation
