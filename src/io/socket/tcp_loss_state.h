#pragma once

namespace cutover {

struct TcpLossState {
  // The consecutive retransmission timeouts of the oldest unacknowledged segment.
  int timeout_count = 0;
  bool has_received_out_of_order = false;
};

// Asks the kernel. A failure reads as no loss.
TcpLossState GetTcpLossState(int socket);

}  // namespace cutover
