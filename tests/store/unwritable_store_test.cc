// A disk that cannot be written serves what it has, although it needs a migration or has not
// recorded the current fork (M412).

#include <gmock/gmock.h>

#include "base/text_file.h"
#include "simulation/fake_file_system.h"
#include "store/legacy_layout.h"
#include "store/run_directory.h"
#include "store/store.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

constexpr const char* kDirectory = "/directory";

enum class Change : uint8_t { kUpgrade, kUpgradeAndFork, kFork };

class UnwritableStoreTest : public testing::TestWithParam<std::tuple<const char*, Change>> {
 protected:
  UnwritableStoreTest() {
    const auto [name, change] = GetParam();
    const fs::path root = fs::path(FARPIPE_RELEASE_DIRECTORY) / name;
    for (const fs::directory_entry& entry : fs::recursive_directory_iterator(root)) {
      if (!entry.is_regular_file()) continue;
      const std::string content = ReadTextFile(entry.path());
      image_[kDirectory / entry.path().lexically_relative(root)] =
          Bytes(content.begin(), content.end());
    }
    file_system_.RestoreImage(image_);
    history_ = ReadRunHistory(kDirectory, file_system_);
    if (change == Change::kFork) {
      Reopen();
      image_ = file_system_.GetImage();
    }
    if (change != Change::kUpgrade) AddRollback();
    expected_ = Reopen();
    expected_pins_ = store_->ReadPins();
  }

  // A fork from the archive pins the steps that it abandons.
  void AddRollback() {
    const Step last_step = StoreReader(file_system_, kDirectory).ReadLastCommit().value().step;
    history_.push_back({.run_id = Digest{1, 2},
                        .definition = history_.back().definition,
                        .data_digest = Digest{7, 7},
                        .parent_index = GetCurrentRunIndex(history_),
                        .fork_step = last_step - 1,
                        .is_from_archive = true});
  }

  StoreContents Reopen() {
    store_.reset();
    store_.emplace(file_system_, kDirectory, history_.front().run_id, history_);
    return store_->Open(SIZE_MAX, /*first_required_step=*/Step(INT64_MAX));
  }

  // Opens the initial image on a disk that fails after `change_count` changes.
  StoreContents OpenOnFailingDisk(int change_count, int error_number) {
    store_.reset();
    file_system_.RestoreImage(image_);
    file_system_.SetFaultHook([=](FileOperation operation, const fs::path& path) mutable {
      if (operation == FileOperation::kInspect || operation == FileOperation::kRead) return;
      if (error_number == ENOSPC && operation == FileOperation::kRemove) return;
      if (change_count-- <= 0) throw FileError("change", path, error_number);
    });
    return Reopen();
  }

  void ExpectServedContents(const StoreContents& contents) {
    EXPECT_TRUE(contents.recent_commits == expected_.recent_commits);
    EXPECT_TRUE(store_->ReadCommits(Step(1), SIZE_MAX) == expected_.recent_commits);
    EXPECT_TRUE(contents.checkpoints == expected_.checkpoints);
    EXPECT_EQ(store_->ReadPins(), expected_pins_);
    for (const CheckpointHeader& header : expected_.checkpoints) {
      ASSERT_TRUE(store_->HasCheckpointFile(header.entry.info));
    }
    const CheckpointHeader& last = expected_.checkpoints.back();
    EXPECT_EQ(store_->LoadCheckpoint(last.entry.info).size(), last.state_size_bytes);
  }

  FakeFileSystem file_system_;
  FakeFileSystem::Image image_;
  RunHistory history_;
  std::optional<Store> store_;
  StoreContents expected_;  // On a disk that works.
  PinSet expected_pins_;
};

TEST_P(UnwritableStoreTest, ServesEverythingAndContinuesOnceTheDiskWorks) {
  ASSERT_THAT(expected_.checkpoints, testing::Not(testing::IsEmpty()));
  CommitRecord next = expected_.recent_commits.back();
  next.parent_digest = ComputeCommitDigest(next);
  ++next.step;
  for (const int error_number : {EROFS, ENOSPC}) {
    int change_count = 0;
    // Each of the first changes, and then a growing stride.
    for (; !HasFailure(); change_count += 1 + change_count / 16) {
      SCOPED_TRACE(fmt::format("{} changes, error {}", change_count, error_number));
      const StoreContents contents = OpenOnFailingDisk(change_count, error_number);
      if (contents.write_error.empty()) break;
      ExpectServedContents(contents);
      EXPECT_THROW(store_->AppendCommits({next}), FileError);
      ExpectServedContents(contents);

      file_system_.SetFaultHook(nullptr);
      store_->AppendCommits({next});
      file_system_.LosePower();
      EXPECT_FALSE(HasLegacyFiles(file_system_, kDirectory));
      EXPECT_EQ(ReadRunHistory(kDirectory, file_system_).size(), history_.size());
      const StoreContents later = Reopen();
      EXPECT_EQ(later.recent_commits.size(), expected_.recent_commits.size() + 1);
      EXPECT_TRUE(later.checkpoints == expected_.checkpoints);
    }
    EXPECT_GT(change_count, 10);
  }
}

TEST_P(UnwritableStoreTest, DeletesNothingBeforeItHasRecordedTheRun) {
  OpenOnFailingDisk(0, ENOSPC);
  const StateInfo& info = expected_.checkpoints.front().entry.info;
  EXPECT_THROW(store_->DeleteCheckpoint(info), FileError);
  EXPECT_TRUE(store_->HasCheckpointFile(info));
}

INSTANTIATE_TEST_SUITE_P(Releases, UnwritableStoreTest,
                         testing::Combine(testing::Values("forks/train-0.2.0/output/state",
                                                          "layouts/workers-0.3.1/launch/workers/a"),
                                          testing::Values(Change::kUpgrade, Change::kUpgradeAndFork,
                                                          Change::kFork)));

}  // namespace
}  // namespace farpipe
