#include "kernels/isa.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <string>

#include "base/error.h"

namespace farpipe {
namespace {

// NOLINTBEGIN(concurrency-mt-unsafe): no other thread is running.
class IsaCapTest : public testing::Test {
 protected:
  ~IsaCapTest() override { SetCap(previous_cap_.c_str()); }
  static void SetCap(const char* name) { setenv("FARPIPE_ISA", name, 1); }

 private:
  std::string previous_cap_ =
      std::getenv("FARPIPE_ISA") != nullptr ? std::getenv("FARPIPE_ISA") : "";
};
// NOLINTEND(concurrency-mt-unsafe)

TEST_F(IsaCapTest, LimitsAvailableInstructionSets) {
  SetCap("");
  for (const Isa isa : ListAvailableIsas()) {
    SetCap(std::string(GetIsaName(isa)).c_str());
    EXPECT_EQ(ListAvailableIsas().back(), isa);
  }
}

TEST_F(IsaCapTest, RefusesUnknownName) {
  SetCap("neon");
  EXPECT_THAT(ListAvailableIsas,
              testing::ThrowsMessage<Error>(testing::StrEq(
                  "FARPIPE_ISA must be avx2, avx512, avx512_vnni or avx512_bf16, got \"neon\"")));
}

}  // namespace
}  // namespace farpipe
