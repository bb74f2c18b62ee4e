#include <fmt/format.h>

#include <algorithm>
#include <forward_list>
#include <set>

#include "verify/final_state.h"
#include "workload/image.h"

namespace cutover {
namespace {

// What a ring's indexes imply of the rest of its area.
RingArea GetExpectedRing(const RingArea& actual, uint64_t channel_seed) {
  RingArea expected;
  RingHeader& header = expected.shared.header;
  header = actual.shared.header;
  header.request_event = header.response_producer;
  header.response_event = header.response_consumer;
  header.padding = 0;
  for (uint32_t age = 1; age <= kRingSlotCount; ++age) {
    if (age <= header.request_producer) {
      const uint32_t index = header.request_producer - age;
      const uint32_t slot = index % kRingSlotCount;
      expected.shared.requests[slot] = GetRingRequest(channel_seed, index);
      if (index >= header.response_consumer) {
        expected.request_times[slot] = actual.request_times[slot];
      }
    }
    if (age <= header.response_producer) {
      const uint32_t index = header.response_producer - age;
      expected.shared.responses[index % kRingSlotCount] =
          GetRingResponse(GetRingRequest(channel_seed, index));
    }
  }
  return expected;
}

// The writes to one data page, oldest first, less most of those that later ones cover entirely.
struct PageWrites {
  void AddEarlier(const PatternWrite& write, bool is_acknowledged) {
    if (!is_acknowledged) {
      unacknowledged.push_front(write);
      return;
    }
    const uint32_t end = write.offset + write.length;
    if (write.offset >= covered_begin && end <= covered_end) return;
    acknowledged.push_front(write);
    if (covered_begin == covered_end) covered_begin = covered_end = write.offset;
    if (write.offset <= covered_end && end >= covered_begin) {
      covered_begin = std::min(covered_begin, write.offset);
      covered_end = std::max(covered_end, end);
    }
  }

  std::forward_list<PatternWrite> acknowledged;
  // Left by a peer that was lost. Any prefix of them may have been applied.
  std::forward_list<PatternWrite> unacknowledged;
  // A range that `acknowledged` covers.
  uint32_t covered_begin = 0;
  uint32_t covered_end = 0;
};

class MemoryCheck {
 public:
  MemoryCheck(const FinalState& state, PageModel& model)
      : state_(state),
        layout_(state.layout),
        memory_(*state.inspection.memory),
        model_(model),
        scenario_seed_(state.topology.GetScenario().seed),
        image_seed_(DeriveSeed(scenario_seed_, SeedUse::kImage, state.layout.vm)) {}

  // The program keeps a checksum of its own stores to the tables in a register.
  void CheckTables() const {
    std::vector<uint8_t> tables(uint64_t{layout_.first_channel_page} * kPageSize);
    memory_.Read(0, tables);
    if (GetChecksum(0, tables) - GetChecksum(0, BuildTables(state_.topology, layout_)) !=
        state_.registers.table_checksum) {
      state_.AddViolation(ViolationKind::kMemoryMismatch,
                          fmt::format("its tables in pages 0 to {} do not have their checksum",
                                      layout_.first_channel_page - 1));
    }
  }

  void CheckChannelPages() {
    uint64_t answered_count = 0;
    for (uint32_t index = 0; index < state_.inbound.size(); ++index) {
      answered_count += CheckRingPage(index);
      if (state_.inbound[index].exemption.has_missing_claims == 0) CheckDataPages(index);
    }
    if (answered_count != state_.registers.answered_request_count) {
      state_.AddViolation(ViolationKind::kMemoryMismatch,
                          fmt::format("its ring pages show {} consumed responses; expected {}",
                                      answered_count, state_.registers.answered_request_count));
    }
  }

  void CheckBulkPages() {
    const uint64_t store_seed = DeriveSeed(scenario_seed_, SeedUse::kStores, layout_.vm);
    const PageIndex working_set_start = layout_.page_count - layout_.working_set_page_count;
    std::vector<PatternWrite> last_stores(layout_.working_set_page_count);
    const uint64_t store_count = state_.registers.done_store_count;
    for (uint64_t index = store_count - std::min<uint64_t>(store_count, last_stores.size());
         index < store_count; ++index) {
      const PatternWrite store = GetStore(layout_, store_seed, index);
      last_stores[store.page - working_set_start] = store;
    }
    for (PageIndex page = layout_.GetFirstBulkPage(); page < layout_.page_count; ++page) {
      LoadImagePage(model_, page, 0);
      if (page >= working_set_start) ApplyWrite(model_, last_stores[page - working_set_start]);
      if (!model_.Matches(memory_, page)) AddMismatch(page);
    }
  }

 private:
  static void ApplyWrite(PageModel& model, const PatternWrite& write) {
    if (write.length > 0) model.Fill(write.offset, write.length, write.seed);
  }

  void LoadImagePage(PageModel& model, PageIndex page, PortNumber ring_port) const {
    if (std::array<uint8_t, kPageSize> bytes;
        ReadCorpusPage(state_.topology, layout_, memory_, page, ring_port, bytes)) {
      return model.Write(0, bytes);
    }
    if (page < layout_.first_resident_page || ring_port != 0) model.Clear();
    FillImagePage(
        layout_, image_seed_, page, ring_port,
        [&](uint32_t offset, uint32_t length, uint64_t seed) { model.Fill(offset, length, seed); });
  }

  void AddMismatch(PageIndex page) const {
    state_.AddViolation(ViolationKind::kMemoryMismatch,
                        fmt::format("page {} does not hold the expected bytes", page));
  }

  // Returns the number of responses that the ring has consumed.
  uint32_t CheckRingPage(uint32_t index) {
    const PortNumber port = index + 1;
    const auto actual = state_.Load<RingArea>(layout_.GetRingAddress(index));
    const uint32_t stamp = state_.inbound[index].claim.acknowledged_stamp;
    if (GetStampDistance(actual.shared.header.stamps[stamp % kStampSlotCount], stamp) < 0) {
      state_.AddViolation(ViolationKind::kLostWrite,
                          fmt::format("the ring page of port {} lacks stamp {}", port, stamp));
    }
    const RingArea expected =
        GetExpectedRing(actual, GetChannelSeed(scenario_seed_, layout_.vm, port));
    if (!HaveSameBytes(actual, expected)) {
      state_.AddViolation(ViolationKind::kRingError,
                          fmt::format("the slots of port {} disagree with its indexes", port));
    }
    const PageIndex page = layout_.GetRingPage(index);
    LoadImagePage(model_, page, port);
    if (!HaveSameBytes(actual, RingArea{})) {
      model_.Write(GetRingOffset(port), ViewBytes(actual));
    }
    if (!model_.Matches(memory_, page)) AddMismatch(page);
    return actual.shared.header.response_consumer;
  }

  void CheckDataPages(uint32_t index) {
    const ChannelClaim& claim = state_.inbound[index].claim;
    const uint32_t page_count = layout_.inbound.GetDataPageCount(index);
    if (page_count == 0) return;
    const uint64_t seed = GetChannelSeed(scenario_seed_, layout_.vm, index + 1);
    std::vector<PageWrites> pages(page_count);
    const uint32_t write_count = std::max(claim.issued_write_count, claim.acknowledged_write_count);
    for (uint32_t write_index = write_count; write_index-- > 0;) {
      const PatternWrite write =
          layout_.inbound.IsProbe(index)
              ? GetProbeWrite(seed, write_index)
              : GetGrantWrite(state_.topology.GetScenario().traffic, seed, page_count, write_index);
      pages[write.page].AddEarlier(write, write_index < claim.acknowledged_write_count);
    }
    for (uint32_t offset = 0; offset < page_count; ++offset) {
      CheckDataPage(index, layout_.GetRingPage(index) + 1 + offset, pages[offset]);
    }
  }

  void CheckDataPage(uint32_t index, PageIndex page, const PageWrites& writes) {
    LoadImagePage(model_, page, 0);
    for (const PatternWrite& write : writes.acknowledged) ApplyWrite(model_, write);
    if (model_.Matches(memory_, page)) return;
    for (const PatternWrite& write : writes.unacknowledged) {
      ApplyWrite(model_, write);
      if (model_.Matches(memory_, page)) return;
    }
    const size_t lost_count = CountLostWrites(page, writes.acknowledged);
    if (lost_count == 0) {
      AddMismatch(page);
      return;
    }
    state_.AddViolation(
        ViolationKind::kLostWrite,
        fmt::format("page {} of port {} lacks {} writes that were acknowledged to {}", page,
                    index + 1, lost_count,
                    state_.topology.GetVmName(state_.inbound[index].initiator)),
        lost_count);
  }

  // The writes that were the last to a byte which does not hold their value.
  size_t CountLostWrites(PageIndex page, const std::forward_list<PatternWrite>& writes) const {
    BytePageModel expected;
    std::vector<const PatternWrite*> last_writers(kPageSize);
    for (const PatternWrite& write : writes) {
      ApplyWrite(expected, write);
      std::fill_n(last_writers.begin() + write.offset, write.length, &write);
    }
    const auto actual = state_.Load<std::array<uint8_t, kPageSize>>(uint64_t{page} * kPageSize);
    std::set<const PatternWrite*> lost_writes;
    for (size_t offset = 0; offset < kPageSize; ++offset) {
      if (last_writers[offset] != nullptr && actual[offset] != expected.GetBytes()[offset]) {
        lost_writes.insert(last_writers[offset]);
      }
    }
    return lost_writes.size();
  }

  const FinalState& state_;
  const VmLayout& layout_;
  const GuestMemory& memory_;
  PageModel& model_;
  const uint64_t scenario_seed_;
  const uint64_t image_seed_;
};

}  // namespace

void CheckMemory(const FinalState& state, PageModel& model) {
  MemoryCheck check(state, model);
  check.CheckTables();
  check.CheckChannelPages();
  check.CheckBulkPages();
}

}  // namespace cutover
