// HistoryAuditor on two computations of one step, of which the commit has used one.

#include <gmock/gmock.h>

#include "audit/history_auditor.h"
#include "base/serialize.h"
#include "stage/fixed_point_loss.h"

namespace farpipe {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr Step kStep(1);
constexpr int kMicrobatchCount = 2;
constexpr Digest kCodecDigest{7, 7};

enum class Fault : uint8_t { kNone, kActivation, kGradient, kUpdate, kValidation };

Digest Derive(Digest input, uint64_t operation) {
  return ComputeDigest(Serialize(input + Digest{0, operation}));
}

// Two stages. Every digest is a function of the task's inputs, and of the fault of stage 0.
class ResultLineageTest : public testing::Test {
 protected:
  // Logs the step with `first` on stage 0 and `second` on stage 1, and returns its record.
  CommitRecord ComputeStep(const std::string& first, const std::string& second,
                           Fault fault = Fault::kNone) {
    const auto corrupt = [&](Digest digest, Fault affected) {
      return fault == affected ? Derive(digest, 99) : digest;
    };
    const auto send_message = [&](const std::string& source, const std::string& target, int index,
                                  MessageKind kind, Digest digest, const std::string& detail) {
      Event event{EventKind::kEncode, Stage(0), kStep, Microbatch(index), kind, digest,
                  kCodecDigest};
      events_[source].push_back(event);
      event.kind = EventKind::kDecode;
      event.detail = detail;
      events_[target].push_back(event);
    };
    const std::array workers{first, second};
    std::array<Digest, 2> totals;
    for (int index = 0; index < kMicrobatchCount; ++index) {
      const Digest activation = corrupt(Derive({}, index), Fault::kActivation);
      send_message(first, second, index, MessageKind::kActivation, activation, "");
      send_message(second, first, index, MessageKind::kGradient, Derive(activation, 1), "");
      const std::array gradients{corrupt(Derive(activation, 2), Fault::kGradient),
                                 Derive(activation, 3)};
      for (int stage = 0; stage < 2; ++stage) {
        events_[workers[stage]].push_back(
            {EventKind::kAdd, Stage(stage), kStep, Microbatch(index), {}, gradients[stage]});
        totals[stage] = totals[stage] + gradients[stage];
      }
    }
    CommitRecord record{
        .step = kStep,
        .state_digests = {corrupt(Derive(totals[0], 4), Fault::kUpdate), Derive(totals[1], 4)}};
    for (int stage = 0; stage < 2; ++stage) {
      AddUpdate(workers[stage], Stage(stage), record.state_digests[stage], totals[stage]);
    }
    const Digest message = corrupt(Derive(record.state_digests[0], 5), Fault::kValidation);
    const auto loss_sum = static_cast<int64_t>(message.low >> 32);
    send_message(first, second, 0, MessageKind::kValidation, message, std::to_string(loss_sum));
    record.validation_loss = ComputeMeanLoss(loss_sum, 1);
    return record;
  }

  void AddUpdate(const std::string& worker, Stage stage, Digest state, Digest total) {
    events_[worker].push_back({.kind = EventKind::kUpdate,
                               .stage = stage,
                               .step = kStep,
                               .digest = state,
                               .parts = {MicrobatchSet::CreateFull(kMicrobatchCount)},
                               .detail = total.ToHex()});
  }

  std::vector<std::string> ListViolations(const CommitRecord& commit,
                                          const std::string& excluded_name) const {
    VerificationFindings findings;
    HistoryAuditor auditor(findings, kMicrobatchCount);
    auditor.AcceptUnusedResults();
    for (const auto& [worker, events] : events_) {
      auditor.SetName(worker, worker);
      for (const Event& event : events) auditor.AddEvent(worker, event);
    }
    auditor.AddEvent("a", {.kind = EventKind::kExclude, .detail = excluded_name, .epoch = {1, 1}});
    auditor.Finish({commit});
    return findings.violations.messages;
  }

  std::map<std::string, std::vector<Event>> events_;  // By worker.
};

class ResultLineageFaultTest : public ResultLineageTest,
                               public testing::WithParamInterface<Fault> {};

TEST_P(ResultLineageFaultTest, AnExcludedWorkersUnusedResultsAndTheirEffectsAreNoViolation) {
  const CommitRecord commit = ComputeStep("a", "b");
  ComputeStep("faulty", "partner", GetParam());
  EXPECT_THAT(ListViolations(commit, "faulty"), IsEmpty());
  events_.erase("faulty");
  EXPECT_THAT(ListViolations(commit, "faulty"), IsEmpty());
}

TEST_P(ResultLineageFaultTest, ACommitWithAnExcludedWorkersResultsIsAViolation) {
  ComputeStep("a", "b");
  const CommitRecord commit = ComputeStep("faulty", "partner", GetParam());
  EXPECT_THAT(ListViolations(commit, "faulty"), Contains(HasSubstr("divergence")));
  events_.erase("faulty");
  EXPECT_THAT(ListViolations(commit, "faulty"), Contains(HasSubstr("divergence")));
}

TEST_P(ResultLineageFaultTest, TheExclusionOfAnotherWorkerExplainsNothing) {
  ComputeStep("a", "b");
  const CommitRecord commit = ComputeStep("faulty", "partner", GetParam());
  events_["other"] = {};
  for (const char* name : {"", "other", "absent"}) {
    EXPECT_THAT(ListViolations(commit, name), Contains(HasSubstr("divergence"))) << name;
  }
}

INSTANTIATE_TEST_SUITE_P(, ResultLineageFaultTest,
                         testing::Values(Fault::kActivation, Fault::kGradient, Fault::kUpdate,
                                         Fault::kValidation));

TEST_F(ResultLineageTest, ASoundWorkerThatAppliedTheExcludedWorkersSumConfirmsNoCommit) {
  ComputeStep("a", "b");
  const CommitRecord commit = ComputeStep("faulty", "b", Fault::kGradient);
  const Event update = *std::ranges::find(events_["faulty"], EventKind::kUpdate, &Event::kind);
  // The sound sum was never applied, so only the gradients differ.
  *std::ranges::find(events_["a"], EventKind::kUpdate, &Event::kind) = update;
  for (auto& [worker, events] : events_) {
    std::erase_if(
        events, [](const Event& event) { return event.message_kind == MessageKind::kValidation; });
  }
  EXPECT_THAT(ListViolations(commit, "faulty"),
              Contains(HasSubstr("the gradient of a microbatch")));
}

TEST_F(ResultLineageTest, AWorkerThatContradictsItsOwnPartOfACommitNeedsAWitness) {
  const CommitRecord commit = ComputeStep("faulty", "b");
  events_["faulty"].push_back(
      {.kind = EventKind::kCommit, .step = kStep, .digest = ComputeCommitDigest(commit)});
  ComputeStep("faulty", "partner", Fault::kActivation);
  EXPECT_THAT(ListViolations(commit, "faulty"), Contains(HasSubstr("divergence")));
  // It shows that the replay was wrong, rather than the first computation.
  events_["a"] = {events_["faulty"].front()};
  EXPECT_THAT(ListViolations(commit, "faulty"), IsEmpty());
  // Without the commit between them, it was faulty while it contributed.
  std::erase_if(events_["faulty"],
                [](const Event& event) { return event.kind == EventKind::kCommit; });
  EXPECT_THAT(ListViolations(commit, "faulty"), Contains(HasSubstr("divergence")));
}

TEST_F(ResultLineageTest, AWrongReplayDoesNotExcuseAPartOfTheCommitThatIsContradicted) {
  ComputeStep("a", "b");
  const CommitRecord commit = ComputeStep("faulty", "b", Fault::kGradient);
  events_["faulty"].push_back(
      {.kind = EventKind::kCommit, .step = kStep, .digest = ComputeCommitDigest(commit)});
  ComputeStep("faulty", "partner", Fault::kActivation);
  EXPECT_THAT(ListViolations(commit, "faulty"), Contains(HasSubstr("a had a state of stage 0")));
}

TEST_F(ResultLineageTest, TheLogsOfEarlierReleasesConfirmNoCommit) {
  const CommitRecord commit = ComputeStep("a", "b");
  ComputeStep("faulty", "partner", Fault::kActivation);
  for (auto& [worker, events] : events_) {
    for (Event& event : events) event.detail.clear();
  }
  EXPECT_THAT(ListViolations(commit, "faulty"), Contains(HasSubstr("divergence")));
}

TEST_F(ResultLineageTest, AnotherCodecVersionIsAViolationOnlyIfItsMessageMayHaveBeenUsed) {
  const CommitRecord commit = ComputeStep("a", "b");
  Event event{EventKind::kEncode,       Stage(0),     kStep,       Microbatch(0),
              MessageKind::kActivation, Digest{9, 9}, Digest{8, 8}};
  events_["faulty"].push_back(event);
  EXPECT_THAT(ListViolations(commit, ""), IsEmpty());
  event.kind = EventKind::kDecode;
  events_["b"].push_back(event);
  EXPECT_THAT(ListViolations(commit, ""), Contains(HasSubstr("divergence")));
}

}  // namespace
}  // namespace farpipe
