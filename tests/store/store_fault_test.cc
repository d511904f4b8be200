// Runs one workload with a fault at each of its file operations in turn, and checks after a power
// loss that everything the store had confirmed is still there.

#include <gmock/gmock.h>

#include "simulation/fake_file_system.h"
#include "store/store.h"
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
      RunCall([&] { SaveCheckpoint(checkpoint); });
      const CheckpointHeader header{checkpoint.entry, checkpoint.state_bytes.size()};
      std::erase(confirmed_.checkpoints, header);  // Open may have confirmed it.
      confirmed_.checkpoints.push_back(header);
      RunCall([&] { store_->AppendCommits({commits.begin(), commits.begin() + step}); });
      confirmed_.recent_commits = {commits[step - 1]};
      RunCall([&] { store_->SaveMetadata(AsBytes("peers")); });
      confirmed_.metadata.assign({'p', 'e', 'e', 'r', 's'});
      const StateInfo previous = CreateSampleCheckpoint(Stage(0), Step(step - 1)).entry.info;
      RunCall([&] {
        std::erase(confirmed_.checkpoints,
                   CheckpointHeader{{previous, Digest()}, header.state_size_bytes});
        store_->DeleteCheckpoint(previous);
      });
    }
    const int operation_count = operation_count_;
    file_system_.SetFaultHook(nullptr);
    LosePowerAndCheck();
    EXPECT_THAT(confirmed_.checkpoints, testing::SizeIs(1));
    EXPECT_EQ(store_->ReadCommits(Step(1), kLastStep), commits);
    FakeFileSystem::Image image = file_system_.GetImage();
    std::erase_if(image, [](const auto& file) { return file.first.starts_with("/a/b/lost/0"); });
    std::erase_if(image, [](const auto& file) { return file.first.ends_with(".copy"); });
    EXPECT_EQ(image.size(), 4);  // Metadata, a checkpoint and two segments.
    return operation_count;
  }

 private:
  StoreContents Reopen() {
    store_.reset();
    store_.emplace(file_system_, "/a/b", kSampleRunId);
    StoreContents contents = store_->Open(1);
    store_->VerifyCheckpoints(contents);
    return contents;
  }

  // The steps differ in the state's origin and number of blocks. Each begins with a partial copy,
  // which must never count.
  void SaveCheckpoint(const Checkpoint& checkpoint) {
    const SharedBytes& bytes = checkpoint.state_bytes;
    const CheckpointHeader header{checkpoint.entry, bytes.size()};
    const int64_t index = checkpoint.entry.info.step.value() - kFirstStep;
    const SharedBytes prefix = bytes.GetSlice(0, bytes.size() - 1);
    CheckpointWriter abandoned(header, StateOrigin::kReceived);
    EXPECT_FALSE(store_->AppendCheckpointBlock(abandoned, {&prefix, 1}));
    if (index % 2 == 0) store_->DiscardPartialCheckpoint(abandoned);
    if (index == 0) return store_->SaveCheckpoint(checkpoint.entry, bytes);

    CheckpointWriter writer(header,
                            index % 2 == 0 ? StateOrigin::kResident : StateOrigin::kReceived);
    const size_t block_bytes = bytes.size() / index + 1;
    for (size_t offset = 0; offset < bytes.size(); offset += block_bytes) {
      const size_t end = std::min(offset + block_bytes, bytes.size());
      const std::array parts{bytes.GetSlice(offset, 1),
                             bytes.GetSlice(offset + 1, end - offset - 1)};
      EXPECT_EQ(store_->AppendCheckpointBlock(writer, parts), end == bytes.size());
    }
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
