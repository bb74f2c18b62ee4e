#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/mutation.h"
#include "directory/records/schema.h"
#include "directory/store/store_client.h"

namespace cutover {

// Opens a recovering directory once each unfenced host has reported. Every host runs one, but only
// the holder of a key lists the hosts. The others take the key over when it stops changing. Two
// holders at once would only cost reads.
class DirectoryOpener {
 public:
  DirectoryOpener(StoreClient& client, Mutation mutation);

 private:
  void OnAttachmentChange();
  void Commit(Transaction transaction,
              void (DirectoryOpener::*on_result)(const TransactionResult&));
  void ReadKey();
  void OnKeyRead(const TransactionResult& result);
  // Writes the key if `condition` holds, and reads what the opening depends on.
  void WriteKey(Compare condition);
  void OnKeyWritten(const TransactionResult& result);
  void ScheduleRenewal();
  void OpenIfReported(const std::vector<KeyValue>& hosts, Generation generation,
                      Revision restoration_revision);
  void WriteOpening(const Generation& generation, Revision restoration_revision);
  Duration GetAge() const;

  StoreClient& client_;
  Mutation mutation_;
  // The recovering generation; 0 while the directory is open.
  GenerationId generation_ = 0;
  // This host's value of the key.
  std::string token_;
  Revision key_revision_ = 0;
  TimePoint key_change_time_;
  // When the last transaction began.
  TimePoint commit_time_;
  // A host that had not reported at the last listing. No listing is needed until it has.
  std::optional<std::string> awaited_key_;
  Duration min_age_{};
  RequestHandle step_;
  RequestHandle attachment_watch_;
};

}  // namespace cutover
