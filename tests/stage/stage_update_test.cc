#include "stage/stage_update.h"

#include <gmock/gmock.h>

#include <cstring>

#include "support/minimal_run.h"

namespace farpipe {
namespace {

// The inputs of the first update of a model of one stage.
struct UpdateFixture {
  explicit UpdateFixture(const std::string& setting = "training.update_delay=0")
      : inputs(CreateMinimalRun(
            1, "", {"training.microbatches=1", "model.intermediate_size=48", setting})) {
    const auto activations =
        engine.RunForward(parent, Step(1), Microbatch(0), {}, pool).activations;
    engine.RunBackward(*activations, {}, pool);
    const auto sum = engine.CreateSum(Step(1));
    engine.RunWeightGradient(*activations, sum.get(), 1, pool);
    sums = {engine.EncodeSum(*sum, false, pool)};
  }

  StageUpdate CreateUpdate() { return {engine.context(), parent, sums, {}, pool}; }

  RunInputs inputs;
  ThreadPool pool{3};
  StageEngine engine{inputs.definition, inputs.run_id, Stage(0), inputs.dataset};
  StatePtr parent = engine.CreateInitialState(pool);
  std::vector<SharedBytes> sums;
};

TEST(StageUpdateTest, DirectionsFromAnotherReplicaGiveTheStateOfTheWholeUpdate) {
  for (const char* setting : {"training.update_delay=0", "training.update_delay=1",
                              "optimizer.newton_schulz_version=1"}) {
    UpdateFixture fixture(setting);
    const RunDefinition& definition = *fixture.inputs.definition;
    const std::vector<MatrixInput> peer_inputs =
        fixture.CreateUpdate().PrepareMatrices(fixture.pool);
    StageUpdate update = fixture.CreateUpdate();
    const std::vector<MatrixInput> own_inputs = update.PrepareMatrices(fixture.pool);
    ASSERT_EQ(own_inputs.size(), ListMuonParameters(definition, Stage(0)).size());
    ThreadPool peer_pool;
    for (size_t index = own_inputs.size(); index-- > 0;) {
      const SharedBytes direction =
          ComputeDirection(definition.optimizer, peer_inputs[index], peer_pool);
      ASSERT_TRUE(IsPlausibleDirection(direction.span(), own_inputs[index]));
      update.ApplyDirection(index, direction.span(), fixture.pool);
    }
    EXPECT_EQ(
        GetStateInfo(*std::move(update).Finish()).digest,
        GetStateInfo(*fixture.engine.ApplyUpdate(fixture.parent, fixture.sums, {}, fixture.pool))
            .digest)
        << setting;
  }
}

TEST(StageUpdateTest, ADamagedOrForeignDirectionIsNotPlausible) {
  UpdateFixture fixture;
  const std::vector<MatrixInput> inputs = fixture.CreateUpdate().PrepareMatrices(fixture.pool);
  const SharedBytes direction =
      ComputeDirection(fixture.inputs.definition->optimizer, inputs[0], fixture.pool);
  EXPECT_FALSE(IsPlausibleDirection(direction.span(), inputs[1]));
  for (size_t offset = 0; offset < direction.size(); ++offset) {
    EXPECT_FALSE(IsPlausibleDirection(direction.span().first(offset), inputs[0]));
    Bytes damaged(direction.span().begin(), direction.span().end());
    damaged[offset] ^= 1;
    EXPECT_FALSE(IsPlausibleDirection(damaged, inputs[0]));
  }
}

// A faulty machine computes the checksum of its wrong values correctly.
TEST(StageUpdateTest, ADirectionWithAHugeOrNonFiniteValueIsNotPlausible) {
  UpdateFixture fixture;
  const MatrixInput input = fixture.CreateUpdate().PrepareMatrices(fixture.pool).front();
  const SharedBytes direction =
      ComputeDirection(fixture.inputs.definition->optimizer, input, fixture.pool);
  for (const float value : {1.0F, -8.0F, INFINITY, NAN}) {
    Bytes bytes(direction.span().begin(), direction.span().end());
    const auto high_half = static_cast<uint16_t>(std::bit_cast<uint32_t>(value) >> 16);
    std::memcpy(&bytes[2 * sizeof(Digest)], &high_half, sizeof(high_half));
    const Digest checksum = ComputeDigest(ByteSpan(bytes).subspan(sizeof(Digest)));
    std::memcpy(bytes.data(), &checksum, sizeof(checksum));
    EXPECT_EQ(IsPlausibleDirection(bytes, input), value == 1) << value;
  }
}

}  // namespace
}  // namespace farpipe
