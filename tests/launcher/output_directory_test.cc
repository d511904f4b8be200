#include "launcher/output_directory.h"

#include <gtest/gtest.h>

#include "store/run_directory.h"
#include "support/temporary_directory.h"
#include "support/tiny_run.h"

namespace farpipe {
namespace {

// A worker whose disk has failed reports the commits of a fork that its directory lacks.
TEST(OutputDirectoryTest, FollowsOnlyAForkThatTheWorkerHasRecorded) {
  const TemporaryDirectory directory;
  const RunInputs inputs = CreateTinyRun();
  OutputDirectory output(directory.path(), {.definition = *inputs.definition}, inputs);
  const std::filesystem::path worker_directory = output.GetWorkerDirectory("worker");
  std::filesystem::create_directories(worker_directory);
  EXPECT_FALSE(output.FollowFork(worker_directory));

  const RunRecord original{inputs.run_id, ListDefinition(*inputs.definition),
                           inputs.dataset->digest()};
  RecordRunHistory(GetPosixFileSystem(), worker_directory, {original});
  EXPECT_FALSE(output.FollowFork(worker_directory));
  EXPECT_TRUE(output.config().history.empty());

  RunRecord fork = original;
  fork.run_id = inputs.run_id + Digest{0, 1};
  fork.fork_step = Step(1);
  RecordRunHistory(GetPosixFileSystem(), worker_directory, {original, fork});
  EXPECT_TRUE(output.FollowFork(worker_directory));
  EXPECT_EQ(output.config().GetRunIndex(), 1);
}

}  // namespace
}  // namespace farpipe
