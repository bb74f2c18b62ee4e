#include "etcd/etcd_client.h"

#include <algorithm>
#include <future>
#include <utility>

#include "base/check.h"
#include "etcd/etcd_store.h"
#include "etcd/rpc.pb.h"
#include "etcd/shared_attachment.h"
#include "rpc/grpc_runtime.h"
#include "tls/credentials.h"

namespace cutover {
namespace {

namespace pb = etcdserverpb;

class GrpcEtcdClient final : public EtcdClient {
 public:
  GrpcEtcdClient(const EtcdOptions& options, grpc::SslCredentialsOptions tls)
      : request_timeout_(options.request_timeout),
        credentials_(options.credentials),
        listing_budget_(options.listing_budget),
        backend_(*loop_, options, std::move(tls)) {
    if (options.attachment) attachment_.emplace(loop_, backend_, *options.attachment);
  }
  GrpcEtcdClient(const GrpcEtcdClient&) = delete;
  GrpcEtcdClient& operator=(const GrpcEtcdClient&) = delete;
  ~GrpcEtcdClient() override { loop_->Stop(); }

  std::unique_ptr<KeyValueStore> CreateStore(Executor executor) override {
    if (attachment_) return attachment_->CreateStore(std::move(executor));
    return std::make_unique<EtcdStore>(loop_, backend_, std::move(executor));
  }

  absl::Status CheckEndpoints(Duration timeout) override {
    const auto result = std::make_shared<std::promise<absl::Status>>();
    auto future = result->get_future();
    loop_->Post([this, result, timeout] {
      backend_.GetMembers().CheckEndpoints(timeout, [this, result](const absl::Status& status) {
        if (status.ok() && attachment_) attachment_->Start();
        result->set_value(status);
      });
    });
    return future.get();
  }

  absl::StatusOr<size_t> FindLeader(Duration timeout) override {
    const auto search = std::make_shared<LeaderSearch>();
    auto result = search->result.get_future();
    loop_->Post([this, search, timeout] {
      search->pending_count = backend_.GetMembers().GetCount();
      for (size_t index = 0; index < search->pending_count; ++index) {
        QueryMember(index, timeout, search);
      }
    });
    return result.get();
  }

  absl::Status ReplaceMember(const std::string& peer_url) override {
    const auto list = Call<pb::MemberListResponse>("Cluster/MemberList", pb::MemberListRequest());
    if (!list.ok()) return list.status();
    for (const pb::MemberListResponse::Member& member : list->members()) {
      if (std::ranges::count(member.peer_urls(), peer_url) == 0) continue;
      const bool has_ever_started = !member.name().empty();
      if (!has_ever_started) return absl::OkStatus();
      pb::MemberRemoveRequest removal;
      removal.set_id(member.id());
      CUTOVER_RETURN_IF_ERROR(
          Call<pb::MemberRemoveResponse>("Cluster/MemberRemove", removal).status());
    }
    pb::MemberAddRequest addition;
    addition.add_peer_urls(peer_url);
    return Call<pb::MemberAddResponse>("Cluster/MemberAdd", addition).status();
  }

  TimePoint GetLastOutageEnd() override { return backend_.GetMembers().GetLastOutageEnd(); }

  ListingBudget* GetListingBudget() const override { return listing_budget_.get(); }

  EtcdStatistics GetStatistics() const override {
    EtcdStatistics statistics = backend_.GetStatistics();
    if (credentials_ != nullptr) statistics.certificate_expiry = credentials_->Get()->expiry;
    return statistics;
  }

 private:
  struct LeaderSearch {
    std::promise<absl::StatusOr<size_t>> result;
    // 0 once the result is set.
    size_t pending_count = 0;
    absl::Status error = absl::UnavailableError("no etcd member is the leader");
  };

  void QueryMember(size_t index, Duration timeout, const std::shared_ptr<LeaderSearch>& search) {
    MemberSet& members = backend_.GetMembers();
    grpc::experimental::ChannelResetConnectionBackoff(members.GetChannel(index).get());
    members.Call<pb::StatusResponse>(
        index, "/etcdserverpb.Maintenance/Status", pb::StatusRequest(), timeout,
        [index, search](const absl::StatusOr<pb::StatusResponse>& status) {
          if (search->pending_count == 0) return;
          if (status.ok() && status->leader() == status->header().member_id()) {
            search->pending_count = 0;
            return search->result.set_value(index);
          }
          if (!status.ok()) search->error = status.status();
          if (--search->pending_count == 0) search->result.set_value(search->error);
        });
  }

  // Blocks. `method` is "Service/Method".
  template <typename Response, typename Request>
  absl::StatusOr<Response> Call(const std::string& method, const Request& request) {
    const auto result = std::make_shared<std::promise<absl::StatusOr<Response>>>();
    auto future = result->get_future();
    loop_->Post([this, method, request, result] {
      MemberSet& members = backend_.GetMembers();
      members.Call<Response>(
          members.GetCurrentMember(), "/etcdserverpb." + method, request, request_timeout_,
          [result](absl::StatusOr<Response> response) { result->set_value(std::move(response)); });
    });
    return future.get();
  }

  Duration request_timeout_;
  std::shared_ptr<const CredentialStore> credentials_;
  std::shared_ptr<ListingBudget> listing_budget_;
  // Shared with the handles of watches, which may outlive the client.
  std::shared_ptr<CompletionLoop> loop_ = std::make_shared<CompletionLoop>();
  StoreBackend backend_;
  std::optional<SharedAttachment> attachment_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<EtcdClient>> EtcdClient::Create(const EtcdOptions& options) {
  if (options.endpoints.empty()) return absl::InvalidArgumentError("no etcd endpoint is given");
  if (options.max_batch_size == 0) return absl::InvalidArgumentError("max_batch_size is 0");
  ConfigureGrpc();
  EtcdOptions resolved = options;
  const CredentialFiles files = {options.ca_file, options.certificate_file, options.key_file};
  if (options.credentials == nullptr && files != CredentialFiles()) {
    auto store = CredentialStore::Open(files, ValidateEtcdCredentials);
    if (!store.ok()) return absl::InvalidArgumentError(store.status().message());
    resolved.credentials = *std::move(store);
  }
  return std::make_unique<GrpcEtcdClient>(resolved, GetTlsOptions(resolved));
}

}  // namespace cutover
