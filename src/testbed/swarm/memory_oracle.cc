#include "swarm/memory_oracle.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "base/random.h"

namespace cutover::swarm {
namespace {

MutableByteSpan AsWritableBytes(std::span<Stamp> words) {
  return {reinterpret_cast<uint8_t*>(words.data()), words.size_bytes()};
}

Stamp LoadSlot(const Vcpu& vcpu, PageIndex page, size_t slot) {
  Stamp value = 0;
  vcpu.Load(GetSlotAddress(page, slot), AsWritableBytes({&value, 1}));
  return value;
}

void CheckWholeWrite(const GuestContext& guest, PageIndex page, size_t slot, Stamp stamp) {
  const std::vector<Stamp> expected = CreateSlotContent(stamp);
  std::vector<Stamp> actual(expected.size());
  guest.vcpu.Load(GetSlotAddress(page, slot), AsWritableBytes(actual));
  if (actual != expected) guest.Report("P2: page {} holds a part of write {}", page, stamp);
}

void CheckClearedSlot(const GuestContext& guest, PageIndex page, size_t peer) {
  const Stamp cleared = guest.model.peers[peer].cleared_writes[page];
  std::array<Stamp, (kSlotBytes / sizeof(Stamp)) - 1> words;
  guest.vcpu.Load(GetSlotAddress(page, peer) + sizeof(Stamp), AsWritableBytes(words));
  if (std::ranges::any_of(words, [&](Stamp word) { return word != 0 && word <= cleared; })) {
    guest.Report("page {} holds bytes that it cleared after vm {}'s write {}", page,
                 GetGuestId(peer), cleared);
  }
}

void CheckPeerSlots(const GuestContext& guest, size_t peer) {
  const PeerModel& writer = guest.GetPeer(peer).peers[guest.index];
  PerSharedPage& seen = guest.model.peers[peer].seen_writes;
  for (PageIndex page = 0; page < kSharedPageCount; ++page) {
    const Stamp value = LoadSlot(guest.vcpu, page, peer);
    const Stamp min_value = std::max(seen[page], writer.acknowledged_writes[page]);
    if (value < min_value || value > writer.issued_writes[page]) {
      guest.Report("P2: page {} holds vm {}'s write {}; seen {}, acknowledged {}, issued {}", page,
                   GetGuestId(peer), value, seen[page], writer.acknowledged_writes[page],
                   writer.issued_writes[page]);
    } else if (value != seen[page]) {
      CheckWholeWrite(guest, page, peer, value);
    }
    seen[page] = value;
  }
  const Stamp latest = std::ranges::max(seen);
  for (const OutstandingCall& call : guest.GetPeer(peer).calls) {
    if (call.kind != CallKind::kWrite || call.peer != guest.index || call.must_fail) continue;
    if (call.stamp < latest && seen[call.remote_index] < call.stamp) {
      guest.Report("P2: vm {}'s write {} overtook its write {}", GetGuestId(peer), latest,
                   call.stamp);
    }
  }
}

}  // namespace

std::vector<Stamp> CreateSlotContent(Stamp stamp) {
  Random random(stamp);
  const size_t word_count =
      random.DrawBool(0.8) ? 1 : 1 + random.DrawBelow(kSlotBytes / sizeof(Stamp));
  std::vector<Stamp> content(word_count, stamp);
  return content;
}

void CheckSharedPages(const GuestContext& guest) {
  for (size_t peer = 0; peer < guest.GetGuestCount(); ++peer) {
    if (peer != guest.index) CheckPeerSlots(guest, peer);
  }
  for (PageIndex page = 0; page < kSharedPageCount; ++page) {
    const Stamp value = LoadSlot(guest.vcpu, page, guest.index);
    if (value != guest.model.own_slots[page]) {
      guest.Report("page {} holds its own store {}, expected {}", page, value,
                   guest.model.own_slots[page]);
    }
  }
}

void CheckOwnStores(const GuestContext& guest) {
  for (PageIndex page = 0; page < kSharedPageCount; ++page) {
    for (size_t peer = 0; peer < guest.GetGuestCount(); ++peer) CheckClearedSlot(guest, page, peer);
  }
  for (size_t index = 0; index < guest.model.page_seeds.size(); ++index) {
    std::array<uint8_t, kPageSize> expected{};
    std::array<uint8_t, kPageSize> actual;
    const uint64_t seed = guest.model.page_seeds[index];
    if (seed != 0) GeneratePattern(seed, expected);
    guest.vcpu.Load((kSharedPageCount + index) * kPageSize, actual);
    if (actual != expected) {
      guest.Report("page {} does not hold the pattern {}", kSharedPageCount + index, seed);
    }
  }
}

void CheckRevokeResult(const GuestContext& guest, GrantRef ref, ResultCode code) {
  const size_t peer = guest.model.grants[ref].value_or(GrantModel()).peer;
  const GuestModel& mapper = guest.GetPeer(peer);
  const bool is_mapped = std::ranges::any_of(mapper.mappings, [&](const MappingModel& mapping) {
    return mapping.grant.peer == guest.index && mapping.ref == ref;
  });
  const bool is_changing = std::ranges::any_of(mapper.calls, [&](const OutstandingCall& call) {
    return (call.kind == CallKind::kMap || call.kind == CallKind::kUnmap) &&
           call.peer == guest.index && call.remote_index == ref;
  });
  const bool is_expected = code == ResultCode::kOk
                               ? !is_mapped
                               : code == ResultCode::kGrantInUse && (is_mapped || is_changing);
  if (!is_expected && !guest.IsEitherGone(peer)) {
    guest.Report("revoking grant {} gave {}, and vm {} has is_mapped {}", ref, GetResultName(code),
                 GetGuestId(peer), is_mapped);
  }
}

void RecordMapResult(const GuestContext& guest, const OutstandingCall& call, ResultCode code) {
  if (code == ResultCode::kInvalidGrant) return;
  const std::optional<GrantModel>& grant = guest.GetPeer(call.peer).grants[call.remote_index];
  if (code == ResultCode::kOk && grant && grant->peer == guest.index) {
    guest.model.mappings.push_back(
        {call.local_index, call.remote_index, {call.peer, grant->page, grant->is_writable}});
  } else if (!guest.IsEitherGone(call.peer)) {
    guest.Report("mapping grant {} of vm {} gave {}", call.remote_index, GetGuestId(call.peer),
                 GetResultName(code));
  }
}

void RecordWriteResult(const GuestContext& guest, const OutstandingCall& call, ResultCode code) {
  if (code != (call.must_fail ? ResultCode::kReadOnly : ResultCode::kOk)) {
    if (code == ResultCode::kOk || !guest.IsEitherGone(call.peer)) {
      guest.Report("write {} ended with {}", call.stamp, GetResultName(code));
    }
  } else if (code == ResultCode::kOk) {
    Stamp& acknowledged = guest.model.peers[call.peer].acknowledged_writes[call.remote_index];
    acknowledged = std::max(acknowledged, call.stamp);
  }
}

void CheckReadResult(const GuestContext& guest, const OutstandingCall& call,
                     const Completion& completion) {
  Stamp value = 0;
  if (!completion.result.IsOk() || completion.data.size() != call.length) {
    if (completion.result.IsOk() || !guest.IsEitherGone(call.peer)) {
      guest.Report("read {} ended with {} and {} bytes", call.stamp,
                   GetResultName(completion.result.code), completion.data.size());
    }
    return;
  }
  std::memcpy(&value, completion.data.data(), sizeof(value));
  const Stamp max_value =
      call.slot == guest.index ? call.floor : guest.GetPeer(call.peer).own_slots[call.remote_index];
  if (value < call.floor || value > max_value) {
    guest.Report("P2: read {} of vm {}'s page {} returned {}, expected {} to {}", call.stamp,
                 GetGuestId(call.peer), call.remote_index, value, call.floor, max_value);
  }
}

}  // namespace cutover::swarm
