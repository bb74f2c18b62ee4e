#include "memory/memory_limits.h"

#include <gmock/gmock.h>

#include "memory/test_system_files.h"

namespace cutover {
namespace {

using testing::HasSubstr;

class MemoryLimitsTest : public testing::Test, protected TestSystemFiles {
 protected:
  void SetProcessMemory(uint64_t mapped_mib, uint64_t resident_mib) {
    mapped_bytes_ = mapped_mib * kMiB;
    WriteProcessMemory(mapped_mib, resident_mib);
  }

  std::string GetRefusal(uint64_t size_mib, MemoryPolicy policy = MemoryPolicy::kReserve) const {
    return std::string(
        CheckMemoryLimits({size_mib * kMiB, mapped_bytes_, policy}, GetRoot()).message());
  }

 private:
  uint64_t mapped_bytes_ = 0;
};

TEST_F(MemoryLimitsTest, LeavesHeadroomOnTheMachine) {
  EXPECT_EQ(GetRefusal(900), "");
  EXPECT_THAT(GetRefusal(1000), HasSubstr("the machine"));
  EXPECT_EQ(GetRefusal(100'000, MemoryPolicy::kOvercommit), "");
  WriteFile("proc/meminfo", "MemAvailable: 1024 kB\n");
  EXPECT_THAT(GetRefusal(1, MemoryPolicy::kOvercommit), HasSubstr("the machine"));
}

TEST_F(MemoryLimitsTest, CountsThePagesThatResidentGuestsHaveNotWritten) {
  SetProcessMemory(600, 600);
  EXPECT_EQ(GetRefusal(600), "");
  SetProcessMemory(600, 100);
  EXPECT_THAT(GetRefusal(600), HasSubstr("the machine"));
}

TEST_F(MemoryLimitsTest, AppliesTheLimitOfAParentCgroupWithoutItsPageCache) {
  WriteFile("proc/self/cgroup", "0::/slice/service\n");
  WriteFile("sys/fs/cgroup/slice/service/memory.max", "max\n");
  WriteFile("sys/fs/cgroup/slice/memory.max", std::to_string(400 * kMiB));
  WriteFile("sys/fs/cgroup/slice/memory.current", std::to_string(400 * kMiB));
  WriteFile("sys/fs/cgroup/slice/memory.stat",
            fmt::format("anon 1\ninactive_file {0}\nactive_file {0}\n", 100 * kMiB));
  EXPECT_EQ(GetRefusal(100), "");
  EXPECT_THAT(GetRefusal(150), HasSubstr("slice/memory.max"));
}

TEST_F(MemoryLimitsTest, OvercommitsOnlyACgroupThatOtherProcessesShare) {
  WriteFile("proc/self/cgroup", "5:cpu:/\n4:memory:/host\n0::/\n");
  WriteFile("sys/fs/cgroup/memory/host/memory.limit_in_bytes", std::to_string(200 * kMiB));
  WriteFile("sys/fs/cgroup/memory/host/cgroup.procs", "10\n11\n");
  EXPECT_EQ(GetRefusal(300, MemoryPolicy::kOvercommit), "");
  WriteFile("sys/fs/cgroup/memory/host/cgroup.procs", "10\n");
  EXPECT_THAT(GetRefusal(300, MemoryPolicy::kOvercommit), HasSubstr("memory.limit_in_bytes"));
}

}  // namespace
}  // namespace cutover
