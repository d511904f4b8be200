#pragma once

#include <map>
#include <string>
#include <vector>

#include "protocol/context.h"
#include "protocol/membership/membership.h"

#include "protocol/scheduling/takeover.h"

namespace farpipe {

// What one stage sends.
struct StageBytes {
  double activation_bytes = 0;  // Of a step, to the next stage. Its gradients take as many.
  double total_bytes = 0;
  double state_bytes = 0;
};

std::vector<StageBytes> EstimateStageBytes(const NodeOptions& options);

// Gives each stage that is in one site a standby in another, as far as the links carry the totals
// without lengthening the step. The stages that get none are mirrored instead. It holds only soft
// state. See journal/site-loss.md.
class StandbyPlanner {
 public:
  // What the workers do now, indexed like ClusterModel::workers.
  struct Workers {
    const std::vector<const WorkerInfo*>& records;
    const Hosting& current;  // The hosted stages whose state is current.
    const Hosting& ordered;  // The stages that they are to host.
  };

  StandbyPlanner(const Context& context, const Membership& membership)
      : context_(context), membership_(membership), bytes_(EstimateStageBytes(context.options)) {}

  // The stages of which `worker` is a standby, or has been told to be.
  std::set<int> ListStages(const WorkerInfo& worker) const;
  // Keeps standbys off the link from `source_site` to that of `standby`, for a number of steps
  // that doubles each time.
  void RecordOverrun(const std::string& source_site, const WorkerInfo& standby, Step agreed_step);
  // Returns the stages of which each worker is to be a standby. `is_measured` says whether
  // `cluster` has measured every stage.
  Hosting ChooseStandbys(const ClusterModel& cluster, const Workers& workers, bool is_measured,
                         Step agreed_step);
  // Lowers the speed of each worker by the part of a step in which it applies a standby's total.
  void ChargeUpdates(const Hosting& standbys, ClusterModel& cluster) const;
  // See StageShares::mirror_interval_steps.
  int mirror_interval_steps() const { return mirror_interval_steps_; }

 private:
  using Link = std::pair<std::string, std::string>;  // The source and the destination site.
  struct LinkRecord {
    std::optional<double> bytes_per_second;  // As last measured.
    Step measurement_step;
    Step retry_step;  // Until then, it carries no standby's totals.
    int64_t retry_interval_steps = 0;
  };
  // The values of one ChooseStandbys.
  struct Round;

  void UpdateLinkRecords(const ClusterModel& cluster, Step agreed_step);
  double GetBytesPerSecond(const Link& link) const;
  double GetMaxUpdateShare(int stage) const;  // Of a step, on a busy worker.
  bool TriesStandbys() const;
  bool IsSuspended(const Link& link, Step agreed_step) const;
  double EstimateCopySeconds(const Round& round) const;  // Per step. Requires two sites.
  void EstimateLoads(Round& round) const;
  // Returns the best worker of `site` for a standby of `stage`, or nothing.
  std::optional<size_t> FindWorker(const Round& round, int stage, const std::string& site) const;
  bool TryAddStandby(Round& round, int stage, size_t worker, double max_link_utilization) const;
  // For the ascending `stages`, which only `site` hosts.
  void KeepStandbys(Round& round, const std::string& site, const std::vector<int>& stages) const;
  void AddStandbys(Round& round, const std::string& site, const std::vector<int>& stages) const;
  int ComputeMirrorInterval(Round& round, const std::string& site,
                            const std::vector<int>& stages) const;

  const Context& context_;
  const Membership& membership_;
  const std::vector<StageBytes> bytes_;
  std::map<uint64_t, std::set<int>> orders_;  // By incarnation.
  std::map<Link, LinkRecord> links_;
  StageSites sites_;  // Of the previous round.
  Step move_step_;    // The agreed step when they last changed.
  Step stable_step_;  // From this step on, the stages have not moved for a while.
  int mirror_interval_steps_ = 0;
};

}  // namespace farpipe
