#include "rpc/access.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

namespace cutover {
namespace {

bool IsRoleAllowed(Role role, Access access) {
  if (role == Role::kReader) return access == Access::kRead || access == Access::kLocateVm;
  if (role == Role::kGuest) return access == Access::kActAsGuest || access == Access::kLocateVm;
  return role == Role::kOperator;
}

}  // namespace

absl::Status CallInfo::CheckVmAccess(const std::string& vm_name) const {
  if (!IsFromGuest() || client->name == vm_name) return absl::OkStatus();
  return absl::PermissionDeniedError(fmt::format("the certificate {} acts only for VM {}",
                                                 FormatIdentityUri(*client), client->name));
}

Access GetMethodAccess(std::string_view path) {
  static const absl::flat_hash_map<std::string_view, Access> kAccessByPath = {
      {"/cutover.v1.Cutover/CallGuest", Access::kActAsGuest},
      {"/cutover.v1.Cutover/FindLocalVm", Access::kLocateVm},
      {"/cutover.v1.Cutover/GetHost", Access::kRead},
      {"/cutover.v1.Cutover/GetHostStatus", Access::kRead},
      {"/cutover.v1.Cutover/GetLogSegment", Access::kRead},
      {"/cutover.v1.Cutover/GetVm", Access::kLocateVm},
      {"/cutover.v1.Cutover/GetVmHistory", Access::kRead},
      {"/cutover.v1.Cutover/ListChannels", Access::kRead},
      {"/cutover.v1.Cutover/ListHosts", Access::kRead},
      {"/cutover.v1.Cutover/ListVms", Access::kRead},
      {"/cutover.v1.Cutover/ReadConsole", Access::kReadGuestData},
      {"/cutover.v1.Cutover/StreamGuest", Access::kActAsGuest},
      {"/cutover.v1.DrainService/GetDrainReport", Access::kRead},
      {"/cutover.v1.DrainService/GetDrains", Access::kRead},
      {"/cutover.v1.DrainService/ListDrains", Access::kRead},
      {"/cutover.v1.DrainService/PlanDrain", Access::kRead},
      {"/cutover.v1.PlacementService/PlaceVm", Access::kRead},
      {"/cutover.v1.PlacementService/PlanRebalance", Access::kRead},
      {"/cutover.v1.RolloutService/GetRollout", Access::kRead},
      {"/cutover.v1.RolloutService/GetRolloutReport", Access::kRead},
      {"/cutover.v1.RolloutService/PlanRollout", Access::kRead},
      {"/grpc.health.v1.Health/Check", Access::kAnyCertificate},
  };
  const auto found = kAccessByPath.find(path);
  return found == kAccessByPath.end() ? Access::kChange : found->second;
}

absl::Status CheckMethodAccess(std::string_view path, const std::optional<Identity>& identity) {
  const Access access = GetMethodAccess(path);
  if (access == Access::kAnyCertificate || (identity && IsRoleAllowed(identity->role, access))) {
    return absl::OkStatus();
  }
  return absl::PermissionDeniedError(fmt::format(
      "{} requires an operator certificate{}{}, and the client's has {}", path,
      IsRoleAllowed(Role::kReader, access) ? " or a reader certificate" : "",
      IsRoleAllowed(Role::kGuest, access) ? " or the VM's guest certificate" : "",
      identity ? "the identity " + FormatIdentityUri(*identity)
               : fmt::format("not exactly one SAN URI {}ROLE/NAME", kIdentityUriPrefix)));
}

}  // namespace cutover
