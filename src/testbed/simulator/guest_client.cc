#include "simulator/guest_client.h"

#include "base/check.h"

namespace cutover::simulator {
namespace {

constexpr Duration kReplyTimeout = 100ms;
constexpr Duration kRetryDelay = 1ms;

}  // namespace

GuestClient::GuestClient(World& world, VmId vm, uint64_t client_id, double reply_loss_probability)
    : world_(world),
      vm_(vm),
      client_id_(client_id),
      reply_loss_probability_(reply_loss_probability),
      random_(client_id),
      retry_timer_(world.GetOperator().GetTimers(), [this] {
        if (world_.IsVmGone(vm_)) {
          Finish(absl::NotFoundError("the VM is lost or destroyed"));
          return;
        }
        host_index_ = (host_index_ + 1) % world_.GetHostCount();
        SendCopy();
      }) {}

void GuestClient::Call(v1::GuestCall call, VmId remote, Callback done) {
  CUTOVER_CHECK(!done_);
  call_ = std::move(call);
  call_.set_client_id(client_id_);
  call_.set_sequence(++sequence_);
  remote_ = remote;
  done_ = std::move(done);
  first_copy_number_ = copy_number_ + 1;
  for (uint32_t index = 0; index < world_.GetHostCount(); ++index) {
    if (IsOwner(index)) host_index_ = index;
  }
  SendCopy();
  world_.GetOperator().Wake();
}

bool GuestClient::IsOwner(uint32_t host_index) const {
  const VirtualHost& host = world_.GetHost(host_index);
  return host.IsReady() && host.GetCore().InspectVm(vm_);
}

void GuestClient::SendCopy() {
  VirtualHost& host = world_.GetHost(host_index_);
  ++copy_number_;
  retry_timer_.StartAfter(host.IsReady() ? kReplyTimeout + call_.timeout_ms() * 1ms : kRetryDelay);
  if (!host.IsReady()) return;
  Host::GuestCallback on_reply = [this, &host, number = copy_number_](const auto& reply) {
    host.GetProcess().Emit([this, number, reply] {
      world_.GetOperator().Post([this, number, reply] { OnReply(number, reply); });
    });
  };
  host.GetProcess().Post([&host, vm = vm_, call = call_, remote = remote_, on_reply] {
    host.GetCore().CallGuest(vm, call, remote, on_reply, nullptr);
  });
}

void GuestClient::OnReply(uint64_t copy_number, const absl::StatusOr<v1::GuestReply>& reply) {
  if (copy_number < first_copy_number_ || !done_) return;
  if (copy_number != copy_number_ && (!reply.ok() || reply_loss_probability_ > 0)) return;
  if (absl::IsUnavailable(reply.status()) || absl::IsAborted(reply.status()) ||
      DrawEvent(random_, reply_loss_probability_)) {
    retry_timer_.StartAfter(kRetryDelay + DrawDuration(random_, 4 * kRetryDelay));
    return;
  }
  Finish(reply);
}

void GuestClient::Finish(const absl::StatusOr<v1::GuestReply>& reply) {
  retry_timer_.Stop();
  ++copy_number_;
  std::exchange(done_, nullptr)(reply);
}

}  // namespace cutover::simulator
