#include "socket/tcp_loss_state.h"

// glibc's tcp_info lacks the newer fields, and its header conflicts with this one.
#include <linux/tcp.h>
#include <netinet/in.h>

namespace cutover {

TcpLossState GetTcpLossState(int socket) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  // A segment that a local filter or a missing route has refused is repeated by the probe timer.
  const bool is_refused = info.tcpi_notsent_bytes > 0 && info.tcpi_snd_wnd > 0;
  return {.timeout_count = info.tcpi_retransmits + (is_refused ? info.tcpi_probes : 0),
          .has_received_out_of_order = info.tcpi_rcv_ooopack > 0};
}

}  // namespace cutover
