#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/ids.h"

namespace cutover::fuzz {

// A fuzzer's input, read as edits of numbered byte strings. Editing real messages reaches states
// that random bytes do not, since those need the right ids, epochs and sequences. Any bytes are a
// valid list.
class EditList {
 public:
  explicit EditList(ByteSpan input);

  // Applies the edits whose target is `target`. Returns false if there are none.
  bool Apply(size_t target, std::string& bytes) const;

 private:
  struct Edit {
    uint8_t target;
    uint8_t kind;
    uint16_t offset;
    uint16_t value;
  };

  static void ApplyEdit(const Edit& edit, std::string& bytes);

  std::vector<Edit> edits_;
};

}  // namespace cutover::fuzz
