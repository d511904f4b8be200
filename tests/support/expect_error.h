#pragma once

#include <gmock/gmock.h>

#include "base/error.h"

// Expects `statement` to throw `ErrorType` with a message that contains `text`.
#define EXPECT_ERROR(ErrorType, statement, text) \
  EXPECT_THAT([&] { statement; }, ::testing::ThrowsMessage<ErrorType>(::testing::HasSubstr(text)))
