#include <gmock/gmock.h>

#include "store/store.h"
#include "support/sample_history.h"
#include "support/temporary_directory.h"

namespace farpipe {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

TEST(PosixStoreTest, LargeStatesRoundTripAtAnyAlignment) {
  const TemporaryDirectory directory;
  Store store(GetPosixFileSystem(), directory.path() / "a/b", kSampleRunId);
  store.Open(0);
  Checkpoint sample = CreateSampleCheckpoint(Stage(0), Step(1), 2 * kMinDirectWriteBytes);
  const size_t page_offset =
      -reinterpret_cast<uintptr_t>(sample.state_bytes.span().data()) % kPageBytes;
  for (const size_t offset : {page_offset, page_offset + 1, page_offset + kPageBytes - 1}) {
    for (const size_t size_bytes : {size_t{0}, kMinDirectWriteBytes, kMinDirectWriteBytes + 777}) {
      const SharedBytes bytes = sample.state_bytes.GetSlice(offset, size_bytes);
      sample.entry.info.digest = ComputeDigest(bytes.span());
      store.SaveCheckpoint(sample.entry, bytes);
      EXPECT_TRUE(AsText(store.LoadCheckpoint(sample.entry.info).span()) == AsText(bytes.span()));
      store.DeleteCheckpoint(sample.entry.info);
    }
  }
  EXPECT_THAT(store.Open(0).checkpoints, testing::IsEmpty());
}

TEST(PosixStoreTest, ACheckpointLargerThanTheFreeSpaceFailsAtItsFirstBlock) {
  constexpr uint64_t kStateSizeBytes = uint64_t{1} << 60;
  const TemporaryDirectory directory;
  Store store(GetPosixFileSystem(), directory.path(), kSampleRunId);
  store.Open(0);
  const Checkpoint sample = CreateSampleCheckpoint(Stage(0), Step(1), kPageBytes);
  for (const StateOrigin origin : {StateOrigin::kResident, StateOrigin::kReceived}) {
    CheckpointWriter writer({sample.entry, kStateSizeBytes}, origin);
    const auto append_block = [&] {
      store.AppendCheckpointBlock(writer, {&sample.state_bytes, 1});
    };
    EXPECT_THAT(append_block, ThrowsMessage<Error>(HasSubstr(".tmp: No space left on device")));
    EXPECT_TRUE(std::filesystem::is_empty(store.reader().FindRunFile(kCheckpointDirectoryName)));
  }
  store.SaveCheckpoint(sample.entry, sample.state_bytes);
  EXPECT_THAT(store.Open(0).checkpoints, testing::SizeIs(1));
}

TEST(PosixStoreTest, OnlyOneStoreOpensADirectory) {
  const TemporaryDirectory directory;
  Store second(GetPosixFileSystem(), directory.path(), kSampleRunId);
  {
    Store first(GetPosixFileSystem(), directory.path(), kSampleRunId);
    first.Open(0);
    first.AppendCommits(CreateSampleCommits(300));
    EXPECT_THAT([&] { second.Open(0); }, ThrowsMessage<DirectoryInUseError>(HasSubstr("in use")));
  }
  EXPECT_EQ(second.Open(1000).recent_commits, CreateSampleCommits(300));
}

TEST(PosixStoreTest, ErrorsNameThePathAndTheCause) {
  const TemporaryDirectory directory;
  GetPosixFileSystem().OpenFile(directory.path() / "file", OpenMode::kWrite);
  Store store(GetPosixFileSystem(), directory.path() / "file/worker", kSampleRunId);
  EXPECT_THAT([&] { store.Open(0); }, ThrowsMessage<Error>(HasSubstr("file: Not a directory")));
}

}  // namespace
}  // namespace farpipe
