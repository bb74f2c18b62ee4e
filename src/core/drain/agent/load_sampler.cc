#include "drain/agent/load_sampler.h"

#include <algorithm>
#include <ranges>
#include <string_view>

#include "drain/scheduler/copy_estimator.h"

namespace cutover {
namespace {

// A guest that dirties 0.1% of its host's memory in a second then changes a few samples.
constexpr double kSampleCount = 8192;
constexpr Duration kReadingInterval = 300ms;
// Each step holds the host loop for a few hundred microseconds.
constexpr size_t kSamplesPerStep = 256;
constexpr Duration kStepInterval = 1ms;
// Keeps the answer within one packet.
constexpr int kMaxWriterCount = 512;

// A query may be lost. A host that answers none is silent for as long as one that is unreachable.
constexpr Duration kRepeatInterval = 100ms;
constexpr Duration kQueryTimeout = kReadingInterval + kProbeTimeout;

}  // namespace

LoadSampler::LoadSampler(TimerQueue& timers, LocalVms& vms)
    : timers_(timers),
      vms_(vms),
      query_timer_(timers, [this] { RepeatQueries(); }),
      read_timer_(timers, [this] { ReadSamples(); }) {}

void LoadSampler::QueryLoad(const HostRef& host, LoadCallback done) {
  queries_[++last_query_id_] = {host, std::move(done), timers_.Now() + kQueryTimeout};
  query_timer_.StartNoLaterThan(timers_.Now());
}

void LoadSampler::RepeatQueries() {
  std::vector<LoadCallback> expired;
  std::erase_if(queries_, [&](const auto& entry) {
    const bool has_expired = timers_.Now() >= entry.second.end_time;
    if (has_expired) expired.push_back(entry.second.done);
    return has_expired;
  });
  for (const auto& [id, query] : queries_) {
    records::SchedulerMessage message;
    message.mutable_load_query()->set_id(id);
    vms_.SendSchedulerMessage(query.host, message.SerializeAsString());
  }
  if (!queries_.empty()) query_timer_.StartAfter(kRepeatInterval);
  for (const LoadCallback& done : expired) done(records::HostLoad());
}

void LoadSampler::OnLoad(const HostRef& sender, const records::HostLoad& load) {
  const auto query = queries_.find(load.query_id());
  if (query != queries_.end() && query->second.host.id == sender.id)
    queries_.extract(query).mapped().done(load);
}

void LoadSampler::OnQuery(const HostRef& sender, const records::LoadQuery& query) {
  askers_[{sender.id, query.id()}] = sender;
  if (read_timer_.IsActive()) return;
  SelectSamples();
  read_timer_.StartAfter(kStepInterval);
}

// A VM without samples is left out, as if it were like the others.
void LoadSampler::SelectSamples() {
  const double stride_bytes = static_cast<double>(vms_.GetUsedBytes()) / kSampleCount;
  double unsampled_bytes = 0;
  for (const LocalVm& vm : vms_.ListVms()) {
    if (vm.memory == nullptr) continue;
    const uint64_t size_bytes = vm.spec->memory_bytes();
    unsampled_bytes += static_cast<double>(size_bytes);
    const uint32_t count =
        std::min(static_cast<uint32_t>(unsampled_bytes / stride_bytes), vm.memory->GetPageCount());
    if (count == 0) continue;
    unsampled_bytes = std::clamp(unsampled_bytes - (count * stride_bytes), 0.0, stride_bytes);
    load_.set_memory_bytes(load_.memory_bytes() + size_bytes);
    for (const PageIndex page : SampleTouchedPages(*vm.memory, count))
      samples_.push_back({vm.spec->id(), page, size_bytes / count});
  }
}

LoadSampler::BlockHashes LoadSampler::HashBlocks(const GuestMemory& memory, PageIndex page) {
  static constexpr std::array<char, kBlockBytes> kZeroes{};
  std::array<char, kPageSize> bytes{};
  memory.Read(uint64_t{page} * kPageSize, {reinterpret_cast<uint8_t*>(bytes.data()), kPageSize});
  BlockHashes hashes{};
  for (size_t index = 0; index < hashes.size(); ++index) {
    const std::string_view block(&bytes.at(index * kBlockBytes), kBlockBytes);
    if (block != std::string_view(kZeroes.data(), kBlockBytes))
      hashes.at(index) = static_cast<uint32_t>(std::hash<std::string_view>()(block)) | 1U;
  }
  return hashes;
}

void LoadSampler::ReadSamples() {
  const TimePoint now = timers_.Now();
  const std::vector<LocalVm> vms = vms_.ListVms();
  const auto get_id = [](const LocalVm& vm) { return vm.spec->id(); };
  for (size_t step_count = 0; read_count_ < 2 * samples_.size(); ++step_count, ++read_count_) {
    Sample& sample = samples_[read_count_ % samples_.size()];
    if (step_count == kSamplesPerStep) return read_timer_.StartAfter(kStepInterval);
    if (sample.time != kNever && now < sample.time + kReadingInterval)
      return read_timer_.StartAt(sample.time + kReadingInterval);
    const auto vm = std::ranges::lower_bound(vms, sample.vm_id, {}, get_id);
    if (vm == vms.end() || get_id(*vm) != sample.vm_id || vm->memory == nullptr) continue;
    const BlockHashes hashes = HashBlocks(*vm->memory, sample.page);
    if (sample.time == kNever) {
      sample.hashes = hashes;
      sample.time = now;
      continue;
    }
    for (size_t index = 0; index < hashes.size(); ++index) {
      if (hashes.at(index) != sample.hashes.at(index))
        sample.change_rate += 1 / ToSeconds(now - sample.time) / static_cast<double>(hashes.size());
    }
  }
  SendLoad();
}

void LoadSampler::SendLoad() {
  std::map<uint64_t, records::HostLoad::Writer> writers;
  for (const Sample& sample : std::exchange(samples_, {})) {
    if (std::ranges::none_of(sample.hashes, std::identity())) continue;
    load_.set_data_bytes(load_.data_bytes() + sample.weight_bytes);
    records::HostLoad::Writer& writer = writers[sample.vm_id];
    writer.set_data_bytes(writer.data_bytes() + sample.weight_bytes);
    writer.set_dirty_bytes_per_second(
        writer.dirty_bytes_per_second() +
        static_cast<uint64_t>(sample.change_rate * static_cast<double>(sample.weight_bytes)));
  }
  records::SchedulerMessage message;
  records::HostLoad& load = *message.mutable_load() = std::exchange(load_, {});
  for (const records::HostLoad::Writer& writer : std::views::values(writers)) {
    if (writer.dirty_bytes_per_second() > 0 && load.writers_size() < kMaxWriterCount)
      *load.add_writers() = writer;
  }
  read_count_ = 0;
  for (const auto& [key, asker] : std::exchange(askers_, {})) {
    load.set_query_id(key.second);
    vms_.SendSchedulerMessage(asker, message.SerializeAsString());
  }
}

}  // namespace cutover
