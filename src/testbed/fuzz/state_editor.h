#pragma once

#include <string>

#include "fuzz/edit_list.h"

namespace cutover::fuzz {

// Corrupts the VM state that packets carry, FINAL included, and keeps the frames around it valid.
// Each state has one target for each of its tables and one for its whole encoding.
class StateEditor {
 public:
  explicit StateEditor(const EditList& edits) : edits_(edits) {}

  // Returns true if it changed the packet.
  bool EditPacket(std::string& packet);

  size_t GetFinalCount() const { return final_count_; }

 private:
  bool EditControlBody(std::string& body);

  const EditList& edits_;
  size_t next_target_ = 0;
  size_t final_count_ = 0;
};

}  // namespace cutover::fuzz
