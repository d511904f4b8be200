#include "store/event_log.h"

#include <gmock/gmock.h>

#include <future>

#include "simulation/fake_file_system.h"
#include "store/stored_record.h"

namespace farpipe {
namespace {

using testing::ElementsAre;

class EventLogTest : public testing::Test {
 protected:
  EventLogTest() { file_system_.CreateDirectory("/worker"); }

  void WriteCommits(int first_step, int last_step, uint64_t max_size_bytes = 1 << 20) {
    EventLogWriter writer(file_system_, "/worker", max_size_bytes);
    for (int step = first_step; step <= last_step; ++step) {
      writer.RecordEvent({.kind = EventKind::kCommit, .step = Step(step)});
    }
  }

  void AppendText(std::string_view text) {
    const auto file = file_system_.OpenFile("/worker/events.jsonl", OpenMode::kWrite);
    file->Write(file->GetSize(), AsBytes(text));
  }

  std::vector<int64_t> ReadSteps(size_t expected_malformed_count = 0) {
    std::vector<int64_t> steps;
    const auto add_step = [&](const LoggedEvent& line) {
      steps.push_back(line.event.step.value());
    };
    EXPECT_EQ(ReadEventLog(file_system_, "/worker", add_step), expected_malformed_count);
    return steps;
  }

  FakeFileSystem file_system_;
};

TEST(EventJsonTest, EveryFieldRoundTrips) {
  const LoggedEvent logged{7,
                           1.5,
                           {EventKind::kDecode,
                            Stage(2),
                            Step(9),
                            Microbatch(3),
                            MessageKind::kGradient,
                            Digest{1, 2},
                            Digest{3, 4},
                            {MicrobatchSet::CreateFull(2), MicrobatchSet()},
                            "a\"\n\xc3\xa9",
                            Digest{5, 6}}};
  const std::string line = FormatEventLine(logged);
  EXPECT_EQ(line,
            R"({"version":1,"sequence":7,"time":1.5,"event":"decode","stage":2,"step":9,)"
            R"("microbatch":3,"message":"gradient","digest":"00000000000000010000000000000002",)"
            R"("codec":"00000000000000030000000000000004",)"
            R"("epoch":"00000000000000050000000000000006","parts":[[0,1],[]],"detail":"a\"\né"})");
  EXPECT_EQ(FormatEventLine(ParseEventLine(line)), line);
}

TEST(EventJsonTest, RefusesMalformedAndNewerLines) {
  EXPECT_THROW(ParseEventLine(R"({"version":1})"), DamageError);
  EXPECT_THROW(ParseEventLine(std::string(100'000, '[') + std::string(100'000, ']')), DamageError);
  EXPECT_THROW(ParseEventLine(R"({"version":1e77})"), DamageError);
  EXPECT_THROW(ParseEventLine(R"({"version":2})"), IncompatibilityError);
}

TEST_F(EventLogTest, RotationKeepsTheNewestEventsWithinTheLimit) {
  WriteCommits(1, 1000, 8000);
  EXPECT_LE(file_system_.GetUsedBytes(), 8000);
  EXPECT_GT(file_system_.GetUsedBytes(), 5600);
  const std::vector<int64_t> steps = ReadSteps();
  for (size_t index = 0; index < steps.size(); ++index) {
    EXPECT_EQ(steps[index], 1001 - steps.size() + index);
  }
}

TEST_F(EventLogTest, ARestartRemovesATornLine) {
  WriteCommits(1, 2);
  AppendText(R"({"version":1,"seq)");
  EXPECT_THAT(ReadSteps(), ElementsAre(1, 2));
  WriteCommits(3, 3);
  EXPECT_THAT(ReadSteps(), ElementsAre(1, 2, 3));
}

TEST_F(EventLogTest, ReaderCountsAndSkipsMalformedLines) {
  WriteCommits(1, 1);
  AppendText("not JSON\n" + std::string(3 << 19, '\0') + "\n");
  WriteCommits(2, 2);
  EXPECT_THAT(ReadSteps(3), ElementsAre(1, 2));
}

TEST_F(EventLogTest, RecordingDoesNotWaitForAHungDisk) {
  std::promise<void> disk_recovered;
  const std::shared_future<void> future = disk_recovered.get_future();
  file_system_.SetFaultHook([&](FileOperation, const std::filesystem::path&) { future.wait(); });
  {
    EventLogWriter writer(file_system_, "/worker", 1 << 20);
    for (int step = 1; step <= 3; ++step) writer.RecordEvent({.step = Step(step)});
    disk_recovered.set_value();
  }
  EXPECT_THAT(ReadSteps(), ElementsAre(1, 2, 3));
}

TEST_F(EventLogTest, AFullDiskOnlyLosesEvents) {
  file_system_.SetCapacity(10);
  WriteCommits(1, 2);
  file_system_.SetCapacity(1 << 20);
  WriteCommits(3, 3);
  EXPECT_THAT(ReadSteps(), ElementsAre(3));
}

}  // namespace
}  // namespace farpipe
