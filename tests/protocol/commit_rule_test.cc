// Each case changes complete evidence in one respect, and states the decision.

#include "protocol/commit/commit_rule.h"

#include <gmock/gmock.h>

#include <cfenv>
#include <functional>

#include "codec/errors.h"
#include "kernels/thread_pool.h"
#include "protocol/commit/audit.h"
#include "protocol/commit/provenance.h"
#include "support/minimal_run.h"

namespace farpipe {
namespace {

constexpr Step kStep(20);
constexpr Microbatch kSampleOfA(0);
constexpr Microbatch kSampleOfB(1);
constexpr Digest kStateDigest{1, 1};
constexpr Digest kOtherDigest{2, 2};
constexpr TaskResult kResult{{3, 3}, {4, 4}};
constexpr TaskResult kWrongResult{kResult.inputs, kOtherDigest};

SumProvenance CreateProvenance(const TaskResult& result_of_b) {
  return {{kSampleOfA, kSampleOfB},
          ComputeSampleDigest(kSampleOfA, kResult) + ComputeSampleDigest(kSampleOfB, result_of_b),
          kResult.outputs + result_of_b.outputs};
}

// Replicas a and b have audited each other, computed one state and saved it. Worker x serves
// another stage, in another site.
struct Facts {
  Facts() {
    const UpdateInputs inputs{CreateProvenance(kResult)};
    GetStep().states[kStateDigest] = {StateInfo{.step = kStep, .digest = kStateDigest},
                                      {{"a", inputs}, {"b", inputs}},
                                      {{"a", "east"}, {"b", "east"}}};
    for (const Microbatch sample : {kSampleOfA, kSampleOfB}) {
      GetStep().results[sample] = {{"a", kResult}, {"b", kResult}};
    }
  }

  StepEvidence& GetStep() { return evidence.steps[kStep]; }
  StateEvidence& GetState() { return GetStep().states.at(kStateDigest); }

  // Leaves no trace of b, except for its gradients in the total.
  void ForgetB() {
    evidence.replicas.pop_back();
    evidence.working_disks.erase("b");
    GetState().authors.erase("b");
    GetState().disk_holders = {{"a", "east"}, {"x", "west"}};
    for (auto& [sample, results] : GetStep().results) results.erase("b");
  }

  void AddJoiner(std::optional<Step> solo_agreed_step, std::optional<Step> joiner_step) {
    ForgetB();
    evidence.replicas.front().solo_agreed_step = solo_agreed_step;
    evidence.replicas.push_back({"c", joiner_step});
  }

  // Returns a second state, which c computed from the same inputs.
  StateEvidence& AddStateOfC() {
    return GetStep().states[kOtherDigest] = {StateInfo{.step = kStep, .digest = kOtherDigest},
                                             {{"c", {CreateProvenance(kResult)}}}};
  }

  StageEvidence evidence{{{"a", kStep}, {"b", kStep}},
                         {{"a", "east"}, {"b", "east"}, {"x", "west"}}};
  StepRequirements requirements{kStep};
};

struct RuleCase {
  const char* name;
  std::function<void(Facts&)> change;
  std::optional<MissingEvidence> expected_missing;
  std::set<WorkerName> expected_faulty_workers;
};

Verdict JudgeFirstDispute(const StageEvidence& evidence) {
  const std::optional<Dispute> dispute = FindFirstDispute(evidence);
  return dispute ? JudgeDispute(evidence, dispute->step) : Verdict();
}

std::set<WorkerName> FindFaultyWorkers(const StageEvidence& evidence) {
  return JudgeFirstDispute(evidence).faulty_workers;
}

void CheckCases(const std::vector<RuleCase>& cases) {
  for (const RuleCase& rule_case : cases) {
    SCOPED_TRACE(rule_case.name);
    Facts facts;
    rule_case.change(facts);
    const ReceiptDecision decision = DecideReceipt(facts.evidence, facts.requirements);
    EXPECT_EQ(decision, rule_case.expected_missing
                            ? ReceiptDecision(*rule_case.expected_missing)
                            : ReceiptDecision(StageReceipt{facts.GetState().info, {}, true}));
    EXPECT_EQ(FindFaultyWorkers(facts.evidence), rule_case.expected_faulty_workers);
  }
}

using enum MissingEvidence;

TEST(CommitRuleTest, RequiresAStateThatWasComputedInThisEpoch) {
  CheckCases({
      {"complete evidence", [](Facts&) {}},
      {"no evidence", [](Facts& facts) { facts.evidence = {}; }, kState},
      {"results without a state", [](Facts& facts) { facts.GetStep().states.clear(); }, kState},
      {"checkpoints from before a restart", [](Facts& facts) { facts.GetState().authors.clear(); },
       kState},
      {"the same, on the only replica and without audits",
       [](Facts& facts) {
         facts.ForgetB();
         facts.GetState().authors.clear();
         facts.requirements.needs_audit = false;
       },
       kState},
  });
}

TEST(CommitRuleTest, RequiresASecondResultForTheUpdateAndForEachSample) {
  CheckCases({
      {"one author", [](Facts& facts) { facts.GetState().authors.erase("b"); }, kUpdateAudit},
      {"one result", [](Facts& facts) { facts.GetStep().results[kSampleOfB].erase("a"); },
       kTaskAudit},
      {"no result", [](Facts& facts) { facts.GetStep().results.erase(kSampleOfB); }, kTaskAudit},
      {"a total without samples",
       [](Facts& facts) {
         facts.GetState().authors = {{"a", {}}, {"b", {}}};
       },
       kTaskAudit},
      {"a step without an audit",
       [](Facts& facts) {
         facts.GetStep().results.clear();
         facts.GetState().authors.erase("b");
         facts.requirements.needs_audit = false;
       }},
  });
}

TEST(CommitRuleTest, AuditsTheGradientsOfALostWorker) {
  CheckCases({
      {"the survivor has reproduced its sample", [](Facts& facts) { facts.ForgetB(); }},
      {"only its own result is known",
       [](Facts& facts) {
         facts.ForgetB();
         facts.GetStep().results[kSampleOfB] = {{"b", kResult}};
       },
       kTaskAudit},
      {"the total holds another result",
       [](Facts& facts) {
         facts.ForgetB();
         facts.GetState().authors["a"].total = CreateProvenance(kWrongResult);
       },
       kAgreement},
  });
}

TEST(CommitRuleTest, LimitsTheUnauditedLeadOverAJoiner) {
  CheckCases({
      {"it never committed alone", [](Facts& facts) { facts.AddJoiner({}, {}); }, kUpdateAudit},
      {"8 steps ahead", [](Facts& facts) { facts.AddJoiner(kStep - 8, {}); }},
      {"9 steps ahead", [](Facts& facts) { facts.AddJoiner(kStep - 9, {}); }, kUpdateAudit},
      {"the joiner has applied 2", [](Facts& facts) { facts.AddJoiner(kStep - 9, kStep - 7); }},
      {"the joiner has the parent", [](Facts& facts) { facts.AddJoiner(kStep - 2, kStep - 1); },
       kUpdateAudit},
  });
}

TEST(CommitRuleTest, RequiresTwoDisksAndTheSecondSiteOfACurrentReplica) {
  const auto add_remote_replica = [](Facts& facts, Step state_step) {
    facts.evidence.replicas.push_back({"x", state_step});
  };
  CheckCases({
      {"no copy", [](Facts& facts) { facts.GetState().disk_holders.clear(); }, kSecondCopy},
      {"no copy and no working disk",
       [](Facts& facts) { facts.GetState().disk_holders = facts.evidence.working_disks = {}; },
       kSecondCopy},
      {"one copy, and a disk in another stage",
       [](Facts& facts) {
         facts.GetState().disk_holders.erase("b");
         facts.evidence.working_disks.erase("b");
       },
       kSecondCopy},
      {"one copy on the only working disk",
       [](Facts& facts) {
         facts.GetState().disk_holders = facts.evidence.working_disks = {{"a", "east"}};
       }},
      {"a current remote replica", [&](Facts& facts) { add_remote_replica(facts, kStep - 1); },
       kSecondSite},
      {"a stale remote replica", [&](Facts& facts) { add_remote_replica(facts, kStep - 2); }},
      {"a current remote replica with a failed disk",
       [&](Facts& facts) {
         add_remote_replica(facts, kStep);
         facts.evidence.working_disks.erase("x");
       }},
      {"a copy in a third site",
       [&](Facts& facts) {
         add_remote_replica(facts, kStep);
         facts.GetState().disk_holders["y"] = "north";
       }},
  });
}

TEST(CommitRuleTest, ExcludesOnlyAWorkerThatIsOutvotedOnEqualInputs) {
  CheckCases({
      {"one result against one",
       [](Facts& facts) { facts.GetStep().results[kSampleOfB]["b"] = kWrongResult; }, kAgreement},
      {"two results against one",
       [](Facts& facts) { facts.GetStep().results[kSampleOfB]["c"] = kWrongResult; },
       kAgreement,
       {"c"}},
      {"two results against two",
       [](Facts& facts) {
         facts.GetStep().results[kSampleOfB].insert({{"c", kWrongResult}, {"d", kWrongResult}});
       },
       kAgreement},
      {"a result from other messages",
       [](Facts& facts) {
         facts.GetStep().results[kSampleOfB]["c"] = {kOtherDigest, kOtherDigest};
       },
       kAgreement},
      {"a result after an earlier dispute",
       [](Facts& facts) {
         facts.evidence.steps[kStep - 1].results[kSampleOfA] = {{"a", kResult},
                                                                {"c", kWrongResult}};
         facts.GetStep().results[kSampleOfB]["c"] = kWrongResult;
       },
       kAgreement},
      {"two states against one", [](Facts& facts) { facts.AddStateOfC(); }, kAgreement, {"c"}},
      {"a state and the commit against one",
       [](Facts& facts) {
         facts.AddStateOfC();
         facts.GetState().authors.erase("b");
         facts.GetStep().committed_digest = kStateDigest;
       },
       kAgreement},
      {"two states and the commit against one",
       [](Facts& facts) {
         facts.AddStateOfC();
         facts.GetStep().committed_digest = kStateDigest;
       },
       kAgreement,
       {"c"}},
      {"two states against the committed one",
       [](Facts& facts) {
         facts.AddStateOfC();
         facts.GetStep().committed_digest = kOtherDigest;
       },
       kAgreement},
      {"a checkpoint of another state", [](Facts& facts) { facts.AddStateOfC().authors.clear(); },
       kAgreement},
      {"a state from another total",
       [](Facts& facts) {
         facts.AddStateOfC().authors["c"].total = CreateProvenance(kWrongResult);
       },
       kAgreement},
      {"a state from a total that was merged differently",
       [](Facts& facts) { facts.AddStateOfC().authors["c"].total_digest = kOtherDigest; },
       kAgreement},
      {"a state with another gradient norm of the same total",
       [](Facts& facts) {
         facts.AddStateOfC().info.metrics = StateMetrics({{"gradient_norm", 1}});
       },
       kAgreement,
       {"c"}},
      {"a state from other feedback",
       [](Facts& facts) { facts.AddStateOfC().authors["c"].feedback_digest = kOtherDigest; },
       kAgreement},
      {"a state from another parent",
       [](Facts& facts) { facts.AddStateOfC().info.parent_digest = kOtherDigest; }, kAgreement},
  });
}

TEST(CommitRuleTest, CountsTheWorkersOfOneMachineOnce) {
  const auto share_machine = [](Facts& facts) { facts.evidence.machines = {{"a", 7}, {"b", 7}}; };
  const auto add_c = [&](Facts& facts) {
    share_machine(facts);
    facts.evidence.replicas.push_back({"c", kStep});
  };
  CheckCases({
      {"another machine has a disk", share_machine, kSecondCopy},
      {"another machine has a copy",
       [&](Facts& facts) {
         share_machine(facts);
         facts.GetState().disk_holders["x"] = "west";
       }},
      {"the whole cluster is one machine",
       [](Facts& facts) {
         facts.evidence.machines = {{"a", 7}, {"b", 7}, {"x", 7}};
       }},
      {"another machine has a replica", add_c, kUpdateAudit},
      {"it has repeated only the update",
       [&](Facts& facts) {
         add_c(facts);
         facts.GetState().authors["c"] = facts.GetState().authors["a"];
       },
       kTaskAudit},
      {"they do not outvote it once it is unreachable",
       [&](Facts& facts) {
         share_machine(facts);
         facts.AddStateOfC();
         facts.GetStep().results[kSampleOfB]["c"] = kWrongResult;
       },
       kAgreement},
      {"they do not outvote it once they are unreachable",
       [&](Facts& facts) {
         share_machine(facts);
         facts.evidence.replicas = {{"c", kStep}};
         facts.AddStateOfC();
         facts.GetStep().results[kSampleOfB]["c"] = kWrongResult;
       },
       kAgreement},
      {"they outvote a third worker of their machine",
       [](Facts& facts) {
         facts.evidence.machines = {{"a", 7}, {"b", 7}, {"c", 7}};
         facts.AddStateOfC();
       },
       kAgreement,
       {"c"}},
      {"they do not outvote it",
       [&](Facts& facts) {
         add_c(facts);
         facts.AddStateOfC();
         facts.GetStep().results[kSampleOfB]["c"] = kWrongResult;
       },
       kAgreement},
  });
}

TEST(CommitRuleTest, ASuspectNeedsAnotherMachine) {
  CheckCases({
      {"two suspects agree",
       [](Facts& facts) {
         facts.evidence.suspects = {"a", "b"};
       }},
      {"they share a machine",
       [](Facts& facts) {
         facts.evidence.suspects = {"b"};
         facts.evidence.machines = {{"a", 7}, {"b", 7}, {"x", 7}};
       },
       kUpdateAudit},
      {"the only replica",
       [](Facts& facts) {
         facts.ForgetB();
         facts.evidence.suspects = {"a"};
       },
       kUpdateAudit},
      {"ahead of a joiner",
       [](Facts& facts) {
         facts.AddJoiner(kStep - 8, {});
         facts.evidence.suspects = {"a"};
       },
       kUpdateAudit},
  });
}

TEST(CommitRuleTest, SuspectsTheWorkersThatDisagreeOnEqualInputs) {
  const auto list_suspects = [](const std::function<void(Facts&)>& change) {
    Facts facts;
    change(facts);
    return JudgeFirstDispute(facts.evidence).suspects;
  };
  const auto with_result_of_b = [&](const TaskResult& result) {
    return list_suspects([&](Facts& facts) { facts.GetStep().results[kSampleOfB]["b"] = result; });
  };
  const auto with_total_of_lost_b = [&](const TaskResult& result) {
    return list_suspects([&](Facts& facts) {
      facts.ForgetB();
      facts.GetState().authors["a"].total = CreateProvenance(result);
    });
  };
  using testing::ElementsAre;
  EXPECT_THAT(with_result_of_b(kWrongResult), ElementsAre("a", "b"));
  EXPECT_THAT(with_result_of_b({kOtherDigest, kOtherDigest}), ElementsAre());
  EXPECT_THAT(with_total_of_lost_b(kWrongResult), ElementsAre("a"));
  EXPECT_THAT(with_total_of_lost_b({kOtherDigest, kOtherDigest}), ElementsAre());
  EXPECT_THAT(list_suspects([](Facts& facts) { facts.AddStateOfC(); }), ElementsAre());
  EXPECT_THAT(list_suspects([](Facts& facts) {
                facts.AddStateOfC().authors["c"].total_digest = kOtherDigest;
              }),
              ElementsAre("c"));
  EXPECT_THAT(list_suspects([](Facts& facts) {
                facts.AddStateOfC();
                facts.GetState().authors.erase("b");
                facts.GetStep().committed_digest = kStateDigest;
              }),
              ElementsAre("a", "c"));
}

TEST(CommitRuleTest, ASiteWithTheLastCommitHoldsTheNextAtAnyCommitInterval) {
  const auto add_remote_replica = [](Facts& facts, Step state_step) {
    facts.requirements.last_committed_step = kStep - 5;
    facts.evidence.replicas.push_back({"x", state_step});
  };
  CheckCases({
      {"it has the last commit", [&](Facts& facts) { add_remote_replica(facts, kStep - 5); },
       kSecondSite},
      {"it is catching up", [&](Facts& facts) { add_remote_replica(facts, kStep - 6); }},
      {"it has taken too long", [](Facts& facts) { facts.evidence.is_second_site_overdue = true; },
       kSecondSiteReplica},
  });
}

TEST(CommitRuleTest, OnlyAReportShowsThatASecondSiteLags) {
  const auto add_remote_replica = [](Facts& facts) -> ReplicaEvidence& {
    facts.requirements.last_committed_step = kStep - 1;
    return facts.evidence.replicas.emplace_back(ReplicaEvidence{"x"});
  };
  CheckCases({
      {"no state", [&](Facts& facts) { add_remote_replica(facts); }},
      {"no report", [&](Facts& facts) { add_remote_replica(facts).has_report = false; },
       kSecondSite},
      {"a replay has dropped the last commit",
       [&](Facts& facts) { add_remote_replica(facts).highest_held_step = kStep - 1; }, kSecondSite},
      {"a replay has dropped an older state",
       [&](Facts& facts) { add_remote_replica(facts).highest_held_step = kStep - 2; }},
  });
}

TEST(CommitRuleTest, RequiresEveryValidationMicrobatch) {
  Facts facts;
  facts.requirements.validation_microbatch_count = 2;
  facts.GetStep().validation_losses = {{Microbatch(1), {5}}};
  EXPECT_EQ(DecideReceipt(facts.evidence, facts.requirements), ReceiptDecision(kValidation));
  facts.GetStep().validation_losses[Microbatch(0)] = {7};
  EXPECT_EQ(DecideReceipt(facts.evidence, facts.requirements),
            ReceiptDecision(StageReceipt{facts.GetState().info, 12, true}));
}

TEST(CommitRuleTest, RequiresTwoMachinesForEveryValidationGroup) {
  Facts facts;
  const auto decide_receipt = [&] { return DecideReceipt(facts.evidence, facts.requirements); };
  facts.requirements.validation_group_count = 2;
  auto& results = facts.GetStep().validation_results;
  results[Microbatch(0)] = {{"a", kResult}, {"b", kResult}};
  EXPECT_EQ(decide_receipt(), ReceiptDecision(kValidation));
  results[Microbatch(1)]["a"] = kResult;
  EXPECT_EQ(decide_receipt(), ReceiptDecision(MissingEvidence::kValidationAudit));
  results[Microbatch(1)]["b"] = kResult;
  EXPECT_TRUE(std::holds_alternative<StageReceipt>(decide_receipt()));
  results[Microbatch(1)]["b"].outputs.low ^= 1;
  EXPECT_EQ(decide_receipt(), ReceiptDecision(MissingEvidence::kAgreement));
  results[Microbatch(1)]["c"] = kResult;
  EXPECT_EQ(JudgeDispute(facts.evidence, kStep).faulty_workers, std::set<WorkerName>{"b"});
}

TEST(CommitRuleTest, CommitsOnlyTheValidationMessagesThatWereAudited) {
  const auto definition =
      CreateMinimalRun(2, "", {"training.validation_microbatches=1"}).definition;
  StageReceipt first{{.stage = Stage(0), .step = Step(1), .digest = kStateDigest}};
  StageReceipt second{{.stage = Stage(1), .step = Step(1), .digest = kOtherDigest}, 5};
  second.validation_states_digest = kStateDigest + kOtherDigest;
  const Digest message_digest{77, 77};
  first.validation_result = {.outputs = message_digest};
  second.validation_result = {.inputs = message_digest + kOtherDigest};
  EXPECT_NE(DecideCommit(*definition, nullptr, {&first, &second}), std::nullopt);
  first.validation_result = {.outputs = Digest{78, 78}};
  EXPECT_THROW(DecideCommit(*definition, nullptr, {&first, &second}), Error);
}

TEST(CommitRuleTest, AStepWithoutACheckpointIsAuditedButNotDurable) {
  Facts facts;
  facts.requirements.needs_checkpoint = false;
  facts.GetState().disk_holders.clear();
  EXPECT_EQ(DecideReceipt(facts.evidence, facts.requirements),
            ReceiptDecision(StageReceipt{facts.GetState().info, {}, false}));
  facts.GetStep().results.clear();
  EXPECT_EQ(DecideReceipt(facts.evidence, facts.requirements), ReceiptDecision(kTaskAudit));
}

TEST(CommitRuleTest, NamesEachMachineWhoseResultNoOtherHasReproduced) {
  const auto list_machines = [](const std::function<void(Facts&)>& change) {
    Facts facts;
    facts.evidence.machines = {{"a", 7}, {"b", 8}};
    change(facts);
    return ListUnauditedMachines(facts.evidence, facts.GetStep(), facts.GetState());
  };
  using Machines = std::set<MachineId>;
  EXPECT_EQ(list_machines([](Facts&) {}), Machines());
  EXPECT_EQ(list_machines([](Facts& facts) { facts.evidence.machines["b"] = 7; }), Machines{7});
  EXPECT_EQ(list_machines([](Facts& facts) { facts.GetState().authors.erase("a"); }), Machines{8});
  // Both have applied the total, but only b has computed its own part of it.
  EXPECT_EQ(list_machines([](Facts& facts) { facts.GetStep().results[kSampleOfB].erase("a"); }),
            Machines{8});
  EXPECT_EQ(list_machines([](Facts& facts) { facts.GetStep().results.erase(kSampleOfB); }),
            (Machines{7, 8}));
  EXPECT_EQ(list_machines([](Facts& facts) {
              facts.GetStep().validation_results[Microbatch(0)] = {{"a", kResult}};
            }),
            Machines{7});
}

TEST(CommitRuleTest, CommitsOnlyAgreeingReceiptsOfAllStages) {
  const auto definition = CreateMinimalRun(2, "", {}).definition;
  const StageReceipt first{{.stage = Stage(0), .step = Step(1), .digest = kStateDigest}, {}, true};
  StageReceipt second{{.stage = Stage(1), .step = Step(1), .digest = kOtherDigest}};
  EXPECT_EQ(DecideCommit(*definition, nullptr, {}), std::nullopt);
  EXPECT_EQ(DecideCommit(*definition, nullptr, {&first}), std::nullopt);
  EXPECT_EQ(DecideCommit(*definition, nullptr, {&first, nullptr}), std::nullopt);
  const CommitRecord record{Step(1), Digest(), {kStateDigest, kOtherDigest}};
  EXPECT_EQ(DecideCommit(*definition, nullptr, {&first, &second}), (CommitProposal{record, false}));
  second.is_durable = true;
  EXPECT_EQ(DecideCommit(*definition, nullptr, {&first, &second}), (CommitProposal{record, true}));
  second.parent_feedback_digest = kOtherDigest;
  EXPECT_THROW(DecideCommit(*definition, nullptr, {&first, &second}), Error);
  second.parent_feedback_digest = first.feedback_digest;
  second.info.input_boundary_digest = kOtherDigest;
  EXPECT_THROW(DecideCommit(*definition, nullptr, {&first, &second}), Error);
}

TEST(CommitRuleTest, CommitsOnlyAValidationLossOfTheReceiptsStates) {
  const auto definition =
      CreateMinimalRun(2, "", {"training.validation_microbatches=1"}).definition;
  const StageReceipt first{{.stage = Stage(0), .step = Step(1), .digest = kStateDigest}};
  StageReceipt second{{.stage = Stage(1), .step = Step(1), .digest = kOtherDigest}, 5};
  second.validation_states_digest = kStateDigest + kOtherDigest;
  EXPECT_NE(DecideCommit(*definition, nullptr, {&first, &second}), std::nullopt);
  second.validation_states_digest = kOtherDigest + kOtherDigest;
  EXPECT_THROW(DecideCommit(*definition, nullptr, {&first, &second}), Error);
}

TEST(CommitRuleTest, DetectsAWrongBitInEveryFieldOfTheRecord) {
  const auto definition =
      CreateMinimalRun(1, "", {"training.validation_microbatches=3"}).definition;
  StageReceipt receipt{{.step = Step(1), .digest = kStateDigest, .loss = 2}, 5};
  receipt.validation_states_digest = kStateDigest + kStateDigest + kStateDigest;
  const CommitRecord record = DecideCommit(*definition, nullptr, {&receipt}).value().record;
  EXPECT_TRUE(MatchesReceipts(record, nullptr, {&receipt}, 3));
  std::vector<CommitRecord> wrong_records(6, record);
  ++wrong_records[0].step;
  wrong_records[1].parent_digest.low ^= 1;
  wrong_records[2].state_digests[0].high ^= 1;
  wrong_records[3].loss = std::nextafter(record.loss, 0);
  wrong_records[4].validation_loss = std::nextafter(record.validation_loss.value(), 0);
  wrong_records[5].validation_loss.reset();
  for (const CommitRecord& wrong_record : wrong_records) {
    EXPECT_FALSE(MatchesReceipts(wrong_record, nullptr, {&receipt}, 3));
  }
  std::fesetround(FE_TOWARDZERO);
  EXPECT_THROW(DecideCommit(*definition, nullptr, {&receipt}), ArithmeticError);
  std::fesetround(FE_TONEAREST);
}

TEST(ProvenanceTest, SplitsWhatWasAppendedAndRefusesEveryTruncation) {
  ThreadPool pool;
  const SharedBytes bytes =
      AppendProvenance(SharedBytes(Bytes(9, 0xff)), CreateProvenance(kResult), pool);
  EXPECT_EQ(SplitProvenance(bytes).sum.size(), 9);
  EXPECT_EQ(SplitProvenance(bytes).provenance, CreateProvenance(kResult));
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_THROW(SplitProvenance(bytes.GetSlice(0, size)), RefusalError);
  }
}

}  // namespace
}  // namespace farpipe
