#include "transport/out_of_place.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "transport/aes_gcm.h"

namespace cutover {
namespace {

constexpr size_t kRecordHeaderBytes = 5;
// Alerts and key updates, which libssl may parse or buffer in other ways, are far smaller.
constexpr size_t kMinTextBytes = 1024;

thread_local OutOfPlaceRead* current_read = nullptr;
thread_local OutOfPlaceWrite* current_write = nullptr;

}  // namespace

OutOfPlaceRead::OutOfPlaceRead() { CUTOVER_CHECK(std::exchange(current_read, this) == nullptr); }

OutOfPlaceRead::~OutOfPlaceRead() { current_read = nullptr; }

// Without read-ahead, libssl asks for a header and then for exactly the rest of the record.
void OutOfPlaceRead::CopyInput(ByteSpan bytes, MutableByteSpan buffer) {
  size_t offset = 0;
  if (current_read != nullptr && current_read->source_.empty() && bytes.size() == buffer.size() &&
      bytes.size() >= kMinTextBytes + kGcmTagBytes) {
    offset = bytes.size() - kGcmTagBytes;
    current_read->source_ = bytes.first(offset);
    current_read->destination_ = buffer.data();
  }
  std::copy_n(bytes.data() + offset, bytes.size() - offset, buffer.data() + offset);
}

ByteSpan OutOfPlaceRead::TakeCiphertext(ByteSpan buffer) {
  if (current_read == nullptr || current_read->source_.empty()) return buffer;
  const ByteSpan source = std::exchange(current_read->source_, {});
  if (current_read->destination_ == buffer.data() && source.size() == buffer.size()) return source;
  // The start of the record came in an earlier read.
  std::copy_n(source.data(), source.size(), current_read->destination_);
  return buffer;
}

OutOfPlaceWrite::OutOfPlaceWrite(ByteQueue& output) : output_(output) {
  CUTOVER_CHECK(std::exchange(current_write, this) == nullptr);
}

// This check and the one in AppendOutput keep the bypassed plaintext off the network.
OutOfPlaceWrite::~OutOfPlaceWrite() {
  CUTOVER_CHECK(bypassed_.empty());
  current_write = nullptr;
}

uint8_t* OutOfPlaceWrite::ReserveCiphertext(MutableByteSpan buffer) {
  if (current_write == nullptr || buffer.size() < kMinTextBytes) return buffer.data();
  CUTOVER_CHECK(std::exchange(current_write->bypassed_, buffer).empty());
  return current_write->output_.Prepare(kRecordHeaderBytes + buffer.size() + kGcmTagBytes).data() +
         kRecordHeaderBytes;
}

void OutOfPlaceWrite::AppendOutput(ByteSpan record, ByteQueue& output) {
  if (current_write == nullptr || current_write->bypassed_.empty()) {
    output.Append(record);
    return;
  }
  const ByteSpan bypassed = std::exchange(current_write->bypassed_, {});
  CUTOVER_CHECK(&output == &current_write->output_ &&
                record.size() == kRecordHeaderBytes + bypassed.size() + kGcmTagBytes &&
                record.data() + kRecordHeaderBytes == bypassed.data());
  // All three fit the prepared space, so the ciphertext stays where it is.
  output.Append(record.first(kRecordHeaderBytes));
  output.Commit(bypassed.size());
  output.Append(record.last(kGcmTagBytes));
}

}  // namespace cutover
