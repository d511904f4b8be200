// A backup of release 0.3.1 that was updated without deletions across a rollback to the end of a
// log segment. The abandoned segment then continues the fork's hash chain (M411).

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "config/run_definition.h"
#include "simulation/fake_file_system.h"
#include "store/store.h"
#include "support/sample_history.h"

namespace farpipe {
namespace {

constexpr const char* kDirectory = "/state";
constexpr Digest kDataDigest{7, 7};

std::vector<std::string> CreateDefinition(int step_count) {
  RunDefinition definition;
  definition.training.steps = step_count;
  return ListDefinition(definition);
}

class MixedBackupTest : public testing::Test {
 protected:
  MixedBackupTest() {
    WriteLog("/state/parents/0/commits", commits_);
    WriteLog("/state/commits", std::span(commits_).first(CommitLog::kStepsPerSegment));
    nlohmann::ordered_json content;
    for (const RunRecord& run : history_) {
      content["runs"].push_back({{"run_id", run.run_id.ToHex()},
                                 {"definition", run.definition},
                                 {"parent_index", run.parent_index},
                                 {"fork_step", run.fork_step.value()},
                                 {"data_overrides", run.data_overrides},
                                 {"data_digest", kDataDigest.ToHex()}});
    }
    const std::string checksum = ComputeDigest(AsBytes(content.dump())).ToHex();
    content["format_version"] = 1;
    content["checksum"] = checksum;
    const std::string text = content.dump(2) + "\n";
    file_system_.SetFileContent("/state/forks.json", Bytes(text.begin(), text.end()));
  }

  void WriteLog(const std::string& directory, std::span<const CommitRecord> records) {
    std::map<Step, Bytes> segments;
    for (const CommitRecord& record : records) {
      AppendStoredRecord(StoredRecordKind::kCommit, Serialize(record),
                         segments[CommitLog::GetSegmentStart(record.step)]);
    }
    for (const auto& [step, bytes] : segments) {
      file_system_.SetFileContent(fmt::format("{}/{:012}.log", directory, step), bytes);
    }
  }

  Step OpenStore() {
    Store store(file_system_, kDirectory, kSampleRunId, history_);
    return store.Open(1, /*first_required_step=*/Step(INT64_MAX)).recent_commits.at(0).step;
  }

  FakeFileSystem file_system_;
  const std::vector<CommitRecord> commits_ = CreateSampleCommits(300);
  const RunHistory history_ = {{kSampleRunId, CreateDefinition(300), kDataDigest},
                               {Digest{1, 1}, CreateDefinition(400), kDataDigest, 0, Step(256)}};
};

TEST_F(MixedBackupTest, IsRefusedBeforeTheUpgrade) {
  WriteLog("/state/commits", commits_);
  EXPECT_THAT([&] { OpenStore(); },
              testing::ThrowsMessage<IncompatibilityError>(testing::HasSubstr("from step 257")));
}

TEST_F(MixedBackupTest, YieldsTheForkAfterTheUpgrade) {
  const FakeFileSystem::Image image = file_system_.GetImage();
  ASSERT_EQ(OpenStore(), Step(256));
  for (const auto& [path, content] : image) file_system_.SetFileContent(path, content);
  WriteLog("/state/commits", commits_);

  const StoreReader reader(file_system_, kDirectory);
  EXPECT_EQ(reader.ReadLastCommit(), commits_[255]);
  EXPECT_EQ(OpenStore(), Step(256));
  EXPECT_EQ(reader.SelectRun(0).ReadLastCommit(), commits_.back());
  EXPECT_TRUE(file_system_.Exists("/state/lost/000000000257.log"));
}

// A migration that fails before it raises the metadata's version leaves the directory to release
// 0.3.1 (M503).
TEST_F(MixedBackupTest, KeepsTheCommitsThatFollowAFailedUpgrade) {
  Bytes metadata;
  AppendStoredRecord(StoredRecordKind::kMetadata, Serialize(StoreMetadata{kSampleRunId}), metadata);
  file_system_.SetFileContent(StoreReader(file_system_, kDirectory).GetMetadataPath(), metadata);
  const FakeFileSystem::Image image = file_system_.GetImage();
  ASSERT_EQ(OpenStore(), Step(256));
  for (const auto& [path, content] : image) file_system_.SetFileContent(path, content);
  std::vector<CommitRecord> fork_commits(commits_.begin(), commits_.begin() + 257);
  fork_commits.back().loss += 1;
  WriteLog("/state/commits", fork_commits);

  EXPECT_EQ(StoreReader(file_system_, kDirectory).ReadLastCommit(), fork_commits.back());
  EXPECT_EQ(OpenStore(), Step(257));
  EXPECT_FALSE(file_system_.Exists("/state/lost/000000000257.log"));
}

}  // namespace
}  // namespace farpipe
