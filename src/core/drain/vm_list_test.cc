#include "drain/vm_list.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/random.h"
#include "directory/store/memory_database.h"
#include "drain/drain_snapshot.h"

namespace cutover {
namespace {

class VmListTest : public testing::Test {
 protected:
  void AddVm(const std::string& group = "") {
    v1::VmDrainStatus& vm = vms_[++last_id_];
    vm.set_id(last_id_);
    vm.set_name(fmt::format("tenant-0123456789abcdef-web-{}", last_id_));
    vm.set_memory_bytes(uint64_t{1} << (30 + (last_id_ % 3)));
    vm.set_anti_affinity_group(group);
    vm.set_wait_reason(v1::WAIT_REASON_QUEUED);
    vm.set_wait_detail("max_in_flight is 4");
  }

  // Returns the number of bytes written, and checks that a reader gets the whole report.
  size_t Publish() {
    records::HostReport report;
    report.set_format_version(kRecordFormatVersion);
    report.set_omitted_vm_count(0);
    report.add_drains();
    report.add_unlisted_vms()->set_vm_count(1);
    for (const auto& [id, vm] : vms_) *report.add_vms() = vm;
    stored_ = report;
    Transaction write{.on_success = writer_.ExtractVms(stored_)};
    write.on_success.push_back(StoreOperation::Put(GetReportKey("a"), stored_.SerializeAsString()));
    EXPECT_TRUE(database_.Execute(write).ok());

    DrainSnapshot snapshot;
    for (const auto& [key, entry] : database_.CreateBackup().entries)
      EXPECT_TRUE(snapshot.AddEntry({key, entry.value}).ok());
    HostEntry& host = snapshot.hosts.at("a");
    RestoreVms(host.vm_list_segments, host.report);
    EXPECT_TRUE(host.report.SerializeAsString() == report.SerializeAsString());
    return write.CountBytes();
  }

  // As the planner of version 0.6.0 counts them.
  size_t CountStoredVms() const {
    size_t count = stored_.vms_size() + stored_.omitted_vm_count();
    for (const auto& vm_class : stored_.unlisted_vms()) count += vm_class.vm_count();
    return count - 1;
  }

  MemoryDatabase database_;
  VmListWriter writer_{GetReportKey("a")};
  std::map<uint64_t, v1::VmDrainStatus> vms_;
  records::HostReport stored_;
  uint64_t last_id_ = 0;
};

TEST_F(VmListTest, ReaderGetsEachReportOfARandomHistory) {
  Random random(1);
  for (int step = 0; step < 3000; ++step) {
    const uint64_t choice = random.DrawBelow(10);
    if (vms_.empty() || choice < (step / 300 % 2 == 0 ? 5 : 1)) {
      AddVm(random.DrawBool(0.8) ? fmt::format("{:060}", step) : "");
    } else if (const auto vm = std::next(vms_.begin(), random.DrawBelow(vms_.size())); choice < 7) {
      vms_.erase(vm);
    } else {
      vm->second.set_wait_reason(static_cast<v1::WaitReason>(1 + random.DrawBelow(6)));
      vm->second.set_wait_detail(std::to_string(random.DrawBelow(2)));
      vm->second.set_destination(vm->second.wait_reason() == v1::WAIT_REASON_MIGRATING ? "b" : "");
    }
    if (random.DrawBool(0.01)) writer_ = VmListWriter(GetReportKey("a"));
    Publish();
    ASSERT_EQ(CountStoredVms(), vms_.size());
    ASSERT_EQ(stored_.vms().empty(), vms_.empty());
  }
  vms_.clear();
  Publish();
  EXPECT_EQ(database_.CreateBackup().entries.size(), 1);
}

TEST_F(VmListTest, ChangeCostsTheSameOnAnyHost) {
  for (const size_t vm_count : {40, 1000}) {
    while (vms_.size() < vm_count) AddVm();
    Publish();
    constexpr size_t kChangeCount = 600;
    size_t size_bytes = 0;
    for (size_t index = 0; index < kChangeCount; ++index) {
      vms_.erase(vms_.begin());
      AddVm();
      size_bytes += Publish();
    }
    EXPECT_LT(size_bytes / kChangeCount, 400) << vm_count;

    for (auto& [id, vm] : vms_) vm.set_wait_detail("the drain is paused");
    EXPECT_LT(Publish(), 200);
    for (auto& [id, vm] : vms_) vm.set_wait_detail("max_in_flight is 4");
  }
}

}  // namespace
}  // namespace cutover
