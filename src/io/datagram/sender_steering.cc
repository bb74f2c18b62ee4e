#include "datagram/sender_steering.h"

#include <arpa/inet.h>

#include <algorithm>

#include "datagram/datagram.h"

namespace cutover {
namespace {

// The kernel compares each datagram's sender with this many at most.
constexpr size_t kMaxRankedPeerCount = 16;
constexpr uint32_t kFirstIoSocketIndex = static_cast<uint32_t>(SocketIndex::kHandshake) + 1;

// The first word of DatagramHeader::sender, as BPF loads it.
uint32_t GetKey(HostId peer) { return ntohl(static_cast<uint32_t>(peer)); }

}  // namespace

SenderSteering::SenderSteering(size_t thread_count, std::span<const HostId> busiest_peers)
    : thread_count_(thread_count) {
  for (const HostId peer : busiest_peers) AddPeer(peer);
}

bool SenderSteering::AddPeer(HostId peer) {
  const bool can_add = ranked_keys_.size() < kMaxRankedPeerCount &&
                       std::ranges::count(ranked_keys_, GetKey(peer)) == 0;
  if (can_add) ranked_keys_.push_back(GetKey(peer));
  return can_add;
}

size_t SenderSteering::GetThreadIndex(HostId peer) const {
  const auto ranked = std::ranges::find(ranked_keys_, GetKey(peer));
  return (ranked == ranked_keys_.end() ? GetKey(peer) : ranked - ranked_keys_.begin()) %
         thread_count_;
}

std::vector<sock_filter> SenderSteering::CreateProgram() const {
  // The first byte selects the wake socket or the handshake socket, and any other value means data.
  std::vector<sock_filter> program = {
      {.code = BPF_LD | BPF_B | BPF_ABS},
      {.code = BPF_JMP | BPF_JGE | BPF_K, .jt = 2, .k = kFirstIoSocketIndex},
      {.code = BPF_JMP | BPF_JEQ | BPF_K, .jt = 1, .k = static_cast<uint32_t>(SocketIndex::kData)},
      {.code = BPF_RET | BPF_A},
      {.code = BPF_LD | BPF_W | BPF_ABS, .k = offsetof(DatagramHeader, sender)}};
  for (uint32_t rank = 0; rank < ranked_keys_.size(); ++rank) {
    program.push_back({.code = BPF_JMP | BPF_JEQ | BPF_K, .jf = 1, .k = ranked_keys_[rank]});
    program.push_back({.code = BPF_RET | BPF_K, .k = kFirstIoSocketIndex + (rank % thread_count_)});
  }
  program.push_back({.code = BPF_ALU | BPF_MOD | BPF_K, .k = thread_count_});
  // NOLINTNEXTLINE(misc-redundant-expression): BPF_ADD and BPF_K are both 0.
  program.push_back({.code = BPF_ALU | BPF_ADD | BPF_K, .k = kFirstIoSocketIndex});
  program.push_back({.code = BPF_RET | BPF_A});
  return program;
}

}  // namespace cutover
