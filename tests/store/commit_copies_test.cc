// Readers and the writer take the records that a log's files lack from its copies (M410).

#include <gmock/gmock.h>

#include "base/serialize.h"
#include "simulation/fake_file_system.h"
#include "store/run_record_file.h"
#include "store/store.h"
#include "support/sample_history.h"

namespace farpipe {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr const char* kDirectory = "/state";

Bytes EncodeRecords(std::span<const CommitRecord> records) {
  Bytes bytes;
  for (const CommitRecord& record : records) {
    AppendStoredRecord(StoredRecordKind::kCommit, Serialize(record), bytes);
  }
  return bytes;
}

class CommitCopiesTest : public testing::Test {
 protected:
  CommitCopiesTest() {
    Reopen();
    store_->AppendCommits(commits_);
  }

  static std::string GetPath(const std::string& name) {
    return GetRunDirectory(kDirectory, 0, kSampleRunId) / name;
  }

  StoreContents Reopen() {
    store_.reset();
    store_.emplace(file_system_, kDirectory, kSampleRunId, history_);
    return store_->Open(1, /*first_required_step=*/Step(INT64_MAX));
  }

  void RemoveFiles(const std::string& substring) {
    for (const auto& [path, content] : file_system_.GetImage()) {
      if (path.find(substring) != std::string::npos) file_system_.RemoveFile(path);
    }
  }

  // Returns the records of `commits_` up to `last_step`, with another loss from `first_step` on.
  std::vector<CommitRecord> CreateOtherCommits(int first_step, int last_step) const {
    std::vector<CommitRecord> records(commits_.begin(), commits_.begin() + last_step);
    for (int index = first_step - 1; index < last_step; ++index) {
      records[index].loss += 1;
      records[index].parent_digest = ComputeCommitDigest(records[index - 1]);
    }
    return records;
  }

  // Calls `check` for each way to damage each segment's file.
  void VisitDamagedLogs(const std::function<void()>& check) {
    const FakeFileSystem::Image image = file_system_.GetImage();
    for (const int first_step : {1, 257, 513}) {
      const std::string path = GetPath(fmt::format("commits/{:012}.log", first_step));
      const Bytes& content = image.at(path);
      const Bytes half(content.begin(), content.begin() + std::ssize(content) / 2);
      Bytes zeroed = half;
      zeroed.resize(content.size());
      Bytes flipped = content;
      flipped[half.size()] ^= 1;
      const std::map<std::string, std::optional<Bytes>> versions = {{"missing", std::nullopt},
                                                                    {"empty", Bytes()},
                                                                    {"half", half},
                                                                    {"zeroed", zeroed},
                                                                    {"flipped", flipped}};
      for (const auto& [name, version] : versions) {
        SCOPED_TRACE(path + " " + name);
        file_system_.RestoreImage(image);
        version ? file_system_.SetFileContent(path, *version) : file_system_.RemoveFile(path);
        check();
      }
    }
  }

  FakeFileSystem file_system_;
  RunHistory history_ = {{kSampleRunId, {"training.steps = 600"}, Digest{7, 7}}};
  const StoreReader reader_{file_system_, kDirectory};
  std::optional<Store> store_;
  const std::vector<CommitRecord> commits_ = CreateSampleCommits(600);
};

TEST_F(CommitCopiesTest, ReadersAndTheWriterSeeTheWholeLogAfterAnyDamageToOneFile) {
  VisitDamagedLogs([&] {
    EXPECT_TRUE(reader_.ReadCommits(Step(1)) == commits_);
    EXPECT_EQ(reader_.ReadLastCommit(), commits_.back());
    const StoreContents contents = Reopen();
    EXPECT_THAT(contents.recent_commits, ElementsAre(commits_.back()));
    EXPECT_THAT(contents.missing_steps, IsEmpty());

    file_system_.LosePower();
    RemoveFiles("/commit_copies/");
    EXPECT_TRUE(reader_.ReadCommits(Step(1)) == commits_);
    EXPECT_THAT(Reopen().damage_reports, IsEmpty());
  });
}

TEST_F(CommitCopiesTest, AnAbandonedRunAndItsForkKeepTheirRecords) {
  history_.push_back({Digest{1, 1}, {"training.steps = 9"}, Digest{7, 7}, 0, Step(300)});
  Reopen();
  VisitDamagedLogs([&] {
    EXPECT_TRUE(reader_.SelectRun(0).ReadCommits(Step(1)) == commits_);
    EXPECT_EQ(reader_.SelectRun(0).ReadLastCommit(), commits_.back());
    EXPECT_EQ(reader_.ReadLastCommit(), commits_[299]);
  });
}

TEST_F(CommitCopiesTest, AnUnreadableFileIsReplacedFromItsCopy) {
  file_system_.SetFaultHook([](FileOperation operation, const std::string& path) {
    if (operation == FileOperation::kRead && path.ends_with("257.log")) {
      throw FileError("read", path, EIO);
    }
  });
  EXPECT_THAT(Reopen().missing_steps, IsEmpty());
  EXPECT_TRUE(store_->ReadCommits(Step(1), SIZE_MAX) == commits_);
  EXPECT_THAT(file_system_.ListDirectory("/state/lost"), testing::SizeIs(1));
}

TEST_F(CommitCopiesTest, AStartWritesMissingAndDamagedCopiesAgain) {
  RemoveFiles("256.copy");
  file_system_.SetFileContent(GetPath("commit_copies/000000000512.copy"), Bytes(100));
  Reopen();
  RemoveFiles("/commits/");
  EXPECT_TRUE(reader_.ReadCommits(Step(1)) == commits_);
}

TEST_F(CommitCopiesTest, RecordsFromAPeerGetACopy) {
  RemoveFiles("512.copy");
  RemoveFiles("257.log");
  EXPECT_THAT(Reopen().missing_steps, testing::SizeIs(256));
  store_->RestoreCommits({commits_.begin() + 256, commits_.begin() + 512});
  RemoveFiles("/commits/");
  EXPECT_TRUE(reader_.ReadCommits(Step(1)) == commits_);
}

TEST_F(CommitCopiesTest, AnOlderCopyStandsInForAnEmptyOne) {
  RemoveFiles("513.log");
  file_system_.SetFileContent(GetPath("commit_copies/000000000600.copy"), {});
  file_system_.SetFileContent(GetPath("commit_copies/000000000599.copy"),
                              EncodeRecords(std::span(commits_).subspan(512, 87)));
  EXPECT_EQ(reader_.ReadLastCommit(), commits_[598]);
}

TEST_F(CommitCopiesTest, ACopyThatBreaksTheHashChainIsIgnored) {
  const std::vector<CommitRecord> other = CreateOtherCommits(500, 600);
  file_system_.SetFileContent(GetPath("commit_copies/000000000600.copy"),
                              EncodeRecords(std::span(other).subspan(512)));
  file_system_.SetFileContent(GetPath("commits/000000000513.log"),
                              EncodeRecords(std::span(commits_).subspan(512, 8)));
  EXPECT_EQ(reader_.ReadLastCommit(), commits_[519]);
  RemoveFiles("513.log");
  EXPECT_EQ(reader_.ReadLastCommit(), commits_[511]);
  EXPECT_THAT(Reopen().recent_commits, ElementsAre(commits_[511]));
}

TEST_F(CommitCopiesTest, TheCopiesOfAContradictedSuffixDoNotReturn) {
  std::vector<CommitRecord> records(commits_.begin(), commits_.begin() + 256);
  records.erase(records.begin() + 9);
  RemoveFiles("256.copy");
  file_system_.SetFileContent(GetPath("commits/000000000001.log"), EncodeRecords(records));
  ASSERT_THAT(store_->Open(1).recent_commits, ElementsAre(commits_[8]));
  const std::vector<CommitRecord> other = CreateOtherCommits(11, 11);
  store_->AppendCommits(other);
  file_system_.LosePower();
  EXPECT_THAT(Reopen().recent_commits, ElementsAre(other.back()));
}

TEST_F(CommitCopiesTest, AStartImportsTheRecordsThatOnlyTheBackupOfAnEarlierBuildHas) {
  Bytes backup = EncodeRecords(CreateOtherCommits(300, 400));  // Of an abandoned run.
  std::ranges::copy(EncodeRecords(commits_), std::back_inserter(backup));
  file_system_.SetFileContent("/state/commits.jsonl", {});
  file_system_.SetFileContent("/state/commits.backup", backup);
  RemoveFiles("512.copy");
  RemoveFiles("257.log");
  EXPECT_THAT(Reopen().missing_steps, IsEmpty());
  RemoveFiles("commits.backup");
  RemoveFiles("257.log");
  EXPECT_TRUE(reader_.ReadCommits(Step(1)) == commits_);
}

}  // namespace
}  // namespace farpipe
