#include "protocol/transfer/object_assembly.h"

#include <gtest/gtest.h>

namespace farpipe {
namespace {

SharedBytes CreateChunk(std::string_view text) {
  return SharedBytes(Bytes(text.begin(), text.end()));
}

std::string ReadText(const ObjectReader& reader, uint64_t offset) {
  return std::string(AsText(reader(offset).value().bytes.span()));
}

TEST(ObjectAssemblyTest, AReaderFollowsTheChunksAndOutlivesACompleteAssembly) {
  ObjectAssembly assembly;
  EXPECT_EQ(assembly.CreateReader(), nullptr);
  EXPECT_TRUE(assembly.AppendChunk(6, CreateChunk("ab")).empty());
  const ObjectReader reader = assembly.CreateReader();
  EXPECT_EQ(ReadText(reader, 0), "ab");
  EXPECT_EQ(reader(0).value().object_size, 6);
  EXPECT_EQ(reader(2), std::nullopt);
  EXPECT_TRUE(assembly.AppendChunk(6, CreateChunk("cd")).empty());
  EXPECT_EQ(ReadText(reader, 2), "cd");
  EXPECT_EQ(AsText(assembly.AppendChunk(6, CreateChunk("ef")).span()), "abcdef");
  assembly = {};
  EXPECT_EQ(ReadText(reader, 4), "ef");
}

TEST(ObjectAssemblyTest, AReaderNeverContinuesWithAnotherCopy) {
  ObjectAssembly assembly;
  assembly.AppendChunk(4, CreateChunk("ab"));
  const ObjectReader reader = assembly.CreateReader();
  assembly = {};
  assembly.AppendChunk(4, CreateChunk("ABC"));
  EXPECT_EQ(ReadText(reader, 2), "");
  EXPECT_EQ(reader(2).value().object_size, 0);
}

}  // namespace
}  // namespace farpipe
