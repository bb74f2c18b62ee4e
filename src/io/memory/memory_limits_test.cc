#include "memory/memory_limits.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>

#include "base/units.h"
#include "tls/test_directory.h"

namespace cutover {
namespace {

using testing::HasSubstr;

class MemoryLimitsTest : public testing::Test {
 protected:
  void SetUp() override {
    SetProcessMemory(0, 0);
    WriteFile("proc/meminfo", "MemTotal: 9999999 kB\nMemAvailable:  1048576 kB\n");
  }

  void WriteFile(const std::string& name, const std::string& text) const {
    const std::filesystem::path path = root_ / name;
    std::filesystem::create_directories(path.parent_path());
    std::ofstream(path) << text;
  }

  void SetProcessMemory(uint64_t mapped_mib, uint64_t resident_mib) {
    mapped_bytes_ = mapped_mib * kMiB;
    WriteFile("proc/self/statm", fmt::format("{0} {1} 0 0 0 {0} 0", mapped_bytes_ / getpagesize(),
                                             resident_mib * kMiB / getpagesize()));
  }

  std::string GetRefusal(uint64_t size_mib, MemoryPolicy policy = MemoryPolicy::kReserve) const {
    return std::string(
        CheckMemoryLimits({size_mib * kMiB, mapped_bytes_, policy}, root_).message());
  }

 private:
  CredentialDirectory directory_;
  std::filesystem::path root_ = directory_.GetFiles().ca_file.parent_path();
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
