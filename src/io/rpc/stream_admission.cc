#include "rpc/stream_admission.h"

#include <dlfcn.h>

#include <cstdint>
#include <mutex>
#include <vector>

// From gRPC's src/core/ext/transport/chttp2/transport, whose headers are not installed. A version
// with other signatures fails to link.
// NOLINTBEGIN(readability-identifier-naming,performance-enum-size)
struct grpc_chttp2_stream;
struct grpc_chttp2_transport;
struct grpc_transport_one_way_stats;
enum grpc_chttp2_initiate_write_reason : int { GRPC_CHTTP2_INITIATE_WRITE_RST_STREAM = 8 };
void grpc_chttp2_initiate_write(grpc_chttp2_transport* transport,
                                grpc_chttp2_initiate_write_reason reason);
void grpc_chttp2_add_rst_stream_to_next_write(grpc_chttp2_transport* transport, uint32_t stream_id,
                                              uint32_t error_code,
                                              grpc_transport_one_way_stats* stats);
grpc_chttp2_stream* grpc_chttp2_parsing_accept_stream(grpc_chttp2_transport* transport,
                                                      uint32_t stream_id);
// NOLINTEND(readability-identifier-naming,performance-enum-size)

namespace cutover {
namespace {

// What gRPC allocates for a call before the server sees it.
constexpr uint64_t kStreamBytes = uint64_t{12} << 10;
// REFUSED_STREAM of RFC 9113.
constexpr uint32_t kRefusedStreamCode = 7;

struct AdmissionTable {
  std::mutex mutex;
  std::vector<StreamAdmission*> admissions;
};

// Never destroyed, since gRPC's threads may parse until the process has exited.
AdmissionTable& GetTable() {
  static auto* table = new AdmissionTable;
  return *table;
}

bool AdmitStreamOfProcess(const void* connection) {
  const std::lock_guard lock(GetTable().mutex);
  const std::vector<StreamAdmission*>& admissions = GetTable().admissions;
  return admissions.empty() || admissions.back()->AdmitStream(connection, SteadyClock().Now());
}

}  // namespace

StreamAdmission::StreamAdmission(MemoryAccount& account) : account_(account) {
  const std::lock_guard lock(GetTable().mutex);
  GetTable().admissions.push_back(this);
}

StreamAdmission::~StreamAdmission() {
  const std::lock_guard lock(GetTable().mutex);
  std::erase(GetTable().admissions, this);
}

bool StreamAdmission::AdmitStream(const void* connection, TimePoint now) {
  const bool is_charged = account_.Charge(kStreamBytes, MemoryUse::kEssential).ok();
  if (is_charged && account_.CanAllocate(kStreamBytes)) return true;
  if (now >= interval_end_) {
    interval_end_ = now + kInterval;
    counts_by_connection_.clear();
    shared_stream_count_ = 0;
  }
  if (++counts_by_connection_[connection] <= kGuaranteedStreamsPerConnection) return true;
  return !is_charged && ++shared_stream_count_ <= kMaxSharedStreamCount &&
         account_.CanAllocate(kStreamBytes);
}

}  // namespace cutover

// After a null result, gRPC skips the stream's frames but sends no answer.
grpc_chttp2_stream* grpc_chttp2_parsing_accept_stream(grpc_chttp2_transport* transport,
                                                      uint32_t stream_id) {
  static auto* accept_stream = reinterpret_cast<decltype(&grpc_chttp2_parsing_accept_stream)>(
      dlsym(RTLD_NEXT, "_Z33grpc_chttp2_parsing_accept_streamP21grpc_chttp2_transportj"));
  if (cutover::AdmitStreamOfProcess(transport)) return accept_stream(transport, stream_id);
  grpc_chttp2_add_rst_stream_to_next_write(transport, stream_id, cutover::kRefusedStreamCode,
                                           /*stats=*/nullptr);
  grpc_chttp2_initiate_write(transport, GRPC_CHTTP2_INITIATE_WRITE_RST_STREAM);
  return nullptr;
}
