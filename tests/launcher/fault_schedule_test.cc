#include "launcher/fault_schedule.h"

#include <gmock/gmock.h>

#include "base/error.h"

namespace farpipe {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

FaultSchedule ParseSchedule(std::string_view text) {
  Config config;
  config.cluster.workers = {{"a", 0, "east"}, {"b", 0, "east"}, {"c", 0, "west"}};
  return ParseFaultSchedule(text, config);
}

TEST(FaultScheduleTest, ResolvesSitesSparesAndTriggers) {
  const FaultSchedule schedule = ParseSchedule(
      "\xEF\xBB\xBF"
      "spare_workers = [{ name = 'd', stage = 0, site = 'west' }]\r\n"
      "[[faults]]\r\n"
      "action = 'partition'\r\ntargets = ['west']\r\nmode = 'one_way'\r\n"
      "after_step = 2\r\nafter_seconds = 1\r\nuntil_step = 5\r\n"
      "[[faults]]\r\n"
      "action = 'kill'\r\ntargets = ['*']\r\n");
  ASSERT_EQ(schedule.faults.size(), 2);
  const Fault& fault = schedule.faults[0];
  EXPECT_THAT(fault.partition.sources, ElementsAre(2, 3));
  EXPECT_THAT(fault.partition.destinations, ElementsAre(0, 1));
  EXPECT_EQ(fault.partition.mode, Partition::Mode::kOneWay);
  EXPECT_EQ(fault.start.step, 2);
  EXPECT_EQ(fault.start.seconds, 1);
  EXPECT_EQ(fault.end.value().step, 5);
  EXPECT_THAT(schedule.faults[1].targets, ElementsAre(0, 1, 2, 3));
  EXPECT_FALSE(schedule.faults[1].end);
}

TEST(FaultScheduleTest, ErrorsNameTheCause) {
  const std::pair<const char*, const char*> cases[] = {
      {"fault = []", "unknown key fault"},
      {"faults = [", "invalid TOML at line 1"},
      {"[faults]", "write [[faults]]"},
      {"faults = [{ targets = ['a'] }]", "faults[0].action is required"},
      {"faults = [{ action = 'explode' }]", "explode"},
      {"faults = [{ action = 'kill' }]", "faults[0].targets must name"},
      {"faults = [{ action = 'kill', targets = ['x'] }]", "\"x\" is neither"},
      {"faults = [{ action = 'kill', targets = ['a'], speed = 1 }]", "faults[0].speed"},
      {"faults = [{ action = 'kill', targets = ['a'], after_seconds = -1 }]", "after_seconds"},
      {"faults = [{ action = 'kill', targets = ['a'], after_step = 3, until_step = 3 }]",
       "until_step (3) must be greater"},
      {"faults = [{ action = 'set_speed', targets = ['a'] }]", "speed is required"},
      {"faults = [{ action = 'partition', targets = ['*'] }]", "separates nothing"},
      {"faults = [{ action = 'restore_disk', targets = ['a'] }]", "earlier backup_disk of a"},
      {"spare_workers = [{ name = 'a' }]", "used twice"},
      {"spare_workers = [{ name = '../x' }]", "../x"},
      {"spare_workers = [{ name = 'd', stage = 1 }]", "d has stage 1"},
  };
  for (const auto& test_case : cases) {
    EXPECT_THAT([&] { ParseSchedule(test_case.first); },
                ThrowsMessage<Error>(HasSubstr(test_case.second)));
  }
}

}  // namespace
}  // namespace farpipe
