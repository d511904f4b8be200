#include "store/run_directory.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "simulation/fake_file_system.h"
#include "store/store.h"
#include "support/sample_history.h"

namespace farpipe {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;
using testing::ThrowsMessage;

constexpr const char* kDirectory = "/state";

RunRecord CreateRun(Digest run_id, int parent_index = 0, int64_t fork_step = 0) {
  return {run_id, {"training.steps = 9"}, Digest{7, 7}, parent_index, Step(fork_step)};
}

class RunDirectoryTest : public testing::Test {
 protected:
  RunDirectoryTest() {
    Store store(file_system_, kDirectory, kSampleRunId, {history_[0]});
    store.Open(0);
    store.AppendCommits(commits_);
    for (const Step step : {Step(300), Step(400)}) SaveCheckpoint(store, step);
  }

  static void SaveCheckpoint(Store& store, Step step) {
    const Checkpoint checkpoint = CreateSampleCheckpoint(Stage(0), step);
    store.SaveCheckpoint(checkpoint.entry, checkpoint.state_bytes);
  }

  static std::vector<int64_t> ListSteps(const StoreReader& reader) {
    std::vector<int64_t> steps;
    for (const CheckpointEntry& entry : reader.ListCheckpoints()) {
      steps.push_back(entry.info.step.value());
    }
    return steps;
  }

  FakeFileSystem file_system_;
  const StoreReader reader_{file_system_, kDirectory};
  const std::vector<CommitRecord> commits_ = CreateSampleCommits(400);
  RunHistory history_ = {CreateRun(kSampleRunId), CreateRun({1, 1}, 0, 300)};
};

TEST_F(RunDirectoryTest, ACrashDuringAForkLeavesTheParentOrTheFork) {
  const FakeFileSystem::Image image = file_system_.GetImage();
  const std::vector<CommitRecord> inherited(commits_.begin(), commits_.begin() + 300);
  bool has_crashed = true;
  for (int index = 0; has_crashed; ++index) {
    SCOPED_TRACE(index);
    file_system_.RestoreImage(image);
    int count = 0;
    file_system_.SetFaultHook([&](FileOperation operation, const std::filesystem::path&) {
      if (operation > FileOperation::kRead && count++ == index) throw SimulatedCrash();
    });
    bool is_confirmed = false;
    try {
      RecordRunHistory(file_system_, kDirectory, history_);
      is_confirmed = true;
      Store(file_system_, kDirectory, kSampleRunId, history_).Open(0);
      has_crashed = false;
    } catch (const SimulatedCrash&) {
      file_system_.LosePower();
    }
    file_system_.SetFaultHook(nullptr);
    const bool is_forked = reader_.GetRunIndex() == 1;
    ASSERT_TRUE(is_forked || !is_confirmed);
    ASSERT_EQ(reader_.ReadCommits(Step(1)), is_forked ? inherited : commits_);
    ASSERT_EQ(reader_.ReadLastCommit(), is_forked ? inherited.back() : commits_.back());
    Store store(file_system_, kDirectory, kSampleRunId, history_);
    ASSERT_THAT(store.Open(0).checkpoints, SizeIs(1));
    ASSERT_EQ(store.ReadCommits(Step(1), SIZE_MAX), inherited);
    ASSERT_THAT(ListSteps(reader_.SelectRun(0)), ElementsAre(300, 400));
  }
}

TEST_F(RunDirectoryTest, ARepeatedRollbackHasItsOwnLogAndGetsItsTwinsOrigin) {
  {
    Store store(file_system_, kDirectory, kSampleRunId, history_);
    store.Open(0);
    store.AppendCommits({commits_.begin() + 300, commits_.begin() + 310});
    SaveCheckpoint(store, Step(310));
  }
  history_.push_back(history_[1]);
  RecordRunHistory(file_system_, kDirectory, history_);
  EXPECT_EQ(reader_.ReadLastCommit().value().step, Step(300));
  EXPECT_THAT(ListSteps(reader_), ElementsAre(300));
  history_.push_back(CreateRun({3, 3}, 2, 310));
  Store(file_system_, kDirectory, kSampleRunId, history_).Open(0);
  EXPECT_THAT(ListSteps(reader_), ElementsAre(300, 310));
}

TEST_F(RunDirectoryTest, AStoreDoesNotOpenAnEarlierRun) {
  RecordRunHistory(file_system_, kDirectory, history_);
  EXPECT_THAT([&] { Store(file_system_, kDirectory, kSampleRunId).Open(0); },
              ThrowsMessage<Error>(HasSubstr("is a later fork")));
}

TEST_F(RunDirectoryTest, ARecordOnlyGainsFieldsThatWereUnknown) {
  history_[0].mixture = {{Digest{4, 4}, 1}};
  history_[0].data_digest = Digest{5, 5};
  RecordRunHistory(file_system_, kDirectory, history_);
  const RunRecord stored = ReadRunHistory(kDirectory, file_system_).at(0);
  EXPECT_THAT(stored.mixture, SizeIs(1));
  EXPECT_EQ(stored.data_digest, (Digest{7, 7}));
  EXPECT_THAT(stored.data_overrides, IsEmpty());
}

TEST_F(RunDirectoryTest, RefusesTheRecordOfAnotherHistoryThatFollowsItsOwn) {
  RecordRunHistory(file_system_, kDirectory, history_);
  const RunHistory other = {history_[0], CreateRun({2, 2}, 0, 300), CreateRun({3, 3}, 0, 400)};
  EXPECT_THROW(RecordRunHistory(file_system_, kDirectory, other), IncompatibilityError);
  WriteRunRecord(file_system_, kDirectory, other, 2);
  EXPECT_THAT([&] { ReadRunHistory(kDirectory, file_system_); },
              ThrowsMessage<IncompatibilityError>(HasSubstr(other[1].run_id.ToHex())));
}

TEST_F(RunDirectoryTest, RefusesANewerRecordWithTheDiskUnchanged) {
  nlohmann::ordered_json content = {{"format_version", 3}};
  const std::string checksum = ComputeDigest(AsBytes(content.dump())).ToHex();
  content["checksum"] = checksum;
  const std::string text = content.dump(2) + "\n";
  file_system_.SetFileContent(reader_.FindRunFile(kRecordName), {text.begin(), text.end()});
  const FakeFileSystem::Image image = file_system_.GetImage();
  EXPECT_THAT([&] { Store(file_system_, kDirectory, kSampleRunId, history_).Open(0); },
              ThrowsMessage<IncompatibilityError>(HasSubstr("format version 3")));
  EXPECT_EQ(file_system_.GetImage(), image);
}

TEST_F(RunDirectoryTest, EachForkFromTheArchivePinsAnAbandonedStepAgain) {
  const StepId id{0, Step(400)};
  RetentionFiles files(file_system_, kDirectory);
  history_.back().is_from_archive = true;
  RecordRunHistory(file_system_, kDirectory, history_);
  ASSERT_THAT(ListKeptSteps(files.ReadPins(), history_), ElementsAre(id));
  history_.push_back(CreateRun({2, 2}, 0, 400));
  RecordRunHistory(file_system_, kDirectory, history_);
  files.AddPins(CreateRemovals(files.ReadPins(), history_, {id}));
  ASSERT_THAT(ListKeptSteps(files.ReadPins(), history_), IsEmpty());
  history_.push_back(CreateRun({3, 3}, 0, 300));
  history_.back().is_from_archive = true;
  RecordRunHistory(file_system_, kDirectory, history_);
  EXPECT_THAT(ListKeptSteps(files.ReadPins(), history_), ElementsAre(id));
}

}  // namespace
}  // namespace farpipe
