#include <unistd.h>

#include <iostream>
#include <utility>

#include "base/check.h"
#include "cli/cluster_handler.h"
#include "cli/commands.h"
#include "cli/line_reader.h"
#include "client/guest_json.h"
#include "client/guest_session.h"
#include "directory/records/names.h"

namespace cutover {
namespace {

// Reads ahead while lines are ready, so that the calls of a file or a busy pipe are pipelined.
class GuestCommand {
 public:
  GuestCommand(ClusterClient& client, const std::string& name, GuestSessionOptions options)
      : session_(client, name, std::move(options)) {}

  absl::StatusOr<int> Run() {
    if (!IsInheritedDescriptor(STDIN_FILENO))
      return absl::InternalError("cannot read the input: it is closed");
    const absl::Status status = session_.Open();
    if (!absl::IsDataLoss(status)) CUTOVER_RETURN_IF_ERROR(status);
    CheckVmStatus(status);
    while (!input_.HasEnded() || session_.HasCalls()) {
      ReadRequests();
      if (session_.HasCalls()) WaitForReplies();
      std::cout << std::exchange(output_, {});
      CUTOVER_RETURN_IF_ERROR(FlushOutput());
      session_.ConfirmReplies();
    }
    CUTOVER_RETURN_IF_ERROR(input_.GetStatus());
    return vm_status_.ok() ? kExitSuccess : kExitFailure;
  }

 private:
  void ReadRequests() {
    while (session_.HasCapacity() && bad_line_status_.ok()) {
      const std::optional<std::string_view> line = input_.ReadLine(!session_.HasCalls());
      if (!line.has_value()) break;
      // Once the VM is gone, each line still gets its reply.
      absl::StatusOr<v1::GuestCall> call = vm_status_.ok() ? ParseGuestRequest(*line) : vm_status_;
      if (call.ok()) {
        session_.AddCall(*std::move(call));
      } else {
        bad_line_status_ = call.status();
      }
    }
    ReportBadLine();
  }

  void WaitForReplies() {
    session_.WaitForReplies([this](const v1::GuestCall& call, const auto& reply) {
      AppendGuestReply(call.operation(), reply, output_);
      CheckVmStatus(reply.status());
    });
    ReportBadLine();
  }

  void ReportBadLine() {
    if (session_.HasCalls() || bad_line_status_.ok()) return;
    AppendGuestReply({}, std::exchange(bad_line_status_, absl::OkStatus()), output_);
  }

  void CheckVmStatus(const absl::Status& status) {
    if (!vm_status_.ok() || !IsVmGone(status)) return;
    vm_status_ = status;
    PrintError(status);
  }

  GuestSession session_;
  LineReader input_{STDIN_FILENO, kMaxGuestLineBytes};
  std::string output_;
  absl::Status vm_status_;
  // Of a line whose reply waits for those of the earlier calls.
  absl::Status bad_line_status_;
};

}  // namespace

void AddGuestCommand(CommandTree& tree) {
  auto name = std::make_shared<std::string>();
  auto options = std::make_shared<GuestSessionOptions>();
  CLI::App& command = tree.AddCommand(
      tree.GetRoot(),
      {"guest", "Act as a VM's program: read one JSON request per line, and write one reply",
       R"(echo '{"op": "allocate_port", "remote": "disk"}' | cutover guest web)"},
      WithCluster([name, options](ClusterClient& client, bool /*is_json*/) -> absl::StatusOr<int> {
        CUTOVER_RETURN_IF_ERROR(ValidateName("VM", *name));
        options->on_wait = [name](const absl::Status& cause) { PrintWaitNotice(*name, cause); };
        return GuestCommand(client, *name, *options).Run();
      }));
  command.add_option("VM", *name, "Name of the VM")->required();
  command.add_flag("--allow-reordering", options->allows_reordering,
                   "Let notifications and grant accesses to different VMs overtake each other");
}

}  // namespace cutover
