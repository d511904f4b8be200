#include "worker/console.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

namespace farpipe {
namespace {

TEST(ConsoleTest, RefusedClientsAndFailedDialsHideNoOtherWarning) {
  using enum Console::WarningKind;
  testing::internal::CaptureStderr();
  Console console;
  const auto flush = [&] {
    console.Flush(std::chrono::steady_clock::now() + std::chrono::hours(1));
  };
  for (int index = 0; index < 300; ++index) {
    console.PrintWarning(fmt::format("client {}", index), kAnonymousClient);
    console.PrintWarning(fmt::format("dial {}", index), kFailedDial);
    flush();
  }
  console.PrintWarning("the disk is full");
  flush();
  const std::string output = testing::internal::GetCapturedStderr();
  EXPECT_THAT(output, testing::EndsWith("the disk is full\n"));
  EXPECT_EQ(std::ranges::count(output, '\n'), 401);
}

}  // namespace
}  // namespace farpipe
