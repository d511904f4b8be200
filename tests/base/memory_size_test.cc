#include "base/memory_size.h"

#include <gtest/gtest.h>

#include "base/cgroup.h"
#include "base/cpu_count.h"
#include "base/text_file.h"
#include "support/temporary_directory.h"

namespace farpipe {
namespace {

class CgroupLimitTest : public testing::Test {
 protected:
  void WriteFile(const std::string& name, std::string_view text) {
    std::filesystem::create_directories((root_.path() / name).parent_path());
    WriteTextFile(root_.path() / name, text);
  }

  size_t ReadLimit() const { return ReadCgroupMemoryLimitBytes(root_.path()); }

  TemporaryDirectory root_;
};

TEST_F(CgroupLimitTest, IsAbsentWithoutFilesOrWithMax) {
  EXPECT_EQ(ReadLimit(), SIZE_MAX);
  WriteFile("proc/self/cgroup", "0::/\n");
  WriteFile("sys/fs/cgroup/memory.max", "max\n");
  EXPECT_EQ(ReadLimit(), SIZE_MAX);
}

TEST_F(CgroupLimitTest, IsTheLeastOfTheGroupAndItsAncestors) {
  WriteFile("proc/self/cgroup", "0::/system.slice/farpipe.service\n");
  WriteFile("sys/fs/cgroup/system.slice/farpipe.service/memory.max", "3000\n");
  WriteFile("sys/fs/cgroup/user.slice/memory.max", "1000\n");
  EXPECT_EQ(ReadLimit(), 3000);
  WriteFile("sys/fs/cgroup/system.slice/memory.max", "2000\n");
  EXPECT_EQ(ReadLimit(), 2000);
}

TEST_F(CgroupLimitTest, IncludesTheThrottlingLimit) {
  WriteFile("proc/self/cgroup", "0::/\n");
  WriteFile("sys/fs/cgroup/memory.max", "3000\n");
  WriteFile("sys/fs/cgroup/memory.high", "2000\n");
  EXPECT_EQ(ReadLimit(), 2000);
}

// A container sees its own group at the mount point, under the host's name for it.
TEST_F(CgroupLimitTest, IsReadInAVersion1Container) {
  WriteFile("proc/self/cgroup", "5:cpu,cpuacct:/docker/abc\n4:memory:/docker/abc\n0::/\n");
  WriteFile("sys/fs/cgroup/memory/memory.limit_in_bytes", "4096\n");
  EXPECT_EQ(ReadLimit(), 4096);
}

TEST_F(CgroupLimitTest, CpuQuotaIsRoundedUpAndInherited) {
  WriteFile("proc/self/cgroup", "0::/pod/container\n");
  WriteFile("sys/fs/cgroup/pod/container/cpu.max", "max 100000\n");
  EXPECT_EQ(CountUsableCpus(root_.path()), CountAvailableCpus());
  WriteFile("sys/fs/cgroup/pod/container/cpu.max", "150000 100000\n");
  EXPECT_EQ(CountUsableCpus(root_.path()), std::min(2, CountAvailableCpus()));
  WriteFile("sys/fs/cgroup/pod/cpu.max", "20000 100000\n");
  EXPECT_EQ(CountUsableCpus(root_.path()), 1);
}

TEST_F(CgroupLimitTest, CpuQuotaIsReadInAVersion1Container) {
  WriteFile("proc/self/cgroup", "5:cpu,cpuacct:/docker/abc\n");
  WriteFile("sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000\n");
  WriteFile("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "-1\n");
  EXPECT_EQ(CountUsableCpus(root_.path()), CountAvailableCpus());
  WriteFile("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "100000\n");
  EXPECT_EQ(CountUsableCpus(root_.path()), 1);
}

}  // namespace
}  // namespace farpipe
