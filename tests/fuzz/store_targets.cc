#include "base/serialize.h"
#include "fuzz/fuzz_target.h"
#include "simulation/fake_file_system.h"
#include "store/event_json.h"
#include "store/run_directory.h"
#include "store/store.h"
#include "support/sample_history.h"

namespace farpipe {
namespace {

// Opens a store whose only file is `path`. Selector 0 makes the rest of `input` the file; selector
// 1 frames it as a record first, and appends `suffix`.
StoreContents OpenStore(ByteSpan input, const std::string& path, StoredRecordKind kind,
                        ByteSpan suffix) {
  Bytes content;
  if (ConsumeSelector(input, 2) == 0) {
    content = CopyBytes(input);
  } else {
    AppendStoredRecord(kind, input, content);
    content.insert(content.end(), suffix.begin(), suffix.end());
  }
  FakeFileSystem file_system;
  file_system.SetFileContent(path, content);
  const StoreReader reader(file_system, "/state");
  const std::optional<CommitRecord> last_record = reader.ReadLastCommit();
  Store store(file_system, "/state", kSampleRunId);
  StoreContents contents = store.Open(10);
  FARPIPE_CHECK(reader.ReadLastCommit() == last_record);
  store.VerifyCheckpoints(contents);
  for (const auto& [entry, state_size_bytes] : contents.checkpoints) {
    FARPIPE_CHECK(ComputeDigest(store.LoadCheckpoint(entry.info).span()) == entry.info.digest);
  }
  // Opening has removed the damage, except in front of the intact commit records that it keeps.
  const Bytes kept_content = file_system.GetImage()[path];
  StoreContents reopened = store.Open(10);
  store.VerifyCheckpoints(reopened);
  FARPIPE_CHECK(reopened.recent_commits == contents.recent_commits);
  FARPIPE_CHECK(file_system.GetImage()[path] == kept_content);
  // The file ends with its last intact record, so no torn tail is left.
  Bytes expected_end;
  if (last_record) AppendStoredRecord(kind, Serialize(*last_record), expected_end);
  const bool is_chain_complete =
      !contents.recent_commits.empty() && contents.recent_commits.back() == last_record;
  FARPIPE_CHECK(!is_chain_complete || AsText(kept_content).ends_with(AsText(expected_end)));
  FARPIPE_CHECK(reopened.damage_reports.empty() || last_record.has_value());
  return contents;
}

FuzzTarget CreateStoreTarget(const std::function<void(Store&)>& write_file, const std::string& path,
                             StoredRecordKind kind, const SharedBytes& suffix) {
  FakeFileSystem file_system;
  Store store(file_system, "/state", kSampleRunId);
  store.Open(0);
  write_file(store);
  const Bytes content = file_system.GetImage().at(path);
  ByteSpan rest = content;
  return {{PrependSelector(0, content), PrependSelector(1, ConsumeStoredRecord(kind, rest, path))},
          [=](ByteSpan input) {
            const StoreContents contents = OpenStore(input, path, kind, suffix.span());
            if (!contents.damage_reports.empty()) throw Error("{}", contents.damage_reports[0]);
          }};
}

}  // namespace

FuzzTarget CreateCheckpointTarget() {
  const Checkpoint sample = CreateSampleCheckpoint(Stage(0), Step(1));
  return CreateStoreTarget(
      [&](Store& store) { store.SaveCheckpoint(sample.entry, sample.state_bytes); },
      GetRunDirectory("/state", 0, kSampleRunId) / kCheckpointDirectoryName /
          GetCheckpointFileName(sample.entry.info),
      StoredRecordKind::kCheckpoint, sample.state_bytes);
}

FuzzTarget CreateCommitLogTarget() {
  return CreateStoreTarget([](Store& store) { store.AppendCommits(CreateSampleCommits(3)); },
                           GetRunDirectory("/state", 0, kSampleRunId) / "commits/000000000001.log",
                           StoredRecordKind::kCommit, {});
}

FuzzTarget CreateEventTarget() {
  const Event event{EventKind::kDecode,
                    Stage(1),
                    Step(2),
                    Microbatch(3),
                    MessageKind::kGradient,
                    Digest{4, 5},
                    Digest{6, 7},
                    {MicrobatchSet::CreateFull(3)},
                    "detail",
                    Digest{8, 9}};
  return {{CopyBytes(AsBytes(FormatEventLine({1, 2, event, true})))},
          [](ByteSpan input) { FormatEventLine(ParseEventLine(AsText(input))); }};
}

}  // namespace farpipe
