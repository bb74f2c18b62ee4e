#pragma once

#include <string>

#include "base/ids.h"
#include "directory/store_client.h"

// A host that only the directory can reach proves that it runs by deleting its challenge key. Both
// functions have StoreClient's rules for threads, handles and callbacks.
namespace cutover {

// Answers each challenge to `self` until the handle is dropped.
[[nodiscard]] RequestHandle AnswerChallenges(StoreClient& client, const HostRef& self);

// `done` receives true if within `duration` the incarnation `host` answers, or writes
// `activity_key`, which no other host may write. `timeout` is per transaction.
[[nodiscard]] RequestHandle ChallengeHost(StoreClient& client, const HostRef& host,
                                          std::string activity_key, Duration duration,
                                          Duration timeout, ResultCallback<bool> done);

}  // namespace cutover
