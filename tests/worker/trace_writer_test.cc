#include "worker/trace_writer.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "base/text_file.h"
#include "support/temporary_directory.h"

namespace farpipe {
namespace {

TEST(TraceWriterTest, OverlappingJobsGetSeparateTracks) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.path() / "trace.json";
  TraceWriter writer(path, "s0a", Stage(0));
  // In the order of their ends. At most two overlap.
  for (const auto& [start, end] : {std::pair(0, 2), {1, 4}, {5, 6}, {3, 8}}) {
    writer.AddJob(TraceWriter::Track::kCompute, {.name = "forward"},
                  TraceWriter::Clock::time_point(Duration(start)),
                  TraceWriter::Clock::time_point(Duration(end)));
  }
  writer.Flush(TraceWriter::Clock::now() + std::chrono::hours(1));

  std::map<int, std::vector<int>> start_times_by_track;
  for (const auto& event : nlohmann::json::parse(ReadTextFile(path) + "{}]")) {
    if (event.value("name", "") == "forward") {
      start_times_by_track[event.at("tid")].push_back(event.at("ts"));
    }
  }
  using ::testing::_, ::testing::ElementsAre, ::testing::Pair;
  EXPECT_THAT(start_times_by_track,
              ElementsAre(Pair(_, ElementsAre(0, 3)), Pair(_, ElementsAre(1, 5))));
}

}  // namespace
}  // namespace farpipe
