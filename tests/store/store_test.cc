#include "store/store.h"

#include <gmock/gmock.h>

#include "base/serialize.h"
#include "simulation/fake_file_system.h"
#include "store/files.h"
#include "store/free_space.h"
#include "store/run_directory.h"
#include "store/stored_record.h"
#include "support/sample_history.h"

namespace farpipe {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;
using testing::ThrowsMessage;

auto HasEntry(const CheckpointEntry& entry) {
  return testing::Field(&CheckpointHeader::entry, entry);
}

std::string GetRunPath(const char* name) {
  return GetRunDirectory("/runs/worker", 0, kSampleRunId) / name;
}

class StoreTest : public testing::Test {
 protected:
  StoreTest() {
    Reopen();
    store_->SaveCheckpoint(checkpoint_.entry, checkpoint_.state_bytes);
    store_->AppendCommits(commits_);
    store_->SaveMetadata(AsBytes("peers"));
  }

  StoreContents Reopen(Digest run_id = kSampleRunId) {
    store_.reset();
    store_.emplace(file_system_, "/runs/worker/", run_id);
    StoreContents contents = store_->Open(3);
    store_->VerifyCheckpoints(contents);
    return contents;
  }

  // Calls `check` once per truncation and once per damaged byte of the file at `path`.
  void VisitDamagedVersions(const std::string& path, const std::function<void()>& check) {
    const FakeFileSystem::Image image = file_system_.GetImage();
    for (size_t index = 0; index < 2 * image.at(path).size(); ++index) {
      Bytes content = image.at(path);
      content[index / 2] ^= 0x10;
      if (index % 2 == 0) content.resize(index / 2);
      file_system_.RestoreImage(image);
      file_system_.SetFileContent(path, content);
      SCOPED_TRACE(index);
      check();
    }
  }

  FakeFileSystem file_system_;
  StoreReader reader_{file_system_, "/runs/worker"};
  std::optional<Store> store_;
  const Checkpoint checkpoint_ = CreateSampleCheckpoint(Stage(1), Step(4));
  const std::vector<CommitRecord> commits_ = CreateSampleCommits(4);
};

TEST_F(StoreTest, KeepsEverythingAcrossPowerLoss) {
  file_system_.LosePower();
  const StoreContents contents = Reopen();
  EXPECT_THAT(contents.checkpoints, ElementsAre(HasEntry(checkpoint_.entry)));
  EXPECT_THAT(contents.recent_commits, ElementsAre(commits_[1], commits_[2], commits_[3]));
  EXPECT_EQ(AsText(contents.metadata), "peers");
  EXPECT_THAT(contents.damage_reports, IsEmpty());
  EXPECT_EQ(AsText(store_->LoadCheckpoint(checkpoint_.entry.info).span()),
            AsText(checkpoint_.state_bytes.span()));
}

TEST_F(StoreTest, SavingAgainReplacesTheEpoch) {
  const CheckpointEntry entry{checkpoint_.entry.info, Digest{7, 7}};
  store_->SaveCheckpoint(entry, checkpoint_.state_bytes);
  EXPECT_THAT(Reopen().checkpoints, ElementsAre(HasEntry(entry)));
}

TEST_F(StoreTest, HoldsSeveralDigestsOfOneStep) {
  const Checkpoint other = CreateSampleCheckpoint(Stage(1), Step(4), 100);
  store_->SaveCheckpoint(other.entry, other.state_bytes);
  EXPECT_THAT(Reopen().checkpoints, SizeIs(2));
  store_->DeleteCheckpoint(checkpoint_.entry.info);
  EXPECT_THAT(Reopen().checkpoints, ElementsAre(HasEntry(other.entry)));
  EXPECT_THAT([&] { store_->LoadCheckpoint(checkpoint_.entry.info); },
              ThrowsMessage<Error>(HasSubstr("No such file")));
}

TEST_F(StoreTest, NeverLoadsADamagedCheckpoint) {
  VisitDamagedVersions(reader_.GetCheckpointPath(checkpoint_.entry.info), [&] {
    EXPECT_THROW(store_->LoadCheckpoint(checkpoint_.entry.info), DamageError);
    const StoreContents contents = Reopen();
    EXPECT_THAT(contents.checkpoints, IsEmpty());
    EXPECT_THAT(contents.damage_reports, ElementsAre(HasSubstr("step000000004-stage1")));
    EXPECT_THAT(reader_.ListCheckpointPaths(), IsEmpty());
    EXPECT_THAT(file_system_.ListDirectory("/runs/worker/lost"),
                ElementsAre(GetCheckpointFileName(checkpoint_.entry.info)));
  });
}

TEST_F(StoreTest, OpeningReadsNoState) {
  const std::string path = reader_.GetCheckpointPath(checkpoint_.entry.info);
  Bytes content = file_system_.GetImage().at(path);
  content.back() ^= 1;
  file_system_.SetFileContent(path, content);
  const StoreContents contents = store_->Open(0);
  ASSERT_THAT(contents.checkpoints, SizeIs(1));

  CheckpointReader reader(contents.checkpoints[0]);
  Bytes block(checkpoint_.state_bytes.size() - 1);
  store_->ReadCheckpointBlock(reader, 0, block);
  EXPECT_FALSE(reader.IsVerified());
  EXPECT_THROW(store_->ReadCheckpointBlock(reader, block.size(), std::span(block).first(1)),
               DamageError);
}

TEST_F(StoreTest, AReceivedStateWithAnotherDigestLeavesNoFile) {
  const FakeFileSystem::Image image = file_system_.GetImage();
  const Checkpoint expected = CreateSampleCheckpoint(Stage(0), Step(5));
  const SharedBytes first = expected.state_bytes.GetSlice(0, 100);
  const SharedBytes rest(Bytes(expected.state_bytes.size() - first.size()));
  CheckpointWriter writer({expected.entry, expected.state_bytes.size()}, StateOrigin::kReceived);
  EXPECT_FALSE(store_->AppendCheckpointBlock(writer, {&first, 1}));
  EXPECT_THAT(reader_.ListCheckpoints(), SizeIs(1));
  EXPECT_THROW(store_->AppendCheckpointBlock(writer, {&rest, 1}), DamageError);
  EXPECT_EQ(file_system_.GetImage(), image);
}

TEST_F(StoreTest, APartialFileThatIsRemovedIsNotContinued) {
  const Checkpoint next = CreateSampleCheckpoint(Stage(0), Step(5));
  const SharedBytes first = next.state_bytes.GetSlice(0, 100);
  const SharedBytes rest = next.state_bytes.GetSlice(100, next.state_bytes.size() - 100);
  CheckpointWriter writer({next.entry, next.state_bytes.size()}, StateOrigin::kReceived);
  store_->AppendCheckpointBlock(writer, {&first, 1});
  store_->DiscardPartialCheckpoint(writer);
  EXPECT_THAT(
      [&] {
        store_->AppendCheckpointBlock(writer, {&rest, 1});
      },
      ThrowsMessage<Error>(HasSubstr("while in use")));
  EXPECT_THAT(Reopen().checkpoints, SizeIs(1));
}

TEST(FreeSpaceTest, CountsTheTwoLargestOtherStages) {
  EXPECT_EQ(SumOwnAndCopiedStateBytes({100, 10, 20, 1000}, Stage(1)), 1110);
  EXPECT_EQ(SumOwnAndCopiedStateBytes({100, 10, 20, 1000}, Stage(3)), 1120);
  EXPECT_EQ(SumOwnAndCopiedStateBytes({100}, Stage(0)), 100);
}

// Leaves a log as releases before 0.4.0 wrote it.
void RemoveSegmentCopies(FakeFileSystem& file_system) {
  const std::string directory = GetRunPath("commit_copies");
  for (const std::string& name : file_system.ListDirectory(directory)) {
    file_system.RemoveFile(directory + "/" + name);
  }
}

TEST_F(StoreTest, ReadersTakeEveryDamagedOrMissingRecordFromTheCopy) {
  VisitDamagedVersions(GetRunPath("commits/000000000001.log"), [&] {
    EXPECT_EQ(reader_.ReadCommits(Step(1)), commits_);
    EXPECT_EQ(reader_.ReadLastCommit(), commits_.back());
  });
}

TEST_F(StoreTest, CutsTheLogAtDamageAndContinuesIt) {
  RemoveSegmentCopies(file_system_);
  VisitDamagedVersions(GetRunPath("commits/000000000001.log"), [&] {
    Reopen();
    const std::vector<CommitRecord> records = store_->ReadCommits(Step(1), 10);
    ASSERT_LT(records.size(), commits_.size());
    EXPECT_TRUE(std::equal(records.begin(), records.end(), commits_.begin()));
    store_->AppendCommits(commits_);
    EXPECT_THAT(Reopen().damage_reports, IsEmpty());
    EXPECT_EQ(store_->ReadCommits(Step(1), 10), commits_);
  });
}

class DamagedLogTest : public StoreTest {
 protected:
  static inline const std::string kFirstSegment = GetRunPath("commits/000000000001.log");

  DamagedLogTest() {
    store_->AppendCommits(history_);
    RemoveSegmentCopies(file_system_);
  }

  // Returns the step of the damaged record.
  Step FlipBit(size_t offset) {
    Bytes content = file_system_.GetImage().at(kFirstSegment);
    content.at(offset) ^= 0x40;
    file_system_.SetFileContent(kFirstSegment, content);
    return Step(std::ssize(reader_.ReadCommits(Step(1))) + 1);
  }

  void FailOperation(FileOperation failing_operation, const std::string& suffix, int error_number) {
    file_system_.SetFaultHook([=](FileOperation operation, const std::string& path) {
      if (operation == failing_operation && path.ends_with(suffix)) {
        throw FileError("access", path, error_number);
      }
    });
  }

  // Leaves the records after `history_` in commits/pending, and the first of them torn.
  std::vector<CommitRecord> TearAtomicAppend(int last_step) {
    const std::string path = GetRunPath("commits/000000000513.log");
    std::vector<CommitRecord> records = CreateSampleCommits(last_step);
    Bytes content = file_system_.GetImage().at(path);
    FailOperation(FileOperation::kWrite, ".log", EIO);
    EXPECT_THROW(store_->AppendCommits(records, /*is_atomic=*/true), FileError);
    file_system_.SetFaultHook(nullptr);
    AppendStoredRecord(StoredRecordKind::kCommit, Serialize(records[600]), content);
    content.pop_back();
    file_system_.SetFileContent(path, content);
    return records;
  }

  const std::vector<CommitRecord> history_ = CreateSampleCommits(600);
};

TEST_F(DamagedLogTest, KeepsWhatFollowsTheDamageAndIsWholeOnceTheGapIsFilled) {
  const FakeFileSystem::Image image = file_system_.GetImage();
  for (size_t offset = 1000; offset < 1200; ++offset) {  // Every byte of a record.
    file_system_.RestoreImage(image);
    const Step step = FlipBit(offset);
    const Bytes damaged_content = file_system_.GetImage().at(kFirstSegment);
    ASSERT_EQ(Reopen().recent_commits.back().step, step - 1);
    EXPECT_EQ(reader_.ReadLastCommit(), history_.back());
    const std::vector<std::string> names = file_system_.ListDirectory("/runs/worker/lost");
    ASSERT_THAT(names, SizeIs(1));
    EXPECT_EQ(file_system_.GetImage().at("/runs/worker/lost/" + names[0]), damaged_content);

    store_->AppendCommits({history_[step.value() - 1]});
    EXPECT_THAT(Reopen().damage_reports, IsEmpty());
    ASSERT_EQ(store_->ReadCommits(Step(1), SIZE_MAX), history_);
  }
}

TEST_F(DamagedLogTest, ContinuesAtItsEndIfTheGapIsNotRequired) {
  const Step step = FlipBit(1000);
  EXPECT_EQ(store_->Open(1, step).recent_commits.back().step, step - 1);
  EXPECT_THAT(store_->Open(SIZE_MAX, step + 1).recent_commits, SizeIs(600 - step.value()));
  const CommitRecord next = CreateSampleCommits(601).back();
  store_->AppendCommits({next});
  EXPECT_THAT(store_->Open(1, step + 1).recent_commits, ElementsAre(next));
}

TEST_F(DamagedLogTest, MovesRecordsOfAnotherHistoryToLost) {
  const Step step = FlipBit(1000);
  Reopen();
  CommitRecord other = history_[step.value()];
  other.loss += 1;
  store_->AppendCommits({history_[step.value() - 1], other});
  EXPECT_EQ(reader_.ReadLastCommit(), other);
  EXPECT_THAT(Reopen().damage_reports, IsEmpty());
  EXPECT_THAT(file_system_.ListDirectory("/runs/worker/lost"), SizeIs(3));
}

TEST_F(DamagedLogTest, CutsATornTailWithoutACopy) {
  const std::string path = GetRunPath("commits/000000000513.log");
  Bytes content = file_system_.GetImage().at(path);
  content.pop_back();
  file_system_.SetFileContent(path, content);
  EXPECT_EQ(Reopen().recent_commits.back(), history_[598]);
  EXPECT_THAT(Reopen().damage_reports, IsEmpty());
  EXPECT_FALSE(file_system_.Exists("/runs/worker/lost"));
}

TEST_F(DamagedLogTest, KeepsALastSegmentThatIsUnreadableAtTheStart) {
  FailOperation(FileOperation::kRead, "513.log", EIO);
  EXPECT_EQ(Reopen().recent_commits.back(), history_[511]);
  file_system_.SetFaultHook(nullptr);
  store_->AppendCommits({history_[512]});
  EXPECT_EQ(reader_.ReadCommits(Step(1)), history_);
}

TEST_F(DamagedLogTest, DoesNotReplaceASegmentThatBecomesUnreadableDuringARepair) {
  const Step step = FlipBit(1000);
  store_->Open(1, step + 1);
  FailOperation(FileOperation::kRead, "001.log", EIO);
  EXPECT_THROW(store_->RestoreCommits({history_[step.value() - 1]}), UnreadableError);
  file_system_.SetFaultHook(nullptr);
  store_->RestoreCommits({history_[step.value() - 1]});
  EXPECT_EQ(reader_.ReadCommits(Step(1)), history_);
}

TEST_F(DamagedLogTest, ATornAppendOfTwoSegmentsIsNoDamage) {
  TearAtomicAppend(770);
  const CommitLogScan scan = CommitLog(file_system_, reader_.GetCommitDirectory())
                                 .Scan(kSampleRunId, [](const CommitRecord&) {});
  EXPECT_TRUE(scan.is_torn);
  EXPECT_EQ(scan.end.step, Step(770));
}

TEST_F(DamagedLogTest, OpensDespiteAFailedRepairAndRepeatsIt) {
  TearAtomicAppend(610);
  const FakeFileSystem::Image image = file_system_.GetImage();
  const std::vector<CommitRecord> records = CreateSampleCommits(611);
  for (const auto& [operation, suffix, error_number] :
       {std::tuple(FileOperation::kSync, ".log", EROFS),
        std::tuple(FileOperation::kWrite, ".tmp", ENOSPC),
        std::tuple(FileOperation::kRemove, "pending", EROFS),
        std::tuple(FileOperation::kSyncDirectory, "commits", EIO)}) {
    SCOPED_TRACE(suffix);
    file_system_.RestoreImage(image);
    FailOperation(operation, suffix, error_number);
    const StoreContents contents = Reopen();
    EXPECT_THAT(contents.write_error, HasSubstr(suffix));
    EXPECT_EQ(contents.recent_commits.back(), records[609]);
    EXPECT_THROW(store_->AppendCommits(records), FileError);
    file_system_.SetFaultHook(nullptr);
    store_->AppendCommits(records);
    file_system_.LosePower();
    EXPECT_EQ(reader_.ReadCommits(Step(1)), records);
  }
}

TEST_F(DamagedLogTest, DeletesACheckpointWhileARepairLacksSpace) {
  TearAtomicAppend(610);
  FailOperation(FileOperation::kWrite, "", ENOSPC);
  Reopen();
  store_->DeleteCheckpoint(checkpoint_.entry.info);
  EXPECT_THAT(reader_.ListCheckpoints(), IsEmpty());
}

TEST_F(DamagedLogTest, ReplacesANonCanonicalRecord) {
  const FakeFileSystem::Image image = file_system_.GetImage();
  Bytes payload = Serialize(history_[0]);
  payload.insert(payload.begin() + 1, 0xcc);  // Encodes the step as a uint8, not as a fixint.
  ASSERT_EQ(Deserialize<CommitRecord>(payload, "payload"), history_[0]);
  Bytes content;
  AppendStoredRecord(StoredRecordKind::kCommit, payload, content);
  file_system_.SetFileContent(kFirstSegment, content);
  EXPECT_THAT(Reopen().damage_reports, ElementsAre(HasSubstr("non-canonical record of step 1")));
  store_->AppendCommits(history_);
  EXPECT_EQ(file_system_.GetImage().at(kFirstSegment), image.at(kFirstSegment));
}

TEST_F(StoreTest, IgnoresAndKeepsTheFilesOfTheUser) {
  const std::string checkpoint_path = reader_.GetCheckpointPath(checkpoint_.entry.info);
  for (const std::string& path : std::vector<std::string>{
           GetRunPath("checkpoints/keep.checkpoint"), GetRunPath("checkpoints/notes.tmp"),
           checkpoint_path + ".copy.tmp", checkpoint_path + ".old.checkpoint",
           GetRunPath("commits/notes.log"), GetRunPath("commits/257.log")}) {
    file_system_.SetFileContent(path, {1});
  }
  const FakeFileSystem::Image image = file_system_.GetImage();
  EXPECT_THAT(Reopen().damage_reports, IsEmpty());
  EXPECT_EQ(file_system_.GetImage(), image);
}

TEST_F(StoreTest, DamagedMetadataCostsNothingElse) {
  VisitDamagedVersions(reader_.GetMetadataPath(), [&] {
    EXPECT_THROW(Reopen(Digest{1, 2}), IncompatibilityError);
    const StoreContents contents = Reopen();
    EXPECT_THAT(contents.metadata, IsEmpty());
    EXPECT_THAT(contents.damage_reports, SizeIs(1));
    EXPECT_THAT(contents.checkpoints, SizeIs(1));
  });
}

TEST_F(StoreTest, KeepsAFileThatIsUnreadableOnce) {
  file_system_.SetFaultHook([](FileOperation operation, const std::filesystem::path& path) {
    if (operation == FileOperation::kRead && path.extension() == kCheckpointExtension) {
      throw Error("Input/output error");
    }
  });
  EXPECT_THAT(Reopen().checkpoints, IsEmpty());
  file_system_.SetFaultHook(nullptr);
  EXPECT_THAT(Reopen().checkpoints, SizeIs(1));
}

TEST_F(StoreTest, RefusesAnotherRunWithTheDiskUnchanged) {
  file_system_.SetFileContent(GetRunPath("checkpoints/unfinished.tmp"), {1});
  const FakeFileSystem::Image image = file_system_.GetImage();
  EXPECT_THAT(
      [&] {
        Reopen(Digest{1, 2});
      },
      ThrowsMessage<IncompatibilityError>(HasSubstr(kSampleRunId.ToHex())));
  EXPECT_THROW(store_->SaveMetadata({}), Error);
  EXPECT_EQ(file_system_.GetImage(), image);
}

TEST_F(StoreTest, RefusesANewerFormatWithTheDiskUnchanged) {
  Bytes content;
  AppendStoredRecord(StoredRecordKind::kMetadata, AsBytes("unknown"), content,
                     kStoreFormatVersion + 1);
  file_system_.SetFileContent(reader_.GetMetadataPath(), content);
  const FakeFileSystem::Image image = file_system_.GetImage();
  EXPECT_THAT([&] { Reopen(); }, ThrowsMessage<IncompatibilityError>(HasSubstr("version 3")));
  EXPECT_EQ(file_system_.GetImage(), image);
}

TEST_F(StoreTest, AFullDiskLeavesTheLastCommitAndNoPartialFile) {
  const FakeFileSystem::Image image = file_system_.GetImage();
  file_system_.SetCapacity(file_system_.GetUsedBytes() + 200);
  const Checkpoint next = CreateSampleCheckpoint(Stage(1), Step(5));
  EXPECT_THAT([&] { store_->SaveCheckpoint(next.entry, next.state_bytes); },
              ThrowsMessage<Error>(HasSubstr("No space left")));
  EXPECT_EQ(file_system_.GetImage(), image);
  file_system_.SetCapacity(0);
  EXPECT_THAT(Reopen().checkpoints, ElementsAre(HasEntry(checkpoint_.entry)));
}

TEST_F(StoreTest, FreeSpaceCountsExistingCheckpoints) {
  file_system_.SetCapacity(file_system_.GetUsedBytes() + 1000);
  CheckFreeSpace(file_system_, "/runs/worker", 2000);
  EXPECT_THAT([&] { CheckFreeSpace(file_system_, "/runs/new/worker", 1300); },
              ThrowsMessage<Error>(HasSubstr("/runs/new/worker needs")));
}

TEST_F(StoreTest, FreeSpaceIgnoresACheckpointThatIsDeletedMeanwhile) {
  file_system_.SetFaultHook([](FileOperation /*operation*/, const std::filesystem::path& path) {
    if (path.extension() == ".checkpoint") throw FileError("open", path, ENOENT);
  });
  EXPECT_NO_THROW(CheckFreeSpace(file_system_, "/runs/worker", 1));
}

TEST_F(StoreTest, FreeSpaceExcludesTheCheckpointsThatARollbackAbandons) {
  const Step step = checkpoint_.entry.info.step;
  file_system_.SetCapacity(file_system_.GetUsedBytes() + 1000);
  EXPECT_THROW(CheckFreeSpace(file_system_, "/runs/worker", 2000, {{}, {.fork_step = step - 1}}),
               Error);
  CheckFreeSpace(file_system_, "/runs/worker", 2000, {{}, {.fork_step = step}});
}

TEST_F(StoreTest, FreeSpaceExcludesThePinsThatThePolicyWouldDelete) {
  const Step step = checkpoint_.entry.info.step;
  RetentionPolicy policy{.snapshot_every = 1000, .final_step = step + 100};
  store_->GetRetentionFiles().AddPins({{step.value(), 0, kMigratedPinTag}});
  file_system_.SetCapacity(file_system_.GetUsedBytes() + 1000);
  EXPECT_THAT([&] { CheckFreeSpace(file_system_, "/runs/worker", 2000, {}, policy); },
              ThrowsMessage<Error>(HasSubstr("Pinned and abandoned steps")));
  policy.origin_steps = {step};
  CheckFreeSpace(file_system_, "/runs/worker", 2000, {}, policy);
}

TEST_F(StoreTest, ReaderWorksBesideTheWriter) {
  EXPECT_EQ(reader_.ReadMetadata().value().run_id, kSampleRunId);
  EXPECT_THAT(reader_.ListCheckpoints(), ElementsAre(checkpoint_.entry));
  EXPECT_THAT(reader_.ReadCommits(Step(2), 2), ElementsAre(commits_[1], commits_[2]));
  const StoreReader missing(file_system_, "/missing");
  EXPECT_FALSE(missing.ReadMetadata());
  EXPECT_THAT(missing.ListCheckpoints(), IsEmpty());
  EXPECT_THAT(missing.ReadCommits(Step(1)), IsEmpty());
}

TEST_F(StoreTest, ALongLogIsReadAndAppendedOneSegmentAtATime) {
  const std::vector<CommitRecord> commits = CreateSampleCommits(100'001, 1);
  file_system_.RestoreImage({});
  Reopen();
  store_->AppendCommits({commits.begin(), commits.end() - 1});
  EXPECT_EQ(Reopen().recent_commits.back(), commits[99'999]);

  std::set<std::string> paths;
  file_system_.SetFaultHook([&](FileOperation, const std::string& path) { paths.insert(path); });
  store_->AppendCommits({commits.back()});
  EXPECT_THAT(store_->ReadCommits(Step(256), 2), ElementsAre(commits[255], commits[256]));
  EXPECT_THAT(store_->ReadCommits(Step(100'001), 9), ElementsAre(commits.back()));
  // The directory of the copies, and the last segment's old and new copy.
  EXPECT_EQ(
      std::erase_if(paths,
                    [](const auto& path) { return path.starts_with(GetRunPath("commit_copies")); }),
      3);
  EXPECT_THAT(paths, SizeIs(3));

  file_system_.SetFaultHook(nullptr);
  file_system_.RemoveFile(GetRunPath("commits/000000000257.log"));
  EXPECT_THAT(Reopen().damage_reports, ElementsAre(HasSubstr("lacks step 257")));
}

}  // namespace
}  // namespace farpipe
