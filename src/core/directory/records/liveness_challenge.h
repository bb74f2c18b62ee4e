#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "directory/records/command.h"
#include "directory/store/store_client.h"

// A host that only the directory can reach proves that it runs by deleting its challenge key. The
// functions have StoreClient's rules for threads, handles and callbacks.
namespace cutover {

// Answers each challenge to `self` until the handle is dropped.
[[nodiscard]] RequestHandle AnswerChallenges(StoreClient& client, const HostRef& self);

// A challenge that has been written. Those of concurrent commands share one key and value.
struct Challenge {
  HostRef host;
  std::string value;
  // A key that no other host writes, and its revision before the challenge.
  std::string activity_key;
  Revision activity_revision = 0;
  // A restore can repeat those revisions, so the challenge holds in this generation only.
  GenerationId generation = 0;
};

struct ChallengeState {
  enum class Verdict : uint8_t { kSilent, kAnswered, kAlreadyFenced };

  Verdict verdict{};
  // Not for kAnswered.
  std::optional<KeyValue> host_entry;
  // For kSilent. They are false once the host has answered or written since this state was read.
  std::vector<ConditionalWrite> conditions;
};

// The error of a fence whose host has shown a sign of life, such as "through etcd".
absl::Status CreateFenceRefusal(std::string_view host_name, std::string_view evidence);

// `timeout` is per transaction.
[[nodiscard]] RequestHandle StartChallenge(StoreClient& client, const HostRef& host,
                                           const std::string& activity_key, Duration timeout,
                                           ResultCallback<Challenge> done);
[[nodiscard]] RequestHandle ReadChallenge(StoreClient& client, const Challenge& challenge,
                                          Duration timeout, ResultCallback<ChallengeState> done);

}  // namespace cutover
