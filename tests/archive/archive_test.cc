#include <gmock/gmock.h>

#include <atomic>
#include <thread>

#include "archive/archive_restore.h"
#include "archive/archive_writer.h"
#include "archive/memory_store.h"
#include "archive/token_bucket.h"
#include "store/store.h"
#include "support/expect_error.h"
#include "support/sample_history.h"
#include "support/temporary_directory.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;
using std::chrono::milliseconds;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr int kStepCount = 8;

RunHistory CreateHistory() { return {{.run_id = kSampleRunId}}; }

RetentionPolicy CreatePolicy() { return {.snapshot_every = 2, .final_step = Step(kStepCount)}; }

std::string FindKey(const MemoryBucket& bucket, int step, const std::string& name) {
  const std::string prefix = StepKeys(CreateHistory(), {0, Step(step)}).prefix() + name;
  const auto object = bucket.objects.lower_bound(prefix);
  return object != bucket.objects.end() && object->first.starts_with(prefix) ? object->first : "";
}

// Throws `failure` at the request point with this index, and at all later ones.
template <typename Failure>
auto CreateFailure(int index, Failure failure) {
  return [remaining_count = index, failure](const std::string& /*key*/) mutable {
    if (remaining_count-- <= 0) throw Failure(failure);
  };
}

class ArchiveTest : public ::testing::Test {
 protected:
  // Gives the directory of `name` the commits up to `last_step`, and the snapshots of `stages`.
  void FillDirectory(const std::string& name, const std::vector<int>& stages, int last_step) {
    Store store(GetPosixFileSystem(), GetDirectory(name), kSampleRunId);
    store.Open(1);
    for (Step step(2); step <= Step(last_step); step = step + 2) {
      for (const int stage : stages) {
        const Checkpoint checkpoint = CreateSampleCheckpoint(Stage(stage), step);
        if (store.HasCheckpointFile(checkpoint.entry.info)) continue;
        store.SaveCheckpoint(checkpoint.entry, checkpoint.state_bytes);
      }
    }
    store.AppendCommits(CreateSampleCommits(last_step));
  }

  fs::path GetDirectory(const std::string& name) const { return root_.path() / name; }
  ArchiveSource GetSource(const std::string& name) const {
    return {GetDirectory(name), GetDirectory(name), CreateHistory(), CreatePolicy()};
  }
  std::shared_ptr<MemoryStore> OpenStore() { return std::make_shared<MemoryStore>(bucket_); }

  std::unique_ptr<ArchiveWriter> CreateWriter(const std::string& name, int keep_count,
                                              std::shared_ptr<MemoryStore> store = nullptr,
                                              milliseconds claim_timeout = std::chrono::hours(1)) {
    return std::make_unique<ArchiveWriter>(ArchiveReader(store ? store : OpenStore(), "memory"),
                                           ArchiveWriterOptions{.source = GetSource(name),
                                                                .owner = name,
                                                                .keep_count = keep_count,
                                                                .claim_timeout = claim_timeout});
  }

  bool RunRound(ArchiveWriter& writer, const std::string& name) {
    return writer.RunRound(ReadLocalContents(GetSource(name)));
  }
  void RunAllRounds(ArchiveWriter& writer, const std::string& name) {
    while (RunRound(writer, name)) continue;
  }

  // Reads every byte of every visible step, and returns those steps.
  std::set<int64_t> VerifySteps() {
    ArchiveReader archive(OpenStore(), "memory");
    archive.Refresh();
    std::set<int64_t> steps;
    for (const auto& [id, step] : archive.steps()) {
      for (const Stage stage : {Stage(0), Stage(1)}) {
        EXPECT_EQ(AsText(archive.LoadState(step, stage).span()),
                  AsText(CreateSampleCheckpoint(stage, id.step).state_bytes.span()));
      }
      archive.ReadCommits(step, [&, &id = id](const std::vector<CommitRecord>& records) {
        EXPECT_EQ(records, CreateSampleCommits(static_cast<int>(id.step.value())));
      });
      steps.insert(id.step.value());
    }
    return steps;
  }

  // After every change, the archive can restore a step that is no older than before.
  void WatchNewestStep() {
    bucket_.on_change = [this, newest_step = int64_t{0}]() mutable {
      const std::set<int64_t> steps = VerifySteps();
      const int64_t step = steps.empty() ? 0 : *steps.rbegin();
      EXPECT_GE(step, std::exchange(newest_step, step));
    };
    bucket_.on_change();
  }

  Step Restore(const std::string& name, std::shared_ptr<MemoryStore> store = nullptr) {
    ArchiveReader archive(store ? store : OpenStore(), "memory");
    return RestoreStateDirectory(archive, {GetDirectory(name),
                                           GetDirectory(name),
                                           CreateHistory(),
                                           CreatePolicy(),
                                           {Stage(0), Stage(1)}});
  }

  void ExpectRestoredStep(const std::string& name, int step) {
    EXPECT_FALSE(NeedsRestore(GetDirectory(name)));
    const StoreReader reader(GetPosixFileSystem(), GetDirectory(name));
    EXPECT_EQ(reader.ReadCommits(Step(1), step), CreateSampleCommits(step));
    for (const Stage stage : {Stage(0), Stage(1)}) {
      EXPECT_NO_THROW(reader.LoadCheckpoint(CreateSampleCheckpoint(stage, Step(step)).entry.info));
    }
  }

  template <typename Failure>
  void FailAtEveryPointOfAnUpload(Failure failure, const std::string& successor) {
    FillDirectory("a", {0, 1}, 2);
    RunAllRounds(*CreateWriter("a", 1), "a");
    const std::map<std::string, Bytes> initial_objects = bucket_.objects;
    FillDirectory("a", {0, 1}, 4);
    FillDirectory("b", {0, 1}, 4);
    int index = 0;
    for (bool has_failed = true; has_failed; ++index) {
      SCOPED_TRACE(index);
      bucket_.objects = initial_objects;
      bucket_.put_counts.clear();
      WatchNewestStep();
      const auto store = OpenStore();
      store->on_request = CreateFailure(index, failure);
      try {
        const auto writer = CreateWriter("a", 1, store);
        RunAllRounds(*writer, "a");
        if (!writer->deletion_error().empty()) throw Failure(failure);  // It ends no round.
        has_failed = false;
      } catch (const Failure&) {
        const auto writer = CreateWriter(successor, 1, nullptr, milliseconds(1));
        while (!writer->is_current()) RunRound(*writer, successor);
        while (bucket_.objects.size() > initial_objects.size()) RunRound(*writer, successor);
      }
      EXPECT_THAT(VerifySteps(), ElementsAre(4));
      EXPECT_EQ(bucket_.objects.size(), initial_objects.size());
      EXPECT_EQ(bucket_.put_counts[FindKey(bucket_, 4, "stage0")], 1);
    }
    EXPECT_GT(index, 50);
  }

  TemporaryDirectory root_;
  MemoryBucket bucket_;
};

TEST_F(ArchiveTest, ARestartCompletesAnUploadThatWasKilledAtAnyPoint) {
  FailAtEveryPointOfAnUpload(ProcessKill(), "a");
}

TEST_F(ArchiveTest, AnotherHolderCompletesAnUploadThatFailedAtAnyPoint) {
  FailAtEveryPointOfAnUpload(StoreUnavailableError("no answer"), "b");
}

TEST_F(ArchiveTest, ARestoreThatIsKilledAtAnyPointIsRepeated) {
  FillDirectory("a", {0, 1}, 6);
  RetentionFiles(GetPosixFileSystem(), GetDirectory("a")).AddPins({{.step = 2}});
  RunAllRounds(*CreateWriter("a", 1), "a");
  int index = 0;
  for (bool is_killed = true; is_killed; ++index) {
    const std::string name = fmt::format("restored{}", index);
    const auto store = OpenStore();
    store->on_request = CreateFailure(index, ProcessKill());
    try {
      Restore(name, store);
      is_killed = false;
    } catch (const ProcessKill&) {
      EXPECT_TRUE(NeedsRestore(GetDirectory(name))) << index;
      EXPECT_EQ(Restore(name), Step(6));
    }
    ExpectRestoredStep(name, 6);
    ExpectRestoredStep(name, 2);
    EXPECT_THAT(RetentionFiles(GetPosixFileSystem(), GetDirectory(name)).ListPins(),
                ElementsAre(Step(2)));
  }
  EXPECT_GT(index, 10);
}

TEST_F(ArchiveTest, ConcurrentWritersUploadEachStateOnceAndKeepACompleteStep) {
  WatchNewestStep();
  const std::vector<std::string> names = {"a0", "b0", "c0", "a1", "b1", "c1"};
  for (int step = 2; step <= kStepCount; step += 2) {
    for (const std::string& name : names) FillDirectory(name, {name[1] - '0'}, step);
    std::vector<std::jthread> threads;
    threads.reserve(names.size());
    for (const std::string& name : names) {
      threads.emplace_back([&] {
        const auto store = OpenStore();
        store->on_request = [](const std::string& /*key*/) { std::this_thread::yield(); };
        const auto writer = CreateWriter(name, 1, store);
        for (; !writer->is_current(); std::this_thread::sleep_for(milliseconds(name[0] - 'a'))) {
          RunRound(*writer, name);
        }
      });
    }
  }
  EXPECT_THAT(VerifySteps(), ElementsAre(kStepCount));
  for (const auto& [key, count] : bucket_.put_counts) {
    EXPECT_TRUE(count == 1 || key.find("/steps/") == std::string::npos) << key;
  }
}

// R615. The listed step is deleted before its manifest is read, so no step seems to be intact.
TEST_F(ArchiveTest, AWriterWithAnOutdatedListingUploadsNoExpiredStep) {
  FillDirectory("stale", {0, 1}, 4);
  FillDirectory("current", {0, 1}, 6);
  RunAllRounds(*CreateWriter("stale", 1), "stale");
  const std::map<std::string, Bytes> initial_objects = bucket_.objects;
  int index = 0;
  for (bool has_paused = true; std::exchange(has_paused, false); ++index) {
    bucket_.objects = initial_objects;
    const auto store = OpenStore();
    store->on_request = [&, remaining_count = index](const std::string& /*key*/) mutable {
      if (remaining_count-- != 0) return;
      has_paused = true;
      RunAllRounds(*CreateWriter("current", 1), "current");
      bucket_.put_counts.clear();
    };
    RunAllRounds(*CreateWriter("stale", 1, store), "stale");
    for (const auto& [key, count] : bucket_.put_counts) {
      EXPECT_THAT(key, testing::Not(testing::HasSubstr("/steps/"))) << index;
    }
  }
  EXPECT_GT(index, 2);
}

// Without claims, any writer may pause at any point while another uploads and deletes.
TEST_F(ArchiveTest, AWriterThatResumesAfterAPauseDamagesNothing) {
  FillDirectory("stale", {0, 1}, 4);
  FillDirectory("current", {0, 1}, kStepCount);
  int index = 0;
  for (bool has_paused = true; has_paused; ++index) {
    SCOPED_TRACE(index);
    bucket_.objects.clear();
    WatchNewestStep();
    const auto run_current_writer = [&] {
      RunAllRounds(*CreateWriter("current", 1, nullptr, milliseconds(0)), "current");
    };
    has_paused = false;
    const auto store = OpenStore();
    store->on_request = [&, remaining_count = index](const std::string& /*key*/) mutable {
      if (remaining_count-- != 0) return;
      has_paused = true;
      run_current_writer();
    };
    const auto writer = CreateWriter("stale", 1, store, milliseconds(0));
    try {
      RunAllRounds(*writer, "stale");
    } catch (const Error&) {
      RunAllRounds(*writer, "stale");  // What it was reading has been deleted.
    }
    run_current_writer();
    EXPECT_THAT(VerifySteps(), ElementsAre(kStepCount));
    EXPECT_EQ(FindKey(bucket_, 4, ""), "");
  }
}

TEST_F(ArchiveTest, ASlowStageJoinsTheStepThatAnotherHasBegun) {
  FillDirectory("a", {0}, 2);
  RunAllRounds(*CreateWriter("a", 8), "a");
  EXPECT_THAT(VerifySteps(), IsEmpty());
  FillDirectory("b", {1}, kStepCount);
  const auto writer = CreateWriter("b", 8);
  EXPECT_TRUE(RunRound(*writer, "b"));
  EXPECT_TRUE(RunRound(*writer, "b"));
  EXPECT_THAT(VerifySteps(), ElementsAre(2));
}

TEST_F(ArchiveTest, DamageToAnyObjectLosesAtMostOneStepAndIsRepaired) {
  FillDirectory("a", {0, 1}, 4);
  RunAllRounds(*CreateWriter("a", 2), "a");
  const std::map<std::string, Bytes> intact_objects = bucket_.objects;
  int index = 0;
  for (const auto& [key, content] : intact_objects) {
    for (const bool truncates : {false, true}) {
      SCOPED_TRACE(key);
      bucket_.objects = intact_objects;
      if (truncates) {
        bucket_.objects[key].pop_back();
      } else {
        bucket_.objects[key][content.size() / 2] ^= 1;
      }
      const bool is_needed =
          key == FindKey(bucket_, 4, "stage0") || key == FindKey(bucket_, 4, "stage1") ||
          key == FindKey(bucket_, 4, "commits") || key == FindKey(bucket_, 4, "manifest");
      const std::string name = fmt::format("restored{}", index++);
      EXPECT_EQ(Restore(name), Step(is_needed ? 2 : 4));
      ExpectRestoredStep(name, is_needed ? 2 : 4);
      if (!is_needed && key.find("/runs/") == std::string::npos) continue;
      const auto writer = CreateWriter("a", 2);
      while (!writer->is_current()) {
        try {
          RunRound(*writer, "a");
        } catch (const DamageError&) {
          // A truncated state contradicts its receipt, which the round has deleted.
        }
      }
      EXPECT_EQ(bucket_.objects, intact_objects);
    }
  }
}

TEST_F(ArchiveTest, AnObjectThatTheStoreHasDamagedMakesNoStepVisible) {
  FillDirectory("a", {0, 1}, 2);
  bucket_.on_change = [&] {
    if (const std::string key = FindKey(bucket_, 2, "stage1"); !key.empty()) {
      bucket_.objects[key].assign(bucket_.objects[key].size(), 0);
    }
  };
  const auto writer = CreateWriter("a", 1);
  EXPECT_ERROR(DamageError, RunAllRounds(*writer, "a"), "is damaged");
  EXPECT_THAT(VerifySteps(), IsEmpty());
  bucket_.on_change = [] {};
  RunAllRounds(*writer, "a");
  EXPECT_THAT(VerifySteps(), ElementsAre(2));
}

TEST_F(ArchiveTest, AWriterWhoseUploadsKeepFailingStopsChangingTheArchive) {
  FillDirectory("a", {0, 1}, 2);
  const auto store = OpenStore();
  store->on_request = [](const std::string& key) {
    if (key.find("/stage") != std::string::npos) throw Error("the quota is exceeded");
  };
  const auto writer = CreateWriter("a", 1, store);
  for (int count = 0; count < 3; ++count) EXPECT_ERROR(Error, RunRound(*writer, "a"), "quota");
  EXPECT_FALSE(RunRound(*writer, "a"));
  bucket_.on_change = [] { ADD_FAILURE() << "other workers would take a change for progress"; };
  EXPECT_FALSE(RunRound(*writer, "a"));
  EXPECT_EQ(writer->task_error(), "the quota is exceeded");
}

TEST_F(ArchiveTest, ADamagedCheckpointIsLeftToAnotherHolder) {
  FillDirectory("a", {0, 1}, 2);
  FillDirectory("b", {0}, 2);
  const fs::path path = GetSource("a").CreateReader(0).ListCheckpointPaths().front();
  GetPosixFileSystem()
      .OpenFile(path, OpenMode::kWrite)
      ->Write(fs::file_size(path) - 2, AsBytes("!!"));
  const auto writer = CreateWriter("a", 1);
  EXPECT_ERROR(Error, RunAllRounds(*writer, "a"), path.string() + " is damaged");
  RunAllRounds(*writer, "a");
  EXPECT_EQ(FindKey(bucket_, 2, "stage0"), "");
  RunAllRounds(*CreateWriter("b", 1), "b");
  EXPECT_THAT(VerifySteps(), ElementsAre(2));
}

TEST_F(ArchiveTest, AWriterChangesNothingAfterAnotherRunsRecord) {
  FillDirectory("a", {0, 1}, 2);
  const auto writer = CreateWriter("a", 1);
  RunAllRounds(*writer, "a");
  FillDirectory("a", {0, 1}, 4);
  const std::map<std::string, Bytes> own_objects = bucket_.objects;
  for (const int run_index : {0, 1}) {
    bucket_.objects = own_objects;
    PutNamedObject(*OpenStore(),
                   GetArchiveKey(fmt::format("runs/{}-{}-", run_index, Digest{7, 7}.ToHex())), {});
    const std::map<std::string, Bytes> objects = bucket_.objects;
    EXPECT_THROW(RunRound(*writer, "a"), IncompatibilityError);
    EXPECT_EQ(bucket_.objects, objects);
    EXPECT_THROW(Restore("restored"), Error);
    EXPECT_FALSE(fs::exists(GetDirectory("restored")));
  }
}

TEST(ArchiveRetentionTest, AbandonedStepsExpireOnceTheForkHasAnArchivedSnapshot) {
  const RunHistory history = {
      {.run_id = {1, 1}},
      {.run_id = {2, 2}, .fork_step = Step(3), .listed_steps = {{0, Step(4)}, {0, Step(6)}}}};
  RetentionPolicy policy = CreatePolicy();
  policy.origin_steps = {Step(3)};
  const PinSet pins = {{.step = 4}};
  // The fork has not listed step 8, which therefore stays.
  std::set<StepId> steps = {{0, Step(2)}, {0, Step(4)}, {0, Step(6)}, {0, Step(8)}};
  const auto list_expired_steps = [&] {
    const ArchiveRetention retention(history, policy, 1, pins, steps);
    std::vector<int64_t> expired_steps;
    for (const StepId id : steps) {
      if (retention.HasExpired(id)) expired_steps.push_back(id.step.value());
    }
    return expired_steps;
  };
  EXPECT_THAT(list_expired_steps(), IsEmpty());
  steps.insert({0, Step(3)});
  EXPECT_THAT(list_expired_steps(), IsEmpty());  // R611: an origin displaces no snapshot.
  steps.insert({1, Step(4)});
  EXPECT_THAT(list_expired_steps(), ElementsAre(2, 6));
}

TEST(TokenBucketTest, KeepsTheRateAfterTheBurst) {
  TokenBucket bucket(/*burst=*/10);
  double time_seconds = 100;
  for (int index = 0; index < 110; ++index) time_seconds += bucket.ComputeDelay(1, 2, time_seconds);
  EXPECT_DOUBLE_EQ(time_seconds, 150);
  EXPECT_EQ(bucket.ComputeDelay(1000, 0, time_seconds), 0);
}

}  // namespace
}  // namespace farpipe
