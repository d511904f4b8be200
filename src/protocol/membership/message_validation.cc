#include "protocol/membership/message_validation.h"

#include "base/serialize.h"

namespace farpipe {
namespace {

// Codec versions are named by steps shortly after the final one.
constexpr int64_t kMaxStepsAfterFinal = 4;

void Require(bool condition, const char* description) {
  if (!condition) throw Error("malformed message: {}", description);
}

// Visits every field, so a new message type is covered without a change here.
class Validator {
 public:
  explicit Validator(const Context& context) : context_(context) {}

  template <typename T>
  void Visit(const T& value) const {
    if constexpr (HasFields<T>) {
      std::apply([&](const auto&... fields) { (Visit(fields), ...); }, value.GetFields());
    } else if constexpr (requires { value.has_value(); }) {
      if (value) Visit(*value);
    } else if constexpr (requires { value.second; }) {
      Visit(value.first);
      Visit(value.second);
    } else if constexpr (std::is_same_v<T, Bytes> || std::is_same_v<T, std::string>) {
      return;
    } else if constexpr (requires { value.begin(); }) {
      for (const auto& element : value) Visit(element);
    }
    Check(value);
  }

 private:
  template <typename T>
  void Check(const T& /*unconstrained*/) const {}

  void Check(const Stage& stage) const {
    Require(stage >= Stage(0) && stage < Stage(context_.GetStageCount()),
            "a stage is out of range");
  }

  void Check(const Step& step) const {
    Require(step >= Step(0) && step <= context_.max_step + kMaxStepsAfterFinal,
            "a step is out of range");
  }

  void Check(const Microbatch& microbatch) const {
    const TrainingSettings& training = context_.GetTraining();
    Require(
        microbatch >= Microbatch(0) &&
            microbatch.value() < std::max(training.microbatches, training.validation_microbatches),
        "a microbatch is out of range");
  }

  void Check(const MicrobatchSet& set) const {
    Require(set.IsWithin(context_.GetTraining().microbatches), "a microbatch set is out of range");
  }

  void Check(const LinkStateRecord& record) const {
    const std::vector<WorkerName>& names = record.neighbors;
    Require(std::adjacent_find(names.begin(), names.end(), std::greater_equal<>()) == names.end(),
            "the neighbours of a record are not in ascending order");
  }

  void Check(const WorkerInfo& record) const {
    const std::vector<Stage>& stages = record.hosted_stages;
    Require(
        std::adjacent_find(stages.begin(), stages.end(), std::greater_equal<>()) == stages.end(),
        "the hosted stages of a record are not in ascending order");
    for (const Stage stage : record.standby_stages) {
      Require(!ContainsValue(stages, stage), "a record lists a stage as hosted and as standby");
    }
    for (const auto& [site, throughput] : record.link_throughputs) {
      Require(throughput >= 0, "a link's throughput is negative or NaN");
    }
  }

  void Check(const RosterEntry& entry) const {
    Require(entry.absence_ms >= 0 && milliseconds(entry.absence_ms) < std::chrono::years(100),
            "an absence is out of range");
  }

  void Check(const RosterLoss& loss) const {
    Require(loss.age_ms >= 0 && milliseconds(loss.age_ms) < std::chrono::years(100),
            "the age of a roster's loss is out of range");
  }

  void Check(const ObjectKey& key) const {
    Require(key.kind <= ObjectKind::kState, "an object kind is unknown");
  }

  void Check(const Delta& /*delta*/) const { Require(false, "a delta holds another delta"); }

  void Check(const Bundle& /*bundle*/) const { Require(false, "a bundle is nested"); }

  void Check(const Fragment& /*fragment*/) const { Require(false, "a fragment is nested"); }

  void Check(const StateInfo& info) const {
    // The initial state is ordered without a description.
    Require(info.run_id == context_.options.run_id || info == StateInfo(),
            "a state belongs to another run");
  }

  void Check(const HeldState& held) const {
    Require(!held.own_result || (held.own_result->stage == held.info.stage &&
                                 held.own_result->step == held.info.step),
            "a replica's own result is filed under another step or stage");
  }

  void Check(const CommitRecord& record) const {
    Require(record.step >= Step(1) && std::ssize(record.state_digests) == context_.GetStageCount(),
            "a commit record does not fit the run");
  }

  void Check(const StageSummary& summary) const {
    for (const auto& [step, receipt] : summary.receipts) {
      Require(receipt.info.step == step && receipt.info.stage == summary.stage,
              "a receipt is filed under another step or stage");
    }
  }
  void Check(const RunSummary& run) const {
    Require(run.receipts.empty() || std::ssize(run.receipts) == context_.GetStageCount(),
            "the receipts of a run's summary do not cover the stages");
    Stage stage;
    for (const StageReceipt& receipt : run.receipts) {
      Require(receipt.info.stage == stage && receipt.info.step == run.receipts.front().info.step,
              "a receipt is filed under another step or stage");
      ++stage;
    }
  }
  void Check(const StageShares& stage) const {
    int64_t total_count = 0;
    for (const Share& share : stage.shares) {
      Require(share.microbatch_count > 0, "a share has no microbatch");
      total_count += share.microbatch_count;
    }
    Require(total_count == context_.GetTraining().microbatches, "shares do not add up to the step");
  }
  void Check(const ReductionAssignment& assignment) const {
    Require(assignment.shards.size() <= kMaxSumShardCount,
            "the shard count of a reduction is out of range");
    for (const ShardAssignment& shard : assignment.shards) {
      MicrobatchSet covered = assignment.own;
      for (const auto* sources : {&shard.children, &shard.peers}) {
        for (const SumSource& source : *sources) {
          Require(!covered.Intersects(source.microbatches), "the sums of a reduction overlap");
          covered.InsertAll(source.microbatches);
        }
      }
    }
  }

  void Check(const SumShard& shard) const {
    Require(shard.IsValid() && shard.count <= kMaxSumShardCount &&
                shard.segment_count <= kMaxSumSegmentCount,
            "a shard is out of range");
  }

  const Context& context_;
};

}  // namespace

void ValidateMessage(const Context& context, const Message& message) {
  std::visit([&](const auto& alternative) { Validator(context).Visit(alternative); }, message);
}

LinkStateRecord DecodeLinkState(const Context& context, const EncodedLinkState& encoded) {
  auto record = Deserialize<LinkStateRecord>(encoded.record, "link-state record");
  const WorkerInfo& info = record.worker_info;
  Require(std::tie(info.name, info.sequence, info.incarnation) ==
              std::tie(encoded.name, encoded.sequence, encoded.incarnation),
          "a link-state record has another name or version than its header");
  Validator(context).Visit(record);
  return record;
}

}  // namespace farpipe
