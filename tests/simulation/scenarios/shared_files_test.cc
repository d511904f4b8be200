// A run's inputs and its abandoned pins travel as checkpoints do, and count at the end of the run.

#include "protocol/storage/shared_files.h"

#include <gmock/gmock.h>

#include "base/serialize.h"
#include "simulation/fenmark_scenario.h"
#include "store/stored_record.h"

namespace farpipe::simulation {
namespace {

// The contract of SharedFiles, in memory.
class FakeSharedFiles final : public SharedFiles {
 public:
  SharedFileKey AddFile(SharedFileKey key, std::string content) {
    key.digest = ComputeDigest(AsBytes(content));
    key.size_bytes = content.size();
    contents[key] = std::move(content);
    return key;
  }

  SharedFileKey AddTokenizer(int rank, std::string content) {
    const SharedFileKey key = AddFile({}, std::move(content));
    references_.insert({.rank = rank, .digest = key.digest});
    return key;
  }

  // Each fork has its own reference to the tokenizer.
  void AddForks(const SharedFileKey& tokenizer, uint64_t fork_count) {
    for (uint64_t index = 1; index <= fork_count; ++index) {
      references_.insert({.owner = ComputeDigest(Serialize(index)), .digest = tokenizer.digest});
    }
  }

  bool HasIntactFile(const SharedFileKey& key) const {
    return contents.contains(key) && ComputeDigest(AsBytes(contents.at(key))) == key.digest;
  }

  void RecordInputs(const std::set<InputReference>& peer_inputs,
                    const Dataset* /*dataset*/) override {
    references_.insert(peer_inputs.begin(), peer_inputs.end());
  }

  SharedFileList ListFiles(const PinSet& /*pins*/) override {
    ++listing_count;
    SharedFileList list;
    for (const auto& [key, content] : contents) {
      if (key.kind == SharedFileKind::kInput && !HasIntactFile(key)) continue;
      list.keys.insert(key);
      for (const InputReference& reference : references_) {
        if (reference.digest == key.digest) list.inputs.insert(reference);
      }
    }
    list.inputs = SelectEffectiveReferences(list.inputs);
    return list;
  }

  void ReadBlock(const SharedFileKey& key, uint64_t offset, std::span<uint8_t> output) override {
    if (offset + output.size() == key.size_bytes && !HasIntactFile(key)) contents.erase(key);
    if (!contents.contains(key)) throw DamageError("the file is damaged");
    std::ranges::copy(AsBytes(contents.at(key)).subspan(offset, output.size()), output.begin());
    if (has_wrong_reads) output[0] ^= 1;
  }

  void WriteBlock(Store& /*store*/, const SharedFileKey& key, uint64_t offset,
                  std::span<const SharedBytes> parts) override {
    EXPECT_TRUE(offset == 0 || offset == received_.size());
    received_.resize(offset);
    for (const SharedBytes& part : parts) received_ += AsText(part.span());
    if (received_.size() < key.size_bytes) return;
    if (ComputeDigest(AsBytes(received_)) != key.digest) throw DamageError("wrong digest");
    contents[key] = received_;
  }

  void DiscardPartialFile(Store& /*store*/) override { received_.clear(); }

  std::map<SharedFileKey, std::string> contents;
  bool has_wrong_reads = false;
  int listing_count = 0;

 private:
  std::set<InputReference> references_;
  std::string received_;
};

std::string CreateContent(size_t size_bytes, char seed) {
  std::string content(size_bytes, seed);
  for (size_t index = 0; index < size_bytes; index += 997)
    content[index] = static_cast<char>(index);
  return content;
}

// Worker "b1" is in site b and hosts stage 1.
class SharedFilesTest : public testing::TestWithParam<uint64_t> {
 protected:
  Cluster& CreateCluster(int step_count, const std::vector<WorkerName>& names) {
    oracle_ = ComputeFenmarkOracle(step_count, 2, 2);
    Scenario scenario = CreateFenmarkScenario(*oracle_);
    scenario.config.cluster = {{}, {{{"a", "b"}, 200, 40}}};
    for (const WorkerName& name : names) {
      scenario.config.cluster.workers.push_back({name, name[1] - '0', name.substr(0, 1)});
    }
    scenario.config.runtime.rebalance_delay_ms = 0;
    scenario.join_address_count = SIZE_MAX;
    scenario.disk_block_bytes = 1 << 16;
    cluster_.emplace(std::move(scenario), *oracle_, GetParam());
    for (const WorkerName& name : names) {
      cluster_->GetMachine(name).shared_files = files_[name] = std::make_shared<FakeSharedFiles>();
    }
    return *cluster_;
  }

  bool RunUntilExit() {
    return cluster_->RunUntil(
        [&] {
          return std::ranges::none_of(cluster_->ListMachines(),
                                      [](Machine* machine) { return !!machine->process; });
        },
        3600s);
  }

  std::optional<Oracle> oracle_;
  std::map<WorkerName, std::shared_ptr<FakeSharedFiles>> files_;
  std::optional<Cluster> cluster_;
};

TEST_P(SharedFilesTest, RunEndsOnlyOnceEachSiteHasTheNamedTokenizer) {
  Cluster& cluster = CreateCluster(2, {"a0", "b1"});
  const SharedFileKey key = files_["a0"]->AddTokenizer(2, CreateContent(300'000, 'n'));
  files_["b1"]->AddTokenizer(1, "the settings before the fork");
  files_["a0"]->has_wrong_reads = true;
  cluster.StartAllWorkers();
  cluster.RunUntilCommit(Step(2));
  cluster.RunFor(120s);
  ASSERT_TRUE(cluster.GetMachine("b1").process);
  EXPECT_FALSE(files_["b1"]->contents.contains(key));
  files_["a0"]->has_wrong_reads = false;
  ASSERT_TRUE(RunUntilExit());
  EXPECT_TRUE(files_["b1"]->HasIntactFile(key));
}

TEST_P(SharedFilesTest, TransferLeavesASourceThatFailsOrSendsWrongBytes) {
  Cluster& cluster = CreateCluster(30, {"a0", "a0x", "a1", "b1"});
  SharedFileKey key;
  for (const char* name : {"a0", "a0x", "a1"}) {
    key = files_[name]->AddTokenizer(1, CreateContent(300'000, 't'));
  }
  files_["a1"]->has_wrong_reads = true;
  cluster.StartAllWorkers();
  cluster.RunFor(cluster.world().DrawDuration(100ms, 1s));
  cluster.KillWorker(cluster.GetMachine("a0x"));
  EXPECT_TRUE(cluster.RunUntil([&] { return files_["b1"]->HasIntactFile(key); }, 120s));
}

TEST_P(SharedFilesTest, DamagedMirrorOfAnAbandonedPinIsReplaced) {
  Cluster& cluster = CreateCluster(3, {"a0", "b1"});
  const SharedFileKey log = files_["a0"]->AddFile({SharedFileKind::kPinnedLog, 0, 9}, "commits");
  std::vector<SharedFileKey> states;
  for (const int stage : {0, 1}) {
    states.push_back(files_["a0"]->AddFile({SharedFileKind::kPinnedState, 0, 9, stage},
                                           CreateContent(200'000, static_cast<char>(stage))));
  }
  files_["b1"]->contents[states[1]] = CreateContent(200'000, 'x');
  cluster.StartAllWorkers();
  ASSERT_TRUE(RunUntilExit());
  for (const SharedFileKey& key : {log, states[0], states[1]}) {
    EXPECT_TRUE(files_["b1"]->HasIntactFile(key));
  }
}

// The simulated network refuses a frame above the limit, which this list exceeds by itself.
TEST_P(SharedFilesTest, AListOfAnyLengthReachesAllWorkersDespiteLostSessions) {
  constexpr uint64_t kForkCount = 30'000;
  Cluster& cluster = CreateCluster(3, {"a0", "a1", "b1"});
  const SharedFileKey key = files_["a0"]->AddTokenizer(0, "the tokenizer");
  files_["a0"]->AddForks(key, kForkCount);
  ASSERT_GT(Serialize(files_["a0"]->ListFiles({})).size(), kMaxFrameHeaderBytes);
  cluster.StartAllWorkers();
  for (const char* name : {"a0", "b1"}) {
    cluster.RunFor(cluster.world().DrawDuration(100ms, 1s));
    cluster.ResetSession(cluster.GetMachine(name));
  }
  ASSERT_TRUE(RunUntilExit());
  EXPECT_EQ(cluster.checker().GetCommitStep(), Step(3));
  EXPECT_EQ(files_["b1"]->ListFiles({}).inputs.size(), kForkCount + 1);
}

// Each listing visits every pin, and each changed list is fetched and scanned by every worker.
TEST_P(SharedFilesTest, HundredsOfAbandonedPinsAreMirroredWithFewListings) {
  constexpr int kPinCount = 400;
  Cluster& cluster = CreateCluster(3, {"a0", "a1", "b1"});
  for (int step = 1; step <= kPinCount; ++step) {
    for (const char* name : {"a0", "b1"}) {
      files_[name]->AddFile({SharedFileKind::kPinnedLog, 0, step}, fmt::format("log {}", step));
    }
    files_["a0"]->AddFile({SharedFileKind::kPinnedState, 0, step}, fmt::format("state {}", step));
  }
  cluster.StartAllWorkers();
  cluster.RunFor(cluster.world().DrawDuration(2s, 10s));
  cluster.ResetSession(cluster.GetMachine("b1"));
  ASSERT_TRUE(RunUntilExit());
  EXPECT_EQ(files_["b1"]->contents, files_["a0"]->contents);
  EXPECT_LT(files_["b1"]->listing_count, kPinCount / 8);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SharedFilesTest, testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace farpipe::simulation
