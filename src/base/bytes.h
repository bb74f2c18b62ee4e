#pragma once

#include <algorithm>
#include <bit>
#include <cstring>
#include <memory>
#include <string>
#include <type_traits>
#include <utility>

#include "base/ids.h"

namespace cutover {

static_assert(std::endian::native == std::endian::little, "records are copied to the wire as is");

// A struct without padding, so its bytes are its encoding. Its fields must accept any bit pattern.
template <typename T>
concept Record = std::has_unique_object_representations_v<T>;

template <Record T>
ByteSpan GetRecordBytes(const T& record) {
  return {reinterpret_cast<const uint8_t*>(&record), sizeof(T)};
}

template <Record T>
void AppendRecord(std::string& output, const T& record) {
  output += AsText(GetRecordBytes(record));
}

// Reads records and byte ranges in order. A read past the end returns false and consumes nothing.
class ByteReader {
 public:
  explicit ByteReader(ByteSpan bytes) : remaining_(bytes) {}

  bool IsEmpty() const { return remaining_.empty(); }
  ByteSpan GetRemaining() const { return remaining_; }

  template <Record T>
  bool Read(T& record) {
    if (remaining_.size() < sizeof(T)) return false;
    std::memcpy(&record, remaining_.data(), sizeof(T));
    remaining_ = remaining_.subspan(sizeof(T));
    return true;
  }

  bool ReadBytes(size_t size, ByteSpan& bytes) {
    if (remaining_.size() < size) return false;
    bytes = remaining_.first(size);
    remaining_ = remaining_.subspan(size);
    return true;
  }

 private:
  ByteSpan remaining_;
};

// Moves the first bytes of `input` into `record`. Returns false if `input` is too short.
template <Record T>
bool ConsumeRecord(ByteSpan& input, T& record) {
  ByteReader reader(input);
  const bool is_read = reader.Read(record);
  input = reader.GetRemaining();
  return is_read;
}

// A contiguous first-in, first-out buffer of less than 2 GiB. A call that adds space or frees
// storage invalidates the spans taken from it.
class ByteQueue {
 public:
  bool IsEmpty() const { return head_ == tail_; }
  uint32_t GetSize() const { return tail_ - head_; }
  ByteSpan GetBytes() const { return {data_.get() + head_, GetSize()}; }
  MutableByteSpan GetMutableBytes() { return {data_.get() + head_, GetSize()}; }

  // The storage that it holds, and the new storage that Extend(size) would allocate.
  uint32_t GetCapacity() const { return capacity_; }
  size_t GetGrowthBytes(size_t size) const {
    const size_t min_capacity = 2 * (GetSize() + size);
    return tail_ + size <= capacity_ || min_capacity <= capacity_ ? 0 : min_capacity;
  }

  // Returns the new, uninitialized bytes.
  MutableByteSpan Extend(size_t size) {
    if (tail_ + size > capacity_) MakeRoom(2 * (GetSize() + size));
    tail_ += static_cast<uint32_t>(size);
    return {data_.get() + tail_ - size, size};
  }

  // Returns uninitialized space after the last byte, for a read whose size is not yet known. Commit
  // appends a prefix of it.
  MutableByteSpan Prepare(size_t size) {
    if (tail_ + size > capacity_) MakeRoom((size_t{2} * GetSize()) + size);
    return {data_.get() + tail_, size};
  }
  void Commit(size_t size) { tail_ += static_cast<uint32_t>(size); }

  void Append(ByteSpan bytes) {
    if (!bytes.empty()) std::memcpy(Extend(bytes.size()).data(), bytes.data(), bytes.size());
  }

  // A span counts as a Record too, and must not be appended as a pointer and a size.
  template <Record T>
    requires(!std::is_convertible_v<const T&, ByteSpan>)
  void Append(const T& record) {
    std::memcpy(Extend(sizeof(T)).data(), &record, sizeof(T));
  }

  // Appends a T that is given as its fields, in order. Building it on the stack first would stall
  // the copy, whose wide loads cannot be forwarded from narrower stores (journal/catch-up.md).
  template <Record T, Record... Fields>
  void AppendFields(const Fields&... fields) {
    static_assert((sizeof(Fields) + ...) == sizeof(T));
    uint8_t* next = Extend(sizeof(T)).data();
    ((std::memcpy(next, &fields, sizeof(Fields)), next += sizeof(Fields)), ...);
  }

  // Both keep the storage.
  void Clear() { head_ = tail_ = 0; }
  void Consume(size_t size) {
    head_ += static_cast<uint32_t>(size);
    if (IsEmpty()) Clear();
  }

  // Frees the storage of an empty queue, if it is larger than `retained_bytes`.
  void Shrink(uint32_t retained_bytes = 0) {
    if (IsEmpty() && capacity_ > retained_bytes) *this = ByteQueue();
  }

  // For the queues that a host has thousands of, most of them idle.
  void ConsumeAndShrink(size_t size) {
    Consume(size);
    Shrink(kRetainedBytes);
  }

 private:
  static constexpr uint32_t kRetainedBytes = 512;

  // Out of line, so that the appends are small enough to be inlined.
  [[gnu::noinline]] void MakeRoom(size_t min_capacity) {
    // A queue that is in steady use keeps its memory, which is in the cache.
    if (min_capacity <= capacity_) {
      std::memmove(data_.get(), GetBytes().data(), GetSize());
      tail_ -= std::exchange(head_, 0);
      return;
    }
    const size_t capacity = std::max<size_t>(min_capacity, 128);
    auto data = std::make_unique_for_overwrite<uint8_t[]>(capacity);  // NOLINT(*-c-arrays)
    std::copy_n(GetBytes().data(), GetSize(), data.get());
    data_ = std::move(data);
    tail_ = GetSize();
    head_ = 0;
    capacity_ = static_cast<uint32_t>(capacity);
  }

  std::unique_ptr<uint8_t[]> data_;  // NOLINT(*-c-arrays)
  uint32_t head_ = 0;
  uint32_t tail_ = 0;
  uint32_t capacity_ = 0;
};

}  // namespace cutover
