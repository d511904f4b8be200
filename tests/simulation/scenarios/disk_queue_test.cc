#include <gtest/gtest.h>

#include "protocol/storage/checkpoint_manager.h"
#include "simulation/null_host.h"
#include "support/minimal_run.h"

namespace farpipe {
namespace {

// A commit would wait behind all of them.
TEST(DiskQueueTest, AbandonedReadsDoNotAccumulate) {
  NullHost host;
  Context context{{.name = "donor", .definition = CreateMinimalRun(1, "", {}).definition}, host};
  Overlay overlay(context);
  Disk disk(context);
  const Ledger ledger(context, overlay, disk);
  CheckpointManager checkpoint_manager(context, disk, ledger);
  const StateInfo info{.step = Step(1), .digest = {1, 1}};
  checkpoint_manager.OnStoreOpened({CheckpointHeader{{info}, 8}});
  const auto buffer = std::make_shared<Buffer<uint8_t>>(8);
  for (int count = 0; count < 1000; ++count) {
    checkpoint_manager.ReadBlock(checkpoint_manager.BeginRead(info.digest), 0, buffer,
                                 buffer->span(), [] {});
  }
  checkpoint_manager.StartNextChange();
  EXPECT_LE(host.disk_job_count, 4);
  EXPECT_EQ(buffer.use_count(), 1);
}

}  // namespace
}  // namespace farpipe
