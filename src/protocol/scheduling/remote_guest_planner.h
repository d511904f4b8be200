#pragma once

#include <map>
#include <string>
#include <vector>

#include "protocol/context.h"
#include "protocol/membership/membership.h"
#include "protocol/scheduling/shared_stages.h"
#include "protocol/scheduling/standby_selector.h"

namespace farpipe {

// Lets guests in a less busy site compute a share of the neighbouring site's stage, as
// ChooseSharedStages decides. It holds only soft state.
class RemoteGuestPlanner {
 public:
  RemoteGuestPlanner(const Context& context, const Membership& membership);

  // Ends the sharing of each stage whose measured `exchanges` stay far longer than its link's rate
  // allows, or whose share StandbySelector has taken from a site. Call it before AddGuests.
  void RecordExchanges(const ClusterModel& cluster, const std::vector<ExchangeSeconds>& exchanges,
                       Step agreed_step);
  // Adds the guests of the shared stages to `hosting`, and if there are any, charges the fill and
  // the drain to `cluster`. `previous` is the hosting before the remote guests were removed.
  // `is_measured` says whether `cluster` has measured every stage.
  void AddGuests(const Hosting& previous, const Hosting& standbys, bool is_measured,
                 Step agreed_step, ClusterModel& cluster, Hosting& hosting);
  // Adds the present standbys of each shared stage to `standbys`, until a guest is `current`.
  void KeepStandbys(const std::vector<const WorkerInfo*>& workers, const Hosting& current,
                    const Hosting& ordered, Hosting& standbys) const;

 private:
  std::optional<double> EstimateExchange(int stage, const std::string& site,
                                         const std::string& other_site) const;
  void UpdateSharedStages(const ClusterModel& cluster, const SharedStages& present,
                          Step agreed_step);

  const Context& context_;
  const Membership& membership_;
  const std::vector<ExchangeSeconds> transfer_seconds_;  // See EstimateSumTransfers.
  SharedStages shared_stages_;
  // By stage and site: since when it would pay to share that stage.
  std::map<std::pair<int, std::string>, Step> proposal_steps_;
  std::optional<Step> large_change_step_;  // See ClusterModel::has_large_change.
  std::map<int, Time> surplus_times_;      // By shared stage: since when it has not paid.
  std::map<int, Step> retry_steps_;        // By stage: until when it is not shared again.
  std::map<int, Step> delay_steps_;        // By shared stage: since when its exchanges are slow.
  int64_t retry_interval_steps_ = 0;
};

}  // namespace farpipe
