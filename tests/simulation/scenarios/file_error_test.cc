#include <gtest/gtest.h>

#include "protocol/storage/checkpoint_loader.h"
#include "simulation/fake_file_system.h"
#include "simulation/null_host.h"
#include "store/store.h"
#include "support/minimal_run.h"
#include "support/sample_history.h"

namespace farpipe {
namespace {

// A CheckpointManager with one file, on a disk whose operations of one kind can fail.
class FileErrorTest : public testing::Test, public NullHost {
 protected:
  FileErrorTest() {
    store_.Open(1);
    store_.SaveCheckpoint(checkpoint_.entry, checkpoint_.state_bytes);
    manager_.OnStoreOpened(store_.Open(1).checkpoints);
    disk_.ReportOpenedStore();
  }

  void SubmitDisk(std::function<Completion(Store&)> job) override {
    jobs_.push_back(std::move(job));
  }

  void FailOperations(FileOperation failing_operation, int count) {
    file_system_.SetFaultHook([=, this](FileOperation operation, const std::filesystem::path&) {
      if (operation != failing_operation || failure_count_ == count) return;
      ++failure_count_;
      throw Error("Input/output error");
    });
  }

  void RunFor(Duration duration) {
    for (const Time end = context_.now + duration; context_.now < end;
         context_.now += milliseconds(100)) {
      loader_.StartLoads();
      manager_.StartNextChange();
      for (const auto& job : std::exchange(jobs_, {})) job(store_)();
    }
  }

  bool IsAdvertised() const { return !manager_.ListValid(Stage(0)).empty(); }
  bool IsOnDisk() { return !StoreReader(file_system_, "/worker").ListCheckpointPaths().empty(); }

  const Checkpoint checkpoint_ = CreateSampleCheckpoint(Stage(0), Step(1));
  FakeFileSystem file_system_;
  Store store_{file_system_, "/worker", kSampleRunId};
  std::vector<std::function<Completion(Store&)>> jobs_;
  int failure_count_ = 0;
  Context context_{{.name = "holder", .definition = CreateMinimalRun(1, "", {}).definition}, *this};
  Overlay overlay_{context_};
  Disk disk_{context_};
  const Ledger ledger_{context_, overlay_, disk_};
  CheckpointManager manager_{context_, disk_, ledger_};
  CheckpointLoader loader_{context_, ledger_, manager_};
};

TEST_F(FileErrorTest, TwoReadErrorsLeaveTheFileAvailable) {
  FailOperations(FileOperation::kRead, 2);
  RunFor(seconds(1));
  EXPECT_EQ(failure_count_, 2);
  EXPECT_TRUE(IsAdvertised());
}

TEST_F(FileErrorTest, AnUnreadableFileIsAdvertisedOnlyAfterItIsVerified) {
  FailOperations(FileOperation::kRead, INT_MAX);
  for (int second = 0; second < 60; ++second) {
    RunFor(seconds(1));
    ASSERT_FALSE(IsAdvertised() || manager_.HasFile(checkpoint_.entry.info.digest));
    ASSERT_TRUE(manager_.IsNeeded(checkpoint_.entry.info));
  }
  EXPECT_LE(failure_count_, 12);
  file_system_.SetFaultHook(nullptr);
  RunFor(seconds(20));
  EXPECT_TRUE(IsAdvertised());
}

TEST_F(FileErrorTest, AReplayIsCheckedAgainstARepairedRecord) {
  const std::vector<CommitRecord> records =
      CreateSampleCommits(Ledger::kMaxRecordsInMemory + 10, /*stage_count=*/1);
  store_.AppendCommits({records[0]});
  store_.AppendCommits({records.begin() + 2, records.end()});
  const StoreContents contents = store_.Open(Ledger::kMaxRecordsInMemory, Step(3));
  Ledger ledger(context_, overlay_, disk_);
  ledger.OnStoreOpened(contents.recent_commits, contents.earlier_state_digests,
                       contents.missing_steps);
  EXPECT_FALSE(ledger.FindStateDigest(Step(2), Stage(0)));
  ledger.OnUpdate("peer", {{records[1]}});
  RunFor(seconds(1));
  EXPECT_EQ(ledger.FindStateDigest(Step(2), Stage(0)), records[1].state_digests[0]);
}

TEST_F(FileErrorTest, AFailedRemovalIsRepeated) {
  const auto path = StoreReader(file_system_, "/worker").GetCheckpointPath(checkpoint_.entry.info);
  Bytes content = file_system_.GetImage().at(path);
  content.back() ^= 1;
  file_system_.SetFileContent(path, content);
  FailOperations(FileOperation::kRename, 1);
  RunFor(seconds(1));
  ASSERT_TRUE(IsOnDisk());
  RunFor(seconds(10));
  EXPECT_FALSE(IsOnDisk() || IsAdvertised());
}

}  // namespace
}  // namespace farpipe
