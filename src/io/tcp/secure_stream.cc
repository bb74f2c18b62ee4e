#include "tcp/secure_stream.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/check.h"
#include "base/uncached_copy.h"

namespace cutover {
namespace {

// Ciphertext moves in chunks that amortize a system call and still fit a core's L2 cache.
constexpr size_t kChunkBytes = size_t{240} << 10;
// Copying fewer bytes than this is faster than the two extra system calls of a splice.
constexpr size_t kMinSpliceBytes = size_t{64} << 10;

absl::Status MakeTlsError() {
  return absl::DataLossError("the TLS session received an alert or a record that is not authentic");
}

std::optional<size_t> DecryptUncached(TlsSession& tls, ByteSpan& ciphertext,
                                      MutableByteSpan output) {
  alignas(64) std::array<uint8_t, kMaxRecordBytes> plaintext;
  const std::optional<size_t> size =
      tls.Decrypt(ciphertext, std::span(plaintext).first(std::min(output.size(), kMaxRecordBytes)));
  CopyUncached(std::span(plaintext).first(size.value_or(0)), output.data());
  return size;
}

}  // namespace

SecureStream::SecureStream(EventLoop& loop, EstablishedStream established, const LocalHost& local,
                           const std::function<void()>& on_ready)
    : session_(std::move(established.session)),
      socket_(loop, std::move(established.socket), local, session_.peer.id, on_ready),
      input_(std::move(established.input)),
      output_(std::move(established.output)) {
  socket_.ScheduleCallback();
}

absl::Status SecureStream::Read(SegmentList& segments) {
  return FillSegments(segments, /*is_uncached=*/false);
}

absl::Status SecureStream::ReadPages(SegmentList& pages) {
  absl::Status status = FillSegments(pages, /*is_uncached=*/true);
  FenceUncachedStores();
  return status;
}

absl::Status SecureStream::FillSegments(SegmentList& segments, bool is_uncached) {
  TlsSession& tls = *session_.tls;
  while (!segments.IsEmpty()) {
    if (input_.IsEmpty() && !tls.HasPendingPlaintext()) {
      if (is_uncached) YieldUnlessUrgent();
      if (tls.IsPlaintext()) return socket_.Receive(segments);
      const size_t max_bytes =
          std::min(segments.GetRemainingBytes() + kMaxRecordBytes, kChunkBytes);
      CUTOVER_RETURN_IF_ERROR(socket_.Receive(input_, max_bytes));
      if (input_.IsEmpty()) break;
    }
    ByteSpan ciphertext = input_.GetBytes();
    const std::optional<size_t> size = is_uncached
                                           ? DecryptUncached(tls, ciphertext, segments.GetFront())
                                           : tls.Decrypt(ciphertext, segments.GetFront());
    if (!size.has_value()) return MakeTlsError();
    input_.Consume(input_.GetSize() - ciphertext.size());
    segments.Consume(*size);
  }
  return absl::OkStatus();
}

absl::Status SecureStream::Read(ByteQueue& buffer, size_t max_bytes) {
  SegmentList segments;
  segments.Append(buffer.Prepare(max_bytes));
  absl::Status status = Read(segments);
  buffer.Commit(max_bytes - segments.GetRemainingBytes());
  return status;
}

absl::Status SecureStream::Write(ByteSpan bytes) {
  return session_.tls->Encrypt(bytes, output_) ? absl::OkStatus() : MakeTlsError();
}

absl::Status SecureStream::WritePages(SegmentList& pages, SplicePipe* pipe) {
  if (pages.GetRemainingBytes() > kChunkBytes) socket_.SetCorked(true);
  absl::Status status = SendPages(pages, pipe);
  if (pages.IsEmpty()) socket_.SetCorked(false);
  return status;
}

// OpenSSL copies a record's plaintext before it encrypts it, so a concurrent store cannot make the
// ciphertext and its tag disagree.
absl::Status SecureStream::SendPages(SegmentList& pages, SplicePipe* pipe) {
  if (pipe != nullptr && session_.tls->IsPlaintext() &&
      pages.GetRemainingBytes() >= kMinSpliceBytes) {
    YieldUnlessUrgent();
    CUTOVER_RETURN_IF_ERROR(socket_.Send(output_, /*has_more=*/true));
    return output_.IsEmpty() ? socket_.Splice(pages, *pipe) : absl::OkStatus();
  }
  if (output_.GetSize() >= kMaxRecordBytes) {
    CUTOVER_RETURN_IF_ERROR(Flush());
    if (!output_.IsEmpty()) return absl::OkStatus();
  }
  do {
    output_.Prepare(std::min(pages.GetRemainingBytes(), kChunkBytes) + (2 * kMaxRecordBytes));
    while (!pages.IsEmpty() && output_.GetSize() < kChunkBytes) {
      const ByteSpan front = pages.GetFront();
      const ByteSpan record = front.first(std::min(front.size(), kMaxRecordBytes));
      CUTOVER_RETURN_IF_ERROR(Write(record));
      pages.Consume(record.size());
    }
    CUTOVER_RETURN_IF_ERROR(Flush());
    YieldUnlessUrgent();
  } while (output_.IsEmpty() && !pages.IsEmpty());
  return absl::OkStatus();
}

void SecureStream::YieldUnlessUrgent() {
  if (session_.purpose == Purpose::kPages) contention_.YieldUnlessContended();
}

void SecureStream::Wait(bool wants_input, bool has_unsent_pages) {
  socket_.SetInterest(wants_input, has_unsent_pages || !output_.IsEmpty());
  if (wants_input && (!input_.IsEmpty() || session_.tls->HasPendingPlaintext())) {
    socket_.ScheduleCallback();
  }
}

// Otherwise a receiver that is faster than its sender is woken for every segment.
void SecureStream::ExpectInput(size_t size_bytes) {
  // OpenSSL may already hold the start of a record.
  constexpr size_t kMarginBytes = 2 * kMaxRecordBytes;
  constexpr size_t kMaxThresholdBytes = size_t{1} << 20;
  const bool is_large = size_bytes > 2 * kMarginBytes;
  socket_.SetInputThreshold(is_large ? std::min(size_bytes - kMarginBytes, kMaxThresholdBytes) : 1);
}

void SecureStream::ReleaseBuffers() {
  input_.Shrink();
  output_.Shrink();
}

}  // namespace cutover
