#pragma once

#include <set>
#include <string>

#include "protocol/membership/worker_roster.h"
#include "protocol/storage/ledger.h"

namespace farpipe {

// Knows which sites the run has ever had, and whether one that is unreachable may still return.
// Workers store the sites and tell each other the absent ones, so the set only grows.
class SiteTracker {
 public:
  SiteTracker(Context& context, const Overlay& overlay, const Disk& disk, const Ledger& ledger,
              const WorkerRoster& roster)
      : context_(context), overlay_(overlay), disk_(disk), ledger_(ledger), roster_(roster) {}

  // Sets what Context says about the members. Call it before any leader's round.
  void ObserveMembers();
  void AddSites(const std::set<std::string>& sites) {
    known_sites_.insert(sites.begin(), sites.end());
  }

  const std::set<std::string>& known_sites() const { return known_sites_; }
  std::set<std::string> ListAbsentSites() const;
  bool ReachesOtherSite() const { return reachable_sites_.size() > 1; }

 private:
  bool HasUntriedAddress() const;
  bool HasUnavailableWorker() const;

  Context& context_;
  const Overlay& overlay_;
  const Disk& disk_;
  const Ledger& ledger_;
  const WorkerRoster& roster_;
  std::set<std::string> reachable_sites_{context_.options.site};
  std::set<std::string> known_sites_{context_.options.site};
  uint64_t membership_version_ = 0;
  uint64_t mirror_checksum_ = 0;
  Time ready_time_{};  // When the disk became ready.
};

}  // namespace farpipe
