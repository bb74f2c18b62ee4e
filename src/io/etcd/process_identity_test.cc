#include "etcd/process_identity.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "etcd/test_cluster.h"
#include "process/process.h"

namespace cutover {
namespace {

records::ProcessIdentity ReadOwnIdentity() {
  records::ProcessIdentity identity = GetValueOrAbort(ReadProcessIdentity(getpid()));
  identity.set_machine_id("machine");
  return identity;
}

TEST(ProcessIdentityTest, ProvesDeathOfAKilledProcessButNotOfAPausedOne) {
  const records::ProcessIdentity self = ReadOwnIdentity();
  const ProcessId child =
      GetValueOrAbort(StartProcess({.arguments = {"/bin/sleep", "600"}, .log_file = "/dev/null"}));
  const records::ProcessIdentity other = GetValueOrAbort(ReadProcessIdentity(child.pid));
  siginfo_t status{};

  ASSERT_EQ(SignalProcess(child, SIGSTOP), absl::OkStatus());
  waitid(P_PID, child.pid, &status, WSTOPPED);
  EXPECT_FALSE(IsProvedDead(other, self));

  ASSERT_EQ(SignalProcess(child, SIGKILL), absl::OkStatus());
  waitid(P_PID, child.pid, &status, WEXITED | WNOWAIT);
  EXPECT_TRUE(IsProvedDead(other, self)) << "as a zombie";
  waitpid(child.pid, nullptr, 0);
  EXPECT_TRUE(IsProvedDead(other, self));
}

TEST(ProcessIdentityTest, ReusedPidProvesDeathOnlyInTheSamePidNamespace) {
  const records::ProcessIdentity self = ReadOwnIdentity();
  records::ProcessIdentity other = self;
  other.set_start_ticks(self.start_ticks() - 1);
  EXPECT_TRUE(IsProvedDead(other, self));
  other.set_pid_namespace(self.pid_namespace() + 1);
  EXPECT_FALSE(IsProvedDead(other, self));
}

TEST(ProcessIdentityTest, NewBootProvesDeathOnlyOnTheSameMachine) {
  records::ProcessIdentity self = ReadOwnIdentity();
  records::ProcessIdentity other = self;
  other.set_boot_id("earlier");
  EXPECT_TRUE(IsProvedDead(other, self));
  other.set_machine_id("another");
  EXPECT_FALSE(IsProvedDead(other, self));
  other.clear_machine_id();
  self.clear_machine_id();
  EXPECT_FALSE(IsProvedDead(other, self));
  EXPECT_FALSE(IsProvedDead({}, self));
}

}  // namespace
}  // namespace cutover
