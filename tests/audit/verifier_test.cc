#include "audit/verifier.h"

#include <gmock/gmock.h>

#include "kernels/thread_pool.h"
#include "simulation/fake_file_system.h"
#include "store/event_json.h"
#include "store/run_directory.h"
#include "store/store.h"
#include "support/sample_history.h"

namespace farpipe {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr int kStepCount = 3;

StateInfo GetSampleInfo(int stage, int step) {
  return CreateSampleCheckpoint(Stage(stage), Step(step)).entry.info;
}

// A correct run of two stages with one worker each and two microbatches, for tests to alter.
class VerifierTest : public testing::Test {
 protected:
  VerifierTest() {
    for (int stage = 0; stage < 2; ++stage) {
      AddEvent(stage, {.kind = EventKind::kStart});
      for (int step = 1; step <= kStepCount; ++step) AddStep(stage, step);
      WriteStore(stage, commits_);
    }
    for (const CommitRecord& record : commits_) {
      report_lines_.push_back(fmt::format(R"({{"step":{},"digest":"{}","loss":0.0}})", record.step,
                                          ComputeCommitDigest(record).ToHex()));
    }
  }

  static std::string GetDirectory(int stage) { return fmt::format("/run/workers/s{}", stage); }

  void AddEvent(int stage, Event event) {
    logs_[stage].push_back({logs_[stage].size(), 0, std::move(event)});
  }

  void AddStep(int stage, int step) {
    const auto number = static_cast<uint64_t>(step);
    std::vector<MicrobatchSet> parts(2);
    for (uint64_t index = 0; index < 2; ++index) {
      const Microbatch microbatch(static_cast<int>(index));
      AddEvent(stage,
               {stage == 0 ? EventKind::kEncode : EventKind::kDecode, Stage(0), Step(step),
                microbatch, MessageKind::kActivation, Digest{number, index}, Digest{100, number}});
      parts[index].Insert(microbatch);
    }
    const auto add_state_event = [&](EventKind kind, int state_step) {
      const StateInfo info = GetSampleInfo(stage, state_step);
      AddEvent(stage, {kind, info.stage, info.step, {}, {}, info.digest, {}, parts});
    };
    add_state_event(EventKind::kUpdate, step);
    add_state_event(EventKind::kSave, step);
    AddEvent(stage, {.kind = EventKind::kCommit,
                     .step = Step(step),
                     .digest = ComputeCommitDigest(commits_[step - 1])});
    if (step > 1) add_state_event(EventKind::kDelete, step - 1);
  }

  std::string GetLogPath(int stage) {
    return GetRunDirectory(GetDirectory(stage), 0, kSampleRunId) / "commits/000000000001.log";
  }

  void WriteStore(int stage, const std::vector<CommitRecord>& commits) {
    file_system_.RemoveFile(GetLogPath(stage));
    SegmentCopies(file_system_, std::filesystem::path(GetLogPath(stage)).parent_path())
        .RemoveCopiesAfter(Step(0));
    Store store(file_system_, GetDirectory(stage), kSampleRunId);
    store.Open(0);
    store.AppendCommits(commits);
    const Checkpoint checkpoint = CreateSampleCheckpoint(Stage(stage), Step(kStepCount));
    store.SaveCheckpoint(checkpoint.entry, checkpoint.state_bytes);
  }

  std::vector<LoggedEvent>::iterator FindLine(int stage, EventKind kind, int step) {
    return std::find_if(logs_[stage].begin(), logs_[stage].end(), [&](const LoggedEvent& line) {
      return line.event.kind == kind && line.event.step == Step(step);
    });
  }

  std::string GetCheckpointPath(int stage) {
    return StoreReader(file_system_, GetDirectory(stage)).ListCheckpointPaths().at(0);
  }

  void AlterFile(const std::string& path, const std::function<void(Bytes&)>& alter) {
    Bytes content = file_system_.GetImage().at(path);
    alter(content);
    file_system_.SetFileContent(path, content);
  }

  std::vector<std::string> ListViolations(const std::string& directory = "/run") {
    const auto write_text = [&](const std::string& path, const std::string& text) {
      file_system_.SetFileContent(path, Bytes(text.begin(), text.end()));
    };
    for (const auto& [stage, lines] : logs_) {
      std::string text;
      for (const LoggedEvent& line : lines) text += FormatEventLine(line) + "\n";
      write_text(GetDirectory(stage) + "/events.jsonl", text);
    }
    std::string text;
    for (const std::string& line : report_lines_) text += line + "\n";
    write_text("/run/commits.jsonl", text);
    ThreadPool pool;
    report_ = VerifyRun(file_system_, {directory}, false, pool);
    return report_.findings.violations.messages;
  }

  void ExpectViolation(const std::string& text) {
    EXPECT_THAT(ListViolations(), Contains(HasSubstr(text)));
  }

  FakeFileSystem file_system_;
  std::vector<CommitRecord> commits_ = CreateSampleCommits(kStepCount);
  std::map<int, std::vector<LoggedEvent>> logs_;
  std::vector<std::string> report_lines_;
  VerificationReport report_;
};

TEST_F(VerifierTest, AcceptsACorrectRunAndCountsTheEvidence) {
  EXPECT_THAT(ListViolations(), IsEmpty());
  EXPECT_THAT(report_.findings.notes.messages, IsEmpty());
  EXPECT_EQ(report_.last_step, Step(kStepCount));
  EXPECT_EQ(report_.coverage.saved_state_count, 6);
  EXPECT_EQ(report_.coverage.updated_state_count, 6);
  EXPECT_EQ(report_.coverage.matched_message_count, 6);
}

TEST_F(VerifierTest, ToleratesRotationLostTailsAndDeclaredLoss) {
  logs_[0].erase(logs_[0].begin(), FindLine(0, EventKind::kSave, 2));
  logs_[1].erase(FindLine(1, EventKind::kCommit, 1))->follows_loss = true;
  logs_[1].resize(logs_[1].size() - 4);
  AlterFile(GetLogPath(1), [](Bytes& bytes) { bytes.pop_back(); });
  EXPECT_THAT(ListViolations(), IsEmpty());
  EXPECT_EQ(report_.coverage.unmatched_message_count, 4);
}

TEST_F(VerifierTest, ToleratesAMissingWorker) {
  EXPECT_THAT(ListViolations(GetDirectory(1)), IsEmpty());
  EXPECT_THAT(report_.findings.notes.messages, Contains(HasSubstr("stage 0 of the last commit")));
}

TEST_F(VerifierTest, RefusesADirectoryWithoutState) {
  EXPECT_THROW(ListViolations("/other"), Error);
}

TEST_F(VerifierTest, FindsAForkedCommitLog) {
  commits_.back().loss = 1;
  WriteStore(1, commits_);
  ExpectViolation("differs from another at step 3");
}

TEST_F(VerifierTest, FindsACommitThatMixesSteps) {
  const Checkpoint stale = CreateSampleCheckpoint(Stage(1), Step(2));
  commits_.back().state_digests[1] = stale.entry.info.digest;
  for (int stage = 0; stage < 2; ++stage) WriteStore(stage, commits_);
  Store store(file_system_, GetDirectory(1), kSampleRunId);
  store.Open(0);
  store.SaveCheckpoint(stale.entry, stale.state_bytes);
  ExpectViolation("the commit of step 3 is inconsistent");
}

TEST_F(VerifierTest, FindsLogsThatWentBack) {
  commits_.pop_back();
  for (int stage = 0; stage < 2; ++stage) WriteStore(stage, commits_);
  ExpectViolation("committed step 3, but the commit logs end at step 2");
}

TEST_F(VerifierTest, FindsAnAlteredCommitLog) {
  AlterFile(GetLogPath(0), [](Bytes& bytes) { bytes[20] ^= 1; });
  ExpectViolation("wrong checksum");
}

TEST_F(VerifierTest, FindsAnAlteredCheckpoint) {
  AlterFile(GetCheckpointPath(0), [](Bytes& bytes) { bytes.back() ^= 1; });
  ExpectViolation("is damaged");
}

TEST_F(VerifierTest, FindsAMissingCheckpoint) {
  file_system_.RemoveFile(GetCheckpointPath(1));
  ExpectViolation("no given directory holds stage 1");
}

TEST_F(VerifierTest, FindsAnEarlyDeletion) {
  std::swap(FindLine(0, EventKind::kCommit, 2)->event, FindLine(0, EventKind::kDelete, 1)->event);
  ExpectViolation("deleted the state of stage 0 at step 1");
}

TEST_F(VerifierTest, FindsAResumptionFromAnotherState) {
  AddEvent(0, {.kind = EventKind::kLoad, .step = Step(3), .digest = Digest{9, 9}});
  ExpectViolation("a state of stage 0 at step 3 that is not the committed one");
}

TEST_F(VerifierTest, NamesTheWorkerThatComputedAWrongStateRatherThanAHolderOfItsCopy) {
  Event update = FindLine(1, EventKind::kUpdate, 3)->event;
  update.digest = Digest{9, 9};
  AddEvent(1, update);
  update.kind = EventKind::kSave;
  AddEvent(0, update);
  ExpectViolation("s1 had a state of stage 1 at step 3");
}

TEST_F(VerifierTest, FindsARepeatedCommit) {
  AddEvent(0, FindLine(0, EventKind::kCommit, 3)->event);
  ExpectViolation("committed step 3 after step 3");
}

TEST_F(VerifierTest, FindsADecodeWithAnotherCodec) {
  FindLine(1, EventKind::kDecode, 2)->event.codec_digest = Digest{100, 1};
  ExpectViolation("promise 2");
}

TEST_F(VerifierTest, FindsARepeatedMicrobatch) {
  FindLine(1, EventKind::kUpdate, 2)->event.parts[0].Insert(Microbatch(1));
  ExpectViolation("counted a microbatch twice");
}

TEST_F(VerifierTest, FindsAnOmittedMicrobatch) {
  FindLine(1, EventKind::kUpdate, 2)->event.parts.pop_back();
  ExpectViolation("from 1 microbatches");
}

TEST_F(VerifierTest, FindsADivergentStateUnlessItsWorkerWasExcluded) {
  FindLine(1, EventKind::kStart, 0)->event.detail = "faulty";
  FindLine(1, EventKind::kSave, 2)->event.digest = Digest{9, 9};
  ExpectViolation("divergence");
  AddEvent(0, {.kind = EventKind::kExclude, .detail = "other", .epoch = Digest{1, 1}});
  ExpectViolation("divergence");
  AddEvent(0, {.kind = EventKind::kExclude, .detail = "faulty", .epoch = Digest{2, 2}});
  EXPECT_THAT(ListViolations(), IsEmpty());
}

TEST_F(VerifierTest, DivergentStateOfASoundWorkerIsAViolationThatNamesTheExcludedOne) {
  FindLine(0, EventKind::kStart, 0)->event.detail = "faulty";
  FindLine(1, EventKind::kSave, 2)->event.digest = Digest{9, 9};
  AddEvent(1, {.kind = EventKind::kExclude, .detail = "faulty", .epoch = Digest{1, 1}});
  ExpectViolation("had contributed since step 1, and was excluded later");
}

TEST_F(VerifierTest, AnInvalidationExplainsOnlyTheResultsThatWereComputedAgain) {
  const auto add_gradient = [&](int step, Digest epoch, Digest result) {
    AddEvent(1, {.kind = EventKind::kAdd,
                 .step = Step(step),
                 .microbatch = Microbatch(0),
                 .digest = result,
                 .epoch = epoch});
  };
  const Digest epoch{1, 1};
  add_gradient(2, Digest(), {5, 5});
  add_gradient(2, Digest(), {6, 6});
  AddEvent(1, {.kind = EventKind::kExclude, .detail = "s1", .epoch = epoch});
  add_gradient(3, epoch, {7, 7});
  ExpectViolation("in step 2 of stage 0, yet the step was committed");
  add_gradient(2, epoch, {5, 5});
  EXPECT_THAT(ListViolations(), IsEmpty());
  add_gradient(3, epoch, {8, 8});
  ExpectViolation("in step 3 of stage 0, yet the step was committed");
}

TEST_F(VerifierTest, AnUnusedGradientIsANoteUnlessTheLogsImplicateTheUsedOne) {
  const auto add_gradient = [&](int worker_index, int microbatch_index, Digest result) {
    AddEvent(worker_index,
             {EventKind::kAdd, Stage(1), Step(3), Microbatch(microbatch_index), {}, result});
  };
  FindLine(1, EventKind::kUpdate, 3)->event.parts = {MicrobatchSet::CreateFull(2)};
  for (int index = 0; index < 2; ++index) add_gradient(1, index, {5, 5});
  AddEvent(0, {.kind = EventKind::kStart, .step = Step(3)});
  add_gradient(0, 0, {6, 6});
  EXPECT_THAT(ListViolations(), IsEmpty());
  EXPECT_THAT(report_.findings.notes.messages, Contains(HasSubstr("no commit used the result")));

  const auto original_logs = logs_;
  add_gradient(0, 1, {5, 5});  // Its sum is complete, so the update may have used it.
  ExpectViolation("yet the step was committed");
  logs_ = original_logs;
  AddEvent(0, FindLine(1, EventKind::kUpdate, 3)->event);  // It did not end.
  EXPECT_THAT(ListViolations(), IsEmpty());
  EXPECT_THAT(report_.findings.notes.messages, Contains(HasSubstr("one of them is faulty")));
  logs_ = original_logs;
  AddEvent(1, {.kind = EventKind::kStart, .step = Step(3)});
  add_gradient(1, 0, {6, 6});  // A second worker contradicts the used result.
  ExpectViolation("yet the step was committed");
  logs_ = original_logs;
  AddEvent(0, {.kind = EventKind::kExclude, .detail = "s1", .epoch = Digest{1, 1}});
  ExpectViolation("yet the step was committed");
}

TEST_F(VerifierTest, ADivergentMessageOfAWorkerThatEndedIsAViolationOnlyIfItWasDecoded) {
  Event event = FindLine(0, EventKind::kEncode, 3)->event;
  event.digest = Digest{9, 9};
  AddEvent(1, {.kind = EventKind::kStart, .step = Step(3)});
  AddEvent(1, event);
  EXPECT_THAT(ListViolations(), IsEmpty());
  event.kind = EventKind::kDecode;
  AddEvent(0, event);
  ExpectViolation("disagree on a message");
}

TEST_F(VerifierTest, FindsADivergentStateThatWasOnlyDeleted) {
  FindLine(0, EventKind::kDelete, 1)->event.digest = Digest{9, 9};
  ExpectViolation("divergence");
}

TEST_F(VerifierTest, FindsARemovedLine) {
  logs_[0].erase(FindLine(0, EventKind::kSave, 2));
  ExpectViolation("was altered");
}

TEST_F(VerifierTest, FindsAReportedStepThatNoLogOfAllWorkersHas) {
  report_lines_.emplace_back(R"({"step":4})");
  ExpectViolation("reports step 4, but the given commit logs end at step 3");
}

TEST_F(VerifierTest, FindsAnAlteredReport) {
  report_lines_.erase(report_lines_.begin() + 1);
  ExpectViolation("line 2 of /run/commits.jsonl");
}

}  // namespace
}  // namespace farpipe
