// Migrates directories that earlier releases wrote, with a fault at each operation.

#include <gmock/gmock.h>

#include "base/text_file.h"
#include "simulation/fake_file_system.h"
#include "store/legacy_layout.h"
#include "store/retention_files.h"
#include "store/run_directory.h"
#include "store/state_directories.h"
#include "store/stored_record.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

constexpr const char* kDirectory = "/directory";

// What a reader finds in one run.
struct RunContents {
  Digest run_id;
  std::vector<CommitRecord> commits;
  std::set<Digest> checkpoint_digests;  // Of the files' contents.
  bool operator==(const RunContents&) const = default;
};

class MigrationTest : public testing::TestWithParam<const char*> {
 protected:
  MigrationTest() {
    const fs::path root = fs::path(FARPIPE_RELEASE_DIRECTORY) / GetParam();
    for (const fs::directory_entry& entry : fs::recursive_directory_iterator(root)) {
      const fs::path name = entry.path().lexically_relative(root);
      if (!entry.is_regular_file() || *name.begin() == "state") continue;
      const std::string content = ReadTextFile(entry.path());
      image_[kDirectory / name] = Bytes(content.begin(), content.end());
    }
    file_system_.RestoreImage(image_);
    history_ = ReadRunHistory(kDirectory, file_system_);
    if (history_.empty()) history_ = {{.run_id = GetReader().ReadMetadata().value().run_id}};
    expected_runs_ = ReadRuns();
    expected_pins_ = RetentionFiles(GetReader()).ReadPins();
  }

  StoreReader GetReader() { return StoreReader(file_system_, kDirectory).SelectRun(); }

  std::vector<RunContents> ReadRuns() {
    const StoreReader reader = GetReader();
    const FakeFileSystem::Image image = file_system_.GetImage();
    std::vector<RunContents> runs;
    for (int index = 0; index <= reader.GetRunIndex(); ++index) {
      const StoreReader run = reader.SelectRun(index);
      runs.push_back({history_.at(index).run_id, run.ReadCommits(Step(1))});
      for (const fs::path& path : run.ListCheckpointPaths()) {
        runs.back().checkpoint_digests.insert(ComputeDigest(image.at(path)));
      }
    }
    return runs;
  }

  void ExpectSameContents() {
    EXPECT_TRUE(ReadRuns() == expected_runs_);
    EXPECT_EQ(RetentionFiles(GetReader()).ReadPins(), expected_pins_);
  }

  // A release up to 0.3.1 may use a state directory until its metadata has a newer version.
  void ExpectIntactUnlessRefused() {
    const FakeFileSystem::Image image = file_system_.GetImage();
    const auto metadata = image.find(GetReader().GetMetadataPath());
    if (metadata == image.end() || metadata->second.at(4) == kStoreFormatVersion) return;
    for (const auto& [path, content] : image_) {
      EXPECT_TRUE(image.contains(path) && image.at(path) == content) << path;
    }
  }

  void Migrate() { RecordRunHistory(file_system_, kDirectory, history_); }

  // Returns false if the migration has fewer operations that change the disk.
  bool MigrateWithFault(int operation_index, bool is_crash) {
    file_system_.RestoreImage(image_);
    int count = 0;
    file_system_.SetFaultHook([&](FileOperation operation, const fs::path& path) {
      if (operation == FileOperation::kInspect || operation == FileOperation::kRead) return;
      if (count++ != operation_index) return;
      if (is_crash) throw SimulatedCrash();
      throw FileError("change", path, ENOSPC);
    });
    try {
      Migrate();
    } catch (const SimulatedCrash&) {
      file_system_.LosePower();
    } catch (const FileError&) {
      // The next call completes the migration.
    }
    file_system_.SetFaultHook(nullptr);
    return count > operation_index;
  }

  // Without the temporary files of an interrupted write.
  FakeFileSystem::Image GetFinishedFiles() const {
    FakeFileSystem::Image image = file_system_.GetImage();
    std::erase_if(image, [](const auto& file) { return file.first.ends_with(".tmp"); });
    return image;
  }

  FakeFileSystem file_system_;
  FakeFileSystem::Image image_;
  RunHistory history_;
  std::vector<RunContents> expected_runs_;
  PinSet expected_pins_;
};

TEST_P(MigrationTest, KeepsEveryCheckpointAndPinsThoseOfTheParents) {
  Migrate();
  file_system_.LosePower();
  ExpectSameContents();
  EXPECT_FALSE(HasLegacyFiles(file_system_, kDirectory));
  for (const char* name : {kLegacyParentsName, kLegacyPinnedName, kLegacySwitchName, "lost"}) {
    EXPECT_FALSE(file_system_.Exists(fs::path(kDirectory) / name)) << name;
  }
  const std::set<StepId> kept_steps =
      ListKeptSteps(RetentionFiles(GetReader()).ReadPins(), history_);
  const std::vector<CheckpointFile> files = GetReader().ListAllCheckpointFiles();
  for (const auto& [path, content] : image_) {
    if (!path.ends_with(kCheckpointExtension)) continue;
    const auto file = std::ranges::find(files, fs::path(path).filename(),
                                        [](const auto& file) { return file.path.filename(); });
    ASSERT_NE(file, files.end()) << path;
    if (path.find("/parents/") == std::string::npos) continue;
    EXPECT_TRUE(kept_steps.contains({file->run_index, file->step})) << path;
  }
}

TEST_P(MigrationTest, AFaultAtAnyOperationChangesNothingForReadersAndIsRepaired) {
  Migrate();
  const FakeFileSystem::Image expected_files = GetFinishedFiles();
  for (const bool is_crash : {true, false}) {
    int index = 0;
    for (; !HasFailure() && MigrateWithFault(index, is_crash); ++index) {
      SCOPED_TRACE(fmt::format("operation {}, is_crash {}", index, is_crash));
      ExpectSameContents();
      ExpectIntactUnlessRefused();
      Migrate();
      file_system_.LosePower();
      const FakeFileSystem::Image files = GetFinishedFiles();
      for (const auto& [path, content] : files) {
        EXPECT_TRUE(expected_files.contains(path) && expected_files.at(path) == content) << path;
      }
      EXPECT_EQ(files.size(), expected_files.size());
    }
    EXPECT_GT(index, 10);
  }
}

TEST_P(MigrationTest, AnOldBackupOverTheMigratedDirectoryMigratesAgain) {
  Migrate();
  const FakeFileSystem::Image expected_files = GetFinishedFiles();
  for (const auto& [path, content] : image_) file_system_.SetFileContent(path, content);
  ExpectSameContents();
  Migrate();
  EXPECT_TRUE(GetFinishedFiles() == expected_files);
}

TEST_P(MigrationTest, ReadersTakeADamagedLastRecordFromTheCopyOfTheLog) {
  Migrate();
  file_system_.LosePower();
  for (auto [path, content] : file_system_.GetImage()) {
    if (!path.ends_with(".log") || !CommitLog::IsLogFileName(fs::path(path).filename())) continue;
    content.at(content.size() - 20) ^= 1;
    file_system_.SetFileContent(path, content);
  }
  ExpectSameContents();
}

TEST_P(MigrationTest, AnotherRunIsRefusedWithTheDiskUnchanged) {
  history_.front().run_id = Digest{1, 2};
  EXPECT_THROW(Migrate(), IncompatibilityError);
  EXPECT_TRUE(file_system_.GetImage() == image_);
}

// The directory had migrated before it learned of the last fork of `history_`.
using MissedForkTest = MigrationTest;

TEST_P(MissedForkTest, PinsTheStoredStepsBeforeItRecordsALegacyForkAndNoneForAnother) {
  Migrate();
  image_ = file_system_.GetImage();
  std::set<StepId> stored_steps;
  for (const CheckpointFile& file : GetReader().ListAllCheckpointFiles()) {
    stored_steps.insert({file.run_index, file.step});
  }
  history_ = ReadRunHistory(kDirectory, file_system_);
  ASSERT_TRUE(history_.back().is_legacy_fork);
  history_.push_back(history_.at(1));
  const auto keeps_stored_steps = [&] {
    return std::ranges::includes(ListKeptSteps(RetentionFiles(GetReader()).ReadPins(), history_),
                                 stored_steps);
  };
  ASSERT_FALSE(keeps_stored_steps());
  for (const bool is_crash : {true, false}) {
    for (int index = 0; MigrateWithFault(index, is_crash); ++index) {
      Migrate();
      file_system_.LosePower();
      ASSERT_TRUE(keeps_stored_steps()) << "operation " << index << ", is_crash " << is_crash;
    }
  }
  file_system_.RestoreImage(image_);
  history_.back().is_legacy_fork = false;
  Migrate();
  EXPECT_EQ(RetentionFiles(GetReader()).ReadPins(), expected_pins_);
}

INSTANTIATE_TEST_SUITE_P(Releases, MissedForkTest,
                         testing::Values("layouts/workers-0.3.1/launch/workers/a"));

INSTANTIATE_TEST_SUITE_P(Releases, MigrationTest,
                         testing::Values("train-adamw-rvq-0.1.0/output/state",
                                         "forks/train-0.2.0/output/state",
                                         "forks/train-0.2.0/output",
                                         "layouts/workers-0.3.1/launch/workers/a",
                                         "layouts/train-archiving-0.3.1/launch/state",
                                         "layouts/train-switching-0.3.1/launch/state"));

}  // namespace
}  // namespace farpipe
