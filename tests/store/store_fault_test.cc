// Runs one workload with a fault at each of its file operations in turn, and checks after a power
// loss that everything the store had confirmed is still there.

#include <gmock/gmock.h>

#include "store/store.h"
#include "support/fake_file_system.h"
#include "support/sample_history.h"

namespace farpipe {
namespace {

// The workload crosses the end of the commit log's first segment.
constexpr int kFirstStep = CommitLog::kStepsPerSegment - 1;
constexpr int kLastStep = kFirstStep + 3;

enum class Fault : uint8_t {
  kCrash,           // The process dies, and its successor recovers from the page cache.
  kPowerLoss,       // The machine dies.
  kErrorThenRetry,  // The operation fails, and the same process repeats the call.
  kErrorThenCrash,  // The operation fails, and the process dies.
};

class Workload {
 public:
  Workload(Fault fault, int fault_index, uint64_t seed) : fault_(fault), file_system_(seed) {
    file_system_.SetFaultHook([this, fault_index](FileOperation, const std::filesystem::path&) {
      if (operation_count_++ != fault_index) return;
      if (fault_ == Fault::kCrash || fault_ == Fault::kPowerLoss) throw SimulatedCrash();
      throw Error("Input/output error");
    });
  }

  // Returns the number of file operations.
  int Run() {
    static const std::vector<CommitRecord> commits = CreateSampleCommits(kLastStep);
    RunCall([&] { Reopen(); });
    for (int step = kFirstStep; step <= kLastStep; ++step) {
      const Checkpoint checkpoint = CreateSampleCheckpoint(Stage(0), Step(step));
      RunCall([&] { store_->SaveCheckpoint(checkpoint.entry, checkpoint.state_bytes); });
      std::erase(confirmed_.checkpoints, checkpoint.entry);  // Open may have confirmed it.
      confirmed_.checkpoints.push_back(checkpoint.entry);
      RunCall([&] { store_->AppendCommits({commits.begin(), commits.begin() + step}); });
      confirmed_.recent_commits = {commits[step - 1]};
      RunCall([&] { store_->SaveMetadata(AsBytes("peers")); });
      confirmed_.metadata.assign({'p', 'e', 'e', 'r', 's'});
      const StateInfo previous = CreateSampleCheckpoint(Stage(0), Step(step - 1)).entry.info;
      RunCall([&] {
        std::erase(confirmed_.checkpoints, CheckpointEntry{previous, Digest()});
        store_->DeleteCheckpoint(previous);
      });
    }
    const int operation_count = operation_count_;
    file_system_.SetFaultHook(nullptr);
    LosePowerAndCheck();
    EXPECT_THAT(confirmed_.checkpoints, testing::SizeIs(1));
    EXPECT_EQ(store_->ReadCommits(Step(1), kLastStep), commits);
    EXPECT_EQ(file_system_.GetImage().size(), 4);  // Metadata, a checkpoint and two segments.
    return operation_count;
  }

 private:
  StoreContents Reopen() {
    store_.reset();
    store_.emplace(file_system_, "/a/b", kSampleRunId);
    return store_->Open(1);
  }

  void RunCall(const std::function<void()>& call) {
    try {
      call();
      return;
    } catch (const Error&) {
      if (fault_ == Fault::kErrorThenCrash) Recover();
    } catch (const SimulatedCrash&) {
      Recover();
    }
    call();
  }

  // What Open returns counts as confirmed, so it must survive the power loss that follows.
  void Recover() {
    if (fault_ != Fault::kPowerLoss) CheckAndConfirm(Reopen());
    LosePowerAndCheck();
  }

  void LosePowerAndCheck() {
    file_system_.LosePower();
    CheckAndConfirm(Reopen());
  }

  void CheckAndConfirm(const StoreContents& contents) {
    EXPECT_THAT(contents.checkpoints, testing::IsSupersetOf(confirmed_.checkpoints));
    if (!confirmed_.recent_commits.empty()) {
      EXPECT_EQ(store_->ReadCommits(confirmed_.recent_commits[0].step, 1),
                confirmed_.recent_commits);
    }
    if (!confirmed_.metadata.empty()) {
      EXPECT_EQ(contents.metadata, confirmed_.metadata);
    }
    // Only the commit log is written in place, so only it can be torn.
    EXPECT_THAT(contents.damage_reports, testing::Each(testing::HasSubstr(".log")));
    confirmed_ = contents;
  }

  Fault fault_;
  FakeFileSystem file_system_;
  int operation_count_ = 0;
  std::optional<Store> store_;
  StoreContents confirmed_;
};

class StoreFaultTest : public testing::TestWithParam<Fault> {};

TEST_P(StoreFaultTest, ConfirmedChangesSurviveAFaultAtEveryOperation) {
  const int operation_count = Workload(GetParam(), -1, 0).Run();
  ASSERT_GT(operation_count, 80);
  for (int fault_index = 0; fault_index < operation_count; ++fault_index) {
    for (uint64_t seed = 0; seed < 8; ++seed) {
      Workload(GetParam(), fault_index, seed).Run();
      ASSERT_FALSE(HasFailure()) << "fault_index " << fault_index << ", seed " << seed;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Faults, StoreFaultTest,
                         testing::Values(Fault::kCrash, Fault::kPowerLoss, Fault::kErrorThenRetry,
                                         Fault::kErrorThenCrash));

}  // namespace
}  // namespace farpipe
