#include "protocol/membership/link_queue.h"

#include <gmock/gmock.h>

namespace farpipe {
namespace {

using std::chrono::milliseconds;

constexpr uint32_t kChunkBytes = 1000;

void PushChunk(LinkQueue& queue, const WorkerName& source, int64_t deadline,
               bool background = false, size_t size_bytes = kChunkBytes) {
  queue.Push({{.source = source, .message = Chunk{.background = background, .deadline = deadline}},
              SharedBytes(Bytes(size_bytes))});
}

std::string PopSources(LinkQueue& queue) {
  std::string sources;
  while (queue.FindNext() != nullptr) sources += queue.Pop().packet.source;
  return sources;
}

TEST(LinkQueueTest, TheEarliestDeadlineGoesFirstAndEqualDeadlinesTakeTurns) {
  LinkQueue queue(kChunkBytes);
  for (const char* source : {"a", "a", "b", "b"}) PushChunk(queue, source, 5);
  PushChunk(queue, "c", 4);
  EXPECT_EQ(PopSources(queue), "cabab");
}

TEST(LinkQueueTest, TheChunksOfOneSourceStayInOrder) {
  LinkQueue queue(kChunkBytes);
  PushChunk(queue, "a", 9);
  PushChunk(queue, "a", 1);
  EXPECT_EQ(queue.Pop().GetChunk().deadline, 9);
  EXPECT_EQ(queue.Pop().GetChunk().deadline, 1);
}

TEST(LinkQueueTest, BackgroundChunksGetHalfOfAContendedLink) {
  LinkQueue queue(kChunkBytes);
  for (int index = 0; index < 4; ++index) PushChunk(queue, "d", 9);
  for (int index = 0; index < 4; ++index) PushChunk(queue, "s", 0, true, kChunkBytes / 2);
  EXPECT_EQ(PopSources(queue), "dssdssdd");
}

TEST(LinkQueueTest, ASourceThatIgnoresItsWindowIsLimited) {
  LinkQueue queue(kChunkBytes);
  for (int index = 0; index < 200; ++index) PushChunk(queue, "a", 0, false, kMaxFramePayloadBytes);
  EXPECT_EQ(PopSources(queue).size(), 65);
}

TEST(LinkQueueTest, FillingTheSocketBuffersDoesNotOpenTheWindow) {
  LinkQueue queue(kChunkBytes);
  const uint32_t initial_window_bytes = queue.GetWindowBytes();
  for (int index = 0; index < 5; ++index) {
    PushChunk(queue, "a", 0);
    queue.RecordBlocked(Duration(100 * index));
    queue.Pop();
  }
  EXPECT_EQ(queue.GetWindowBytes(), initial_window_bytes);
}

TEST(LinkQueueTest, ThroughputIsMeasuredOnlyWhileTheLinkIsTheBottleneck) {
  LinkQueue queue(kChunkBytes);
  Time now{};
  const auto send_chunks = [&](int count, Duration interval) {
    for (int index = 0; index < count; ++index) {
      PushChunk(queue, "a", 0);
      queue.RecordBlocked(now);
      now += interval;
      queue.Pop();
    }
    queue.RecordIdle(now);
  };
  send_chunks(1, milliseconds(5000));
  EXPECT_EQ(queue.GetThroughput(now), std::nullopt);
  for (int burst = 0; burst < 10; ++burst) {
    now += milliseconds(1000);
    send_chunks(100, milliseconds(10));
  }
  EXPECT_EQ(queue.GetThroughput(now), std::nullopt);
  for (int burst = 0; burst < 4; ++burst) send_chunks(100, milliseconds(10));
  EXPECT_THAT(queue.GetThroughput(now), testing::Optional(testing::FloatNear(100e3, 1)));
  EXPECT_NEAR(queue.GetWindowBytes(), 5000, 1);
  send_chunks(200, milliseconds(100));
  EXPECT_THAT(queue.GetThroughput(now), testing::Optional(testing::FloatNear(10e3, 3.4e3)));
  EXPECT_EQ(queue.GetThroughput(now + milliseconds(61'000)), std::nullopt);
}

}  // namespace
}  // namespace farpipe
