#pragma once

#include <atomic>
#include <memory>

#include "event_loop/loop_thread.h"
#include "hypervisor/guest_memory.h"
#include "memory/memory_reserve.h"

namespace cutover {

// Each reads or writes a word that a runner may change at the same time, exactly once.
template <typename Word>
Word LoadShared(const Word& word) {
  return __atomic_load_n(&word, __ATOMIC_SEQ_CST);
}

template <typename Word>
void StoreShared(Word& word, std::type_identity_t<Word> value) {
  std::atomic_ref(word).store(value);
}

template <typename Word>
Word TakeShared(Word& word) {
  return LoadShared(word) == 0 ? 0 : std::atomic_ref(word).exchange(0);
}

void WakeFutex(uint32_t& word);

// A range of a memfd that the daemon and runners map. `reclaim_thread` frees its pages.
class SharedMemory final : public GuestMemory {
 public:
  static absl::StatusOr<std::shared_ptr<SharedMemory>> Create(
      uint64_t size_bytes, std::shared_ptr<LoopThread> reclaim_thread);

  // `pages` may be longer than `size_bytes`.
  SharedMemory(SharedPages pages, uint64_t size_bytes, bool is_populated,
               std::shared_ptr<LoopThread> reclaim_thread);
  SharedMemory(const SharedMemory&) = delete;
  SharedMemory& operator=(const SharedMemory&) = delete;
  ~SharedMemory() override;

  uint64_t GetSizeBytes() const override { return bytes_.size(); }
  uint8_t* GetData() const override { return bytes_.data(); }
  void Read(uint64_t address, MutableByteSpan output) const override;
  void Write(uint64_t address, ByteSpan bytes) override;
  void Fill(uint64_t address, uint32_t length, uint64_t seed) override;

  PageIndex SkipUntouchedPages(PageIndex start) const override;
  void RemoveHoles(std::vector<PageIndex>& pages) const override;
  void PopulateFrom(PageIndex first_page) override;

  int GetDescriptor() const { return pages_.file->Get(); }
  uint64_t GetFileOffset() const { return pages_.file_offset; }
  // The first address from `address` on that is not in a hole. It may be past the end.
  uint64_t FindData(uint64_t address) const;
  // The bytes for which the kernel has yet to allocate pages.
  uint64_t MeasureHoleBytes() const;

 private:
  SharedPages pages_;
  MutableByteSpan bytes_;
  bool is_populated_;
  std::shared_ptr<LoopThread> reclaim_thread_;
};

}  // namespace cutover
