#include "model/fingerprint.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cfenv>

namespace farpipe {
namespace {

TEST(FingerprintTest, EveryInstructionSetGivesExpectedDigest) {
  for (const Isa isa : ListAvailableIsas()) {
    const ScopedIsa scoped_isa(isa);
    EXPECT_EQ(ComputeNumericsFingerprint().ToHex(), GetExpectedNumericsFingerprint().ToHex())
        << GetIsaName(isa);
  }
}

TEST(FingerprintTest, SelectsFastestInstructionSet) {
  const ScopedIsa scoped_isa(Isa::kAvx2);
  EXPECT_EQ(SelectVerifiedIsa(), ListAvailableIsas().back());
  EXPECT_EQ(GetIsa(), ListAvailableIsas().back());
}

TEST(FingerprintTest, DetectsWrongRounding) {
  const ScopedIsa scoped_isa(GetIsa());
  std::fesetround(FE_TOWARDZERO);
  EXPECT_THAT(SelectVerifiedIsa,
              testing::ThrowsMessage<Error>(testing::HasSubstr("numerics self-test failed")));
  std::fesetround(FE_TONEAREST);
}

}  // namespace
}  // namespace farpipe
