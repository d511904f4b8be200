#include <gmock/gmock.h>

#include <fstream>
#include <thread>

#include "objects/object_store.h"
#include "support/expect_error.h"
#include "support/temporary_directory.h"

namespace farpipe {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class DirectoryStoreTest : public ::testing::Test {
 protected:
  std::vector<std::string> ListKeys(const std::string& prefix) {
    std::vector<std::string> keys;
    for (const ObjectInfo& object : store_->ListObjects(prefix)) keys.push_back(object.key);
    return keys;
  }

  TemporaryDirectory directory_;
  std::filesystem::path root_ = directory_.path() / "store";
  std::unique_ptr<ObjectStore> store_ = OpenObjectStore(root_.string() + "/");
};

TEST_F(DirectoryStoreTest, ReturnsRangesOfALargeObject) {
  Bytes bytes(2 * kMaxSourceRangeBytes + 5);
  for (size_t index = 0; index < bytes.size(); ++index) bytes[index] = index % 251;
  store_->PutBytes("a/b", bytes);
  EXPECT_EQ(store_->ReadWholeObject("a/b", std::ssize(bytes)), bytes);
  Bytes range(3);
  store_->ReadObject("a/b", 252, range);
  EXPECT_THAT(range, ElementsAre(1, 2, 3));
  EXPECT_THROW(store_->ReadObject("a/b", std::ssize(bytes) - 2, range), ObjectMismatchError);
  EXPECT_THROW(store_->ReadObject("a/c", 0, range), ObjectMismatchError);
  EXPECT_ERROR(Error, store_->ReadWholeObject("a/b", 10), "expected at most 10");
}

TEST_F(DirectoryStoreTest, ListsByPrefixInKeyOrder) {
  for (const char* key : {"a/2", "a.b", "a/1/x", "b"}) store_->PutBytes(key, {});
  EXPECT_THAT(ListKeys(""), ElementsAre("a.b", "a/1/x", "a/2", "b"));
  EXPECT_THAT(ListKeys("a/1"), ElementsAre("a/1/x"));
  store_->DeleteObject("a/1/x");
  store_->DeleteObject("a/1/x");
  EXPECT_FALSE(exists(root_ / "a/1"));
  EXPECT_FALSE(store_->FindObject("a"));
}

TEST_F(DirectoryStoreTest, RefusesAReplacedVersion) {
  store_->PutBytes("key", AsBytes("old"));
  const std::string version = store_->FindObject("key").value_or(ObjectInfo()).version;
  store_->PutBytes("key", AsBytes("new"));
  Bytes buffer(3);
  EXPECT_THROW(store_->ReadObjectVersion("key", version, 0, buffer), ObjectMismatchError);
}

TEST_F(DirectoryStoreTest, HidesAnUnfinishedUploadAndKeepsTheOldObject) {
  store_->PutBytes("key", AsBytes("old"));
  const auto source = [&](int64_t offset, std::span<uint8_t>) {
    EXPECT_THAT(ListKeys(""), ElementsAre("key"));
    if (offset > 0) throw Error("the source failed");
  };
  EXPECT_ERROR(Error, store_->PutObject("key", 2 * kMaxSourceRangeBytes, source), "source failed");
  EXPECT_EQ(store_->ReadWholeObject("key", 3), Bytes({'o', 'l', 'd'}));
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(root_), {}), 1);
}

TEST_F(DirectoryStoreTest, AbortsOnlyOldUploads) {
  store_->PutBytes("key", {});
  const std::filesystem::path upload_path = root_ / "key.0123.partial-upload";
  std::ofstream(upload_path) << "bytes";
  store_->AbortUploads("", std::chrono::hours(1));
  EXPECT_TRUE(exists(upload_path));
  store_->AbortUploads("", {});
  EXPECT_FALSE(exists(upload_path));
  EXPECT_THAT(ListKeys(""), ElementsAre("key"));
}

TEST_F(DirectoryStoreTest, DistinguishesAMissingVolumeFromAnEmptyStore) {
  EXPECT_THAT(ListKeys(""), IsEmpty());
  EXPECT_FALSE(exists(root_));
  EXPECT_THROW(OpenObjectStore(root_ / "run")->ListObjects(""), StoreUnavailableError);
  store_->PutBytes("key", {});
  EXPECT_TRUE(store_->FindObject("key"));
  remove_all(root_);
  EXPECT_THROW(store_->FindObject("key"), StoreUnavailableError);
  EXPECT_THROW(store_->PutBytes("key", {}), StoreUnavailableError);
}

TEST_F(DirectoryStoreTest, RefusesKeysOutsideTheDirectory) {
  for (const char* key : {"../key", "/key", "a/../../key", ""}) {
    EXPECT_ERROR(Error, store_->PutBytes(key, {}), "has an empty part");
  }
}

TEST_F(DirectoryStoreTest, UploadsWhileAnotherThreadEmptiesTheDirectory) {
  const auto put_and_delete = [&](const std::string& key) {
    for (int index = 0; index < 30; ++index) {
      store_->PutBytes(key, {});
      EXPECT_TRUE(store_->FindObject(key));
      store_->DeleteObject(key);
    }
  };
  const std::jthread thread(put_and_delete, "a/b/1");
  put_and_delete("a/b/2");
}

TEST_F(DirectoryStoreTest, CancelsARunningUpload) {
  const auto source = [&](int64_t, std::span<uint8_t>) { store_->CancelRequests(); };
  EXPECT_ERROR(Error, store_->PutObject("key", 2 * kMaxSourceRangeBytes, source), "cancelled");
  EXPECT_TRUE(is_empty(root_));
}

}  // namespace
}  // namespace farpipe
