// No sequence of starts, with any arguments, changes a history or starts a second run.

#include <gmock/gmock.h>

#include "simulation/starts/start_cluster.h"

namespace farpipe::simulation {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kSeedCount = 200;
constexpr int kRoundCount = 3;
constexpr int kFaultCount = 30;
constexpr Duration kMaxFaultInterval = 500ms;
constexpr Duration kRecoveryTimeout = 20s;

std::string FormatRate(size_t index) {
  return fmt::format("optimizer.learning_rate=0.00{}", index + 1);
}

// The stored run has a seed that a command may leave unset, like a default of an earlier release.
// Fork i sets learning rate i, and every second fork has new data.
class StartCampaign {
 public:
  explicit StartCampaign(uint64_t seed) : cluster_(seed) {
    AppendRun();
    for (size_t index = 0, count = 3 + cluster_.DrawBelow(5); index < count; ++index) {
      names_.push_back(fmt::format("w{}", index));
      cluster_.machines()[names_.back()] = {history_, Step(10), cluster_.now() - 1h};
    }
  }

  void RunRound() {
    PrepareMachines();
    for (int index = 0; index < kFaultCount; ++index) {
      InjectFault();
      RunChecked(Duration(cluster_.DrawBelow(kMaxFaultInterval.count())));
    }
    for (auto& [name, machine] : cluster_.machines()) machine.partition_index = 0;
    RepairStarts();
    const Time deadline = cluster_.now() + kRecoveryTimeout;
    while (!HasConverged()) {
      ASSERT_LT(cluster_.now(), deadline) << "not every worker runs the newest fork";
      RunChecked(200ms);
      RepairStarts();
    }
    EXPECT_THAT(cluster_.early_refusals(), testing::IsEmpty());
  }

 private:
  void AppendRun() {
    const size_t index = history_.size();
    history_.push_back(
        StartCluster::CreateRun({"training.seed=7", FormatRate(index)}, index / 2, history_));
  }

  // Each worker joins the holder of the newest fork, or a chain of workers that leads to it.
  void PrepareMachines() {
    std::ranges::shuffle(names_, std::mt19937_64(cluster_.DrawBelow(SIZE_MAX)));
    for (size_t index = 0; index < names_.size(); ++index) {
      const std::string& name = names_[index];
      cluster_.KillWorker(name);
      if (index > 0 && cluster_.DrawBelow(3) > 0) WipeMachine(name);
      std::set<std::string> addresses = {names_[cluster_.DrawBelow(std::max<size_t>(index, 1))]};
      for (size_t count = cluster_.DrawBelow(3); count > 0; --count) addresses.insert(DrawName());
      if (cluster_.DrawBelow(8) == 0) addresses.insert("retired");
      join_addresses_[name] = {addresses.begin(), addresses.end()};
    }
  }

  const std::string& DrawName() { return names_[cluster_.DrawBelow(names_.size())]; }

  void WipeMachine(const std::string& name) {
    cluster_.WipeMachine(name);
    run_counts_[name] = 0;
  }

  // An index beyond the history gives a value that no run has.
  void StartWorker(const std::string& name, bool are_arguments_valid) {
    const size_t bound = history_.size() + (are_arguments_valid ? 0 : 2);
    StartArguments arguments{.stage = static_cast<int>(cluster_.DrawBelow(2)),
                             .join_addresses = join_addresses_.at(name),
                             .data_index = cluster_.DrawBelow(bound) / 2,
                             .is_resume_only = cluster_.DrawBelow(8) == 0};
    if (cluster_.DrawBelow(4) > 0)
      arguments.overrides.push_back(FormatRate(cluster_.DrawBelow(bound)));
    if (cluster_.DrawBelow(3) == 0) arguments.overrides.emplace_back("training.seed=7");
    cluster_.StartWorker(name, arguments);
    if (are_arguments_valid) {
      unchecked_names_.erase(name);
    } else {
      unchecked_names_.insert(name);
    }
  }

  void InjectFault() {
    const std::string name = DrawName();
    const bool holds_history = name == names_.front();
    switch (cluster_.DrawBelow(10)) {
      case 0:
        return cluster_.KillWorker(name);
      case 1:
        return holds_history ? cluster_.KillWorker(name) : WipeMachine(name);
      case 2:
        cluster_.machines()[name].partition_index = static_cast<int>(cluster_.DrawBelow(2));
        return;
      case 3:
        AppendRun();
        if (history_.size() > 6 || !cluster_.RequestFork(names_.front(), history_))
          history_.pop_back();
        return;
      default:
        // The holder of the history is often the last to start.
        if (!holds_history || cluster_.DrawBelow(3) == 0)
          StartWorker(name, cluster_.DrawBelow(3) > 0);
    }
  }

  // As an operator would: starts every worker that is down, and corrects the arguments.
  void RepairStarts() {
    for (const std::string& name : names_) {
      if (!cluster_.machines()[name].process || unchecked_names_.contains(name)) {
        StartWorker(name, /*are_arguments_valid=*/true);
      }
    }
  }

  bool HasConverged() {
    return std::ranges::all_of(names_, [&](const std::string& name) {
      return cluster_.IsRunning(name) && HasSameRuns(cluster_.machines()[name].history, history_);
    });
  }

  void CheckInvariants() {
    for (const auto& [name, machine] : cluster_.machines()) {
      if (!HasSameRuns(machine.history, history_) && !ExtendsHistory(history_, machine.history)) {
        throw Error("{} has a run that no fork has made", name);
      }
      if (std::exchange(run_counts_[name], machine.history.size()) > machine.history.size()) {
        throw Error("{} has lost a fork", name);
      }
      if (!cluster_.IsRunning(name)) continue;
      if (!HasSameRuns(machine.process->run.ListRuns(), machine.history)) {
        throw Error("{} does not run its stored history", name);
      }
      if (machine.process->selector.options().is_new_run) throw Error("{} has begun anew", name);
    }
  }

  void RunChecked(Duration duration) {
    cluster_.RunFor(duration, [this] { CheckInvariants(); });
  }

  StartCluster cluster_;
  RunHistory history_;              // As the forks have made it.
  std::vector<std::string> names_;  // The first has `history_`.
  std::map<std::string, std::vector<std::string>> join_addresses_;
  std::map<std::string, size_t> run_counts_;
  std::set<std::string> unchecked_names_;  // Started with arguments that may be invalid.
};

TEST(RandomStartsTest, NoStartChangesAHistoryOrStartsASecondRun) {
  // --gtest_random_seed selects other seeds.
  const uint64_t first_seed = kSeedCount * GTEST_FLAG_GET(random_seed);
  for (uint64_t seed = first_seed; seed < first_seed + kSeedCount; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    StartCampaign campaign(seed);
    for (int round = 0; round < kRoundCount; ++round) {
      ASSERT_NO_THROW(ASSERT_NO_FATAL_FAILURE(campaign.RunRound()));
    }
  }
}

}  // namespace
}  // namespace farpipe::simulation
