#include "worker/directory_files.h"

#include <gtest/gtest.h>

#include "data/input_record.h"
#include "data/tokenizer_directory.h"
#include "protocol/storage/shared_files.h"
#include "support/temporary_directory.h"

namespace farpipe {
namespace {

// RecordInputs never succeeds on an unwritable disk (M505).
TEST(DirectoryFilesTest, ServesTheTokenizerOfAnEarlierReleaseBeforeItsConversion) {
  const TemporaryDirectory directory;
  const TokenizerIdentity identity{.digest = Digest{1, 2}, .vocab_size = 300};
  WritePlainTokenizerCopy({.identity = identity}, directory.path());
  const std::shared_ptr<SharedFiles> files = OpenSharedFiles(directory.path(), NodeOptions());

  const SharedFileList list = files->ListFiles({});
  ASSERT_EQ(list.keys.size(), 1);
  const SharedFileKey& key = *list.keys.begin();
  Bytes content(key.size_bytes);
  files->ReadBlock(key, /*offset=*/0, content);
  EXPECT_FALSE(std::filesystem::exists(GetInputDirectory(directory.path())));

  files->RecordInputs({}, /*dataset=*/nullptr);
  EXPECT_EQ(list.inputs, files->ListFiles({}).inputs);
  EXPECT_EQ(ReadInputObject(directory.path(), key.digest), AsText(content));
}

}  // namespace
}  // namespace farpipe
