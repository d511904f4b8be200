// A state of over 4 GiB, beyond any 32-bit size or offset, travels from one node's disk to
// another's. It is zero but for a few bytes, so sparse files hold it.

#include <gmock/gmock.h>
#include <sys/resource.h>

#include <deque>

#include "kernels/thread_pool.h"
#include "protocol/node.h"
#include "simulation/fake_file_system.h"
#include "store/store.h"
#include "support/minimal_run.h"

namespace farpipe {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kBlockBytes = uint64_t{1} << 20;
constexpr uint64_t kBlockCount = 4097;

// Holds only the pages that are not zero.
class SparseFile : public File {
 public:
  struct Content {
    uint64_t size_bytes = 0;
    std::map<uint64_t, Bytes> extents;  // By offset. They do not overlap.
  };

  explicit SparseFile(Content& content) : content_(content) {}

  uint64_t GetSize() override { return content_.size_bytes; }

  size_t Read(uint64_t offset, std::span<uint8_t> output) override {
    const uint64_t end = std::min(offset + output.size(), GetSize());
    std::fill(output.begin(), output.end(), 0);
    for (const auto& [start, bytes] : content_.extents) {
      const uint64_t first = std::max(start, offset);
      const uint64_t last = std::min(start + bytes.size(), end);
      if (first < last) std::copy_n(&bytes[first - start], last - first, &output[first - offset]);
    }
    return end - offset;
  }

  void Write(uint64_t offset, ByteSpan bytes) override {
    static const Bytes zeros(kPageBytes);
    FARPIPE_CHECK(offset == GetSize());
    content_.size_bytes += bytes.size();
    for (size_t start = 0; start < bytes.size(); start += kPageBytes) {
      const ByteSpan page = bytes.subspan(start, std::min(kPageBytes, bytes.size() - start));
      if (std::equal(page.begin(), page.end(), zeros.begin())) continue;
      content_.extents[offset + start].assign(page.begin(), page.end());
    }
  }

  void Truncate(uint64_t /*size_bytes*/) override { FARPIPE_CHECK(false); }
  void Sync() override {}

 private:
  Content& content_;
};

// The files of the checkpoint directory are sparse; the base class keeps their names.
class SparseFileSystem : public FakeFileSystem {
 public:
  std::unique_ptr<File> OpenFile(const Path& path, OpenMode mode) override {
    std::unique_ptr<File> file = FakeFileSystem::OpenFile(path, mode);
    if (path.parent_path().filename() != "checkpoints") return file;
    return std::make_unique<SparseFile>(contents_[path]);
  }

  void RenameFile(const Path& source, const Path& target) override {
    FakeFileSystem::RenameFile(source, target);
    contents_[target] = std::exchange(contents_[source], {});
  }

 private:
  std::map<Path, SparseFile::Content> contents_;
};

// One of two nodes that have a session from the start. Frames and jobs take no time.
class DirectHost : public Host {
 public:
  explicit DirectHost(Digest run_id) : store(file_system, "/state", run_id) {}

  void Connect(const std::string& /*address*/) override {}
  void Disconnect(const WorkerName& peer) override { ADD_FAILURE() << "disconnected " << peer; }
  void Send(const WorkerName& /*peer*/, Priority /*priority*/, Frame frame) override {
    outbox.push_back(std::move(frame));
  }
  void SubmitCompute(JobLabel /*label*/, std::function<Completion(ThreadPool&)> job) override {
    ThreadPool pool;
    completions.push_back(job(pool));
  }
  void SubmitDisk(std::function<Completion(Store&)> job) override {
    completions.push_back(job(store));
  }
  void RecordEvent(const Event& event) override { events.push_back(event.kind); }

  SparseFileSystem file_system;
  Store store;
  std::vector<Frame> outbox;
  std::vector<Completion> completions;
  std::vector<EventKind> events;
};

SharedBytes CreateStateBlock(uint64_t index) {
  static const SharedBytes zeros{Bytes(kBlockBytes)};
  if (index % 1024 != 0) return zeros;
  Bytes bytes(kBlockBytes);
  bytes.back() = 1 + index / 1024;
  return SharedBytes(std::move(bytes));
}

// Leaves the huge state as the snapshot of step 1, in a run whose last commit is step 2.
void SaveHugeSnapshot(Store& store, Digest run_id) {
  DigestBuilder digest;
  for (uint64_t index = 0; index < kBlockCount; ++index) {
    digest.Append(CreateStateBlock(index).span());
  }
  const StateInfo info{.run_id = run_id, .step = Step(1), .digest = digest.GetDigest()};
  store.Open(0);
  CheckpointWriter writer({{info}, digest.GetSize()}, StateOrigin::kResident);
  for (uint64_t index = 0; index < kBlockCount; ++index) {
    store.AppendCheckpointBlock(writer, std::array{CreateStateBlock(index)});
  }
  const CommitRecord first{Step(1), run_id, {info.digest, Digest()}};
  store.AppendCommits({first, {Step(2), ComputeCommitDigest(first), {Digest(), Digest()}}});
}

int64_t GetPeakResidentMib() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_maxrss >> 10;
}

TEST(HugeStateTest, ASnapshotOverFourGibibytesIsMirroredInBoundedMemory) {
  const RunInputs inputs = CreateMinimalRun(2, "", {});
  const Digest run_id{1, 2};
  const std::array<WorkerName, 2> names = {"east", "west"};
  std::deque<DirectHost> hosts;
  std::deque<Node> nodes;
  for (const WorkerName& name : names) {
    nodes.emplace_back(NodeOptions{.name = name,
                                   .site = name,
                                   .address = name,
                                   .incarnation = nodes.size() + 1,
                                   .definition = inputs.definition,
                                   .dataset = inputs.dataset,
                                   .run_id = run_id,
                                   .settings = {.snapshot_every = 1}},
                       hosts.emplace_back(run_id));
  }
  SaveHugeSnapshot(hosts[0].store, run_id);
  const int64_t initial_mib = GetPeakResidentMib();

  for (size_t index = 0; index < 2; ++index) nodes[index].OnSessionOpened(names[1 - index]);
  const auto is_mirrored = [&] {
    return std::count(hosts[1].events.begin(), hosts[1].events.end(), EventKind::kSave) > 0;
  };
  for (Time now{}; now < 600s && !is_mirrored(); now += 1ms) {
    for (size_t index = 0; index < 2; ++index) {
      for (const Completion& completion : std::exchange(hosts[index].completions, {})) completion();
      for (const Frame& frame : std::exchange(hosts[1 - index].outbox, {})) {
        nodes[index].OnFrame(names[1 - index], frame);
      }
      nodes[index].ProcessInputs(now);
    }
  }
  EXPECT_LT(GetPeakResidentMib() - initial_mib, 256);

  StoreContents contents = hosts[1].store.Open(0);
  hosts[1].store.VerifyCheckpoints(contents);
  ASSERT_THAT(contents.checkpoints, testing::SizeIs(1));
  EXPECT_EQ(contents.checkpoints[0].state_size_bytes, kBlockCount * kBlockBytes);
}

}  // namespace
}  // namespace farpipe
