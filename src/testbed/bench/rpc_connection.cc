#include "bench/rpc_connection.h"

#include <endian.h>
#include <fmt/format.h>

#include <array>
#include <cstring>
#include <utility>
#include <vector>

#include "base/check.h"

namespace cutover {
namespace {

constexpr size_t kPrefixBytes = sizeof(uint32_t);

// Removes the complete envelopes from the front of `input`.
absl::Status TakeEnvelopes(std::string& input, std::vector<bench::Envelope>& envelopes) {
  size_t offset = 0;
  while (input.size() - offset >= kPrefixBytes) {
    uint32_t size = 0;
    std::memcpy(&size, &input[offset], kPrefixBytes);
    size = le32toh(size);
    if (size > RpcConnection::kMaxEnvelopeBytes) {
      return absl::DataLossError(fmt::format("a message of {} bytes exceeds the limit", size));
    }
    if (input.size() - offset - kPrefixBytes < size) break;
    bench::Envelope envelope;
    if (!envelope.ParseFromArray(&input[offset + kPrefixBytes], static_cast<int>(size))) {
      return absl::DataLossError("a message is malformed");
    }
    envelopes.push_back(std::move(envelope));
    offset += kPrefixBytes + size;
  }
  input.erase(0, offset);
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<bench::Reply> ConvertToReply(const absl::Status& status) {
  if (!status.ok()) return status;
  return bench::Reply();
}

RpcConnection::RpcConnection(EventLoop& loop, std::unique_ptr<ByteStream> stream, Handlers handlers)
    : loop_(loop),
      stream_(std::move(stream)),
      watch_(
          std::make_unique<FdWatch>(loop, stream_->GetDescriptor(), [this] { OnSocketReady(); })),
      handlers_(std::move(handlers)),
      last_receive_time_(loop.Now()) {}

void RpcConnection::Call(bench::Request request, RpcCallback done) {
  if (!IsOpen()) {
    if (done) done(absl::UnavailableError("the connection is closed"));
    return;
  }
  bench::Envelope envelope;
  envelope.set_id(next_id_++);
  *envelope.mutable_request() = std::move(request);
  if (done) unanswered_calls_.emplace(envelope.id(), std::move(done));
  Send(envelope);
}

void RpcConnection::Close(const absl::Status& reason) {
  if (!IsOpen()) return;
  const absl::Status error = absl::UnavailableError(reason.message());
  watch_.reset();
  stream_.reset();
  const std::map<uint64_t, RpcCallback> calls = std::exchange(unanswered_calls_, {});
  if (const auto on_close = handlers_.on_close) on_close(reason);
  for (const auto& [id, done] : calls) done(error);
}

void RpcConnection::Send(const bench::Envelope& envelope) {
  const uint32_t size = htole32(static_cast<uint32_t>(envelope.ByteSizeLong()));
  output_.append(reinterpret_cast<const char*>(&size), kPrefixBytes);
  envelope.AppendToString(&output_);
  if (send_error_.ok()) send_error_ = FlushOutput();
  // OnSocketReady then closes the connection, outside the caller's frame.
  if (!send_error_.ok()) watch_->SetEvents(EPOLLIN | EPOLLOUT);
}

absl::Status RpcConnection::FlushOutput() {
  while (output_offset_ < output_.size()) {
    const absl::StatusOr<size_t> size = stream_->Write(AsBytes(output_).subspan(output_offset_));
    if (!size.ok()) return size.status();
    if (*size == 0) {
      watch_->SetEvents(stream_->IsWaitingForOutput() ? EPOLLIN | EPOLLOUT : EPOLLIN);
      return absl::OkStatus();
    }
    output_offset_ += *size;
  }
  output_.clear();
  output_offset_ = 0;
  watch_->SetEvents(EPOLLIN);
  return absl::OkStatus();
}

absl::Status RpcConnection::ReadInput() {
  std::array<uint8_t, 65536> buffer;
  while (true) {
    const absl::StatusOr<size_t> size = stream_->Read(buffer);
    if (!size.ok() || *size == 0) return size.status();
    input_.append(AsText({buffer.data(), *size}));
    last_receive_time_ = loop_.Now();
  }
}

void RpcConnection::OnSocketReady() {
  absl::Status status = send_error_;
  status.Update(ReadInput());
  if (status.ok()) status = FlushOutput();
  std::vector<bench::Envelope> envelopes;
  status.Update(TakeEnvelopes(input_, envelopes));

  const std::shared_ptr<RpcConnection*> self = self_;
  for (bench::Envelope& envelope : envelopes) {
    Dispatch(envelope);
    if (*self == nullptr || !IsOpen()) return;
  }
  if (!status.ok()) Close(status);
}

void RpcConnection::Dispatch(bench::Envelope& envelope) {
  if (envelope.has_request()) {
    const auto on_request = handlers_.on_request;
    on_request(envelope.request(),
               [self = self_, id = envelope.id()](absl::StatusOr<bench::Reply> reply) {
                 if (*self == nullptr || !(*self)->IsOpen()) return;
                 bench::Envelope response;
                 response.set_id(id);
                 bench::Reply& body = *response.mutable_reply();
                 if (reply.ok())
                   body = *std::move(reply);
                 else {
                   body.set_code(static_cast<int>(reply.status().code()));
                   body.set_error(std::string(reply.status().message()));
                 }
                 (*self)->Send(response);
               });
    return;
  }
  const auto call = unanswered_calls_.extract(envelope.id());
  if (call.empty()) return;
  bench::Reply& reply = *envelope.mutable_reply();
  if (reply.code() == 0) {
    call.mapped()(std::move(reply));
  } else {
    call.mapped()(absl::Status(static_cast<absl::StatusCode>(reply.code()), reply.error()));
  }
}

}  // namespace cutover
