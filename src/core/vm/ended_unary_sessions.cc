#include "vm/ended_unary_sessions.h"

namespace cutover {

void EndedUnarySessions::Add(uint64_t client_id, uint64_t last_sequence) {
  if (last_sequence <= GetLastSequence(client_id)) return;
  last_sequences_by_client_[client_id] = last_sequence;
  records_.push_back({client_id, last_sequence});
}

uint64_t EndedUnarySessions::GetLastSequence(uint64_t client_id) const {
  const auto found = last_sequences_by_client_.find(client_id);
  return found == last_sequences_by_client_.end() ? 0 : found->second;
}

size_t EndedUnarySessions::Export(size_t first_index, size_t max_bytes, std::string& output) const {
  size_t index = first_index;
  for (; index < records_.size() && output.size() < max_bytes; ++index) {
    AppendRecord(output, records_[index]);
  }
  return index;
}

void EndedUnarySessions::Import(ByteSpan input) {
  Record record;
  for (ByteReader reader(input); reader.Read(record);) Add(record.client_id, record.last_sequence);
}

}  // namespace cutover
