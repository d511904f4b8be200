#include "data/data_pattern.h"

#include "data/test_files.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;

class DataPatternTest : public FileTest {
 protected:
  DataPatternTest() {
    for (const char* name : {"t/a.npy", "t/b/p.npy", "t/c[1]/2024/p.npy", "t/c[1]/notes.txt",
                             "t/.cache/p.npy", "t/b/.p.npy", "t/d.npy/q.npy", "mount/r.npy"}) {
      fs::create_directories(fs::path(GetPath(name)).parent_path());
      WriteFile(name, "");
    }
  }

  std::vector<std::string> Expand(std::string_view pattern) const {
    std::vector<std::string> paths = ExpandPattern(GetPath(pattern));
    for (std::string& path : paths) path.erase(0, GetPath("").size());
    return paths;
  }
};

TEST_F(DataPatternTest, DoubleStarMatchesAnyDepthButNoHiddenName) {
  EXPECT_THAT(Expand("t/**/*.npy"),
              ElementsAre("t/a.npy", "t/b/p.npy", "t/c[1]/2024/p.npy", "t/d.npy/q.npy"));
  EXPECT_EQ(Expand("t/**/**/*.npy"), Expand("t/**/*.npy"));
  EXPECT_THAT(Expand("*/**/2024/**/p.npy"), ElementsAre("t/c[1]/2024/p.npy"));
  EXPECT_THAT(Expand("t/c*/**"), ElementsAre("t/c[1]/2024/p.npy", "t/c[1]/notes.txt"));
  EXPECT_THAT([&] { Expand("t/**/*.bin"); }, ThrowsError("no file matches"));
}

TEST_F(DataPatternTest, DoubleStarVisitsEachDirectoryOnce) {
  fs::create_directory_symlink("..", GetPath("t/b/loop"));
  fs::create_directory_symlink("c[1]/2024", GetPath("t/a_latest"));
  fs::create_directory_symlink("../mount", GetPath("t/z"));
  EXPECT_THAT(Expand("t/**/*.npy"), ElementsAre("t/a.npy", "t/b/p.npy", "t/c[1]/2024/p.npy",
                                                "t/d.npy/q.npy", "t/z/r.npy"));
}

TEST_F(DataPatternTest, LegacyPatternMatchesOneLevel) {
  EXPECT_THAT(Expand(GetLegacyPattern("t/**/*.npy")), ElementsAre("t/b/p.npy", "t/d.npy/q.npy"));
  EXPECT_EQ(GetLegacyPattern("a\\**/**/b"), "a\\**/*/b");
}

}  // namespace
}  // namespace farpipe
