#include "fuzz/edit_list.h"

#include <algorithm>
#include <cstring>

namespace cutover::fuzz {
namespace {

constexpr size_t kMaxEdits = 64;

enum class EditKind : uint8_t { kSet, kAdd, kFill, kInsert, kErase, kRepeat, kTruncate, kCount };

}  // namespace

EditList::EditList(ByteSpan input) : edits_(std::min(input.size() / sizeof(Edit), kMaxEdits)) {
  if (!edits_.empty()) std::memcpy(edits_.data(), input.data(), edits_.size() * sizeof(Edit));
}

bool EditList::Apply(size_t target, std::string& bytes) const {
  bool has_edited = false;
  for (const Edit& edit : edits_) {
    if (edit.target != target) continue;
    ApplyEdit(edit, bytes);
    has_edited = true;
  }
  return has_edited;
}

void EditList::ApplyEdit(const Edit& edit, std::string& bytes) {
  const auto character = static_cast<char>(edit.value);
  if (bytes.empty()) bytes.push_back(character);
  const size_t offset = edit.offset % bytes.size();
  const size_t length = std::min<size_t>(1 + (edit.value >> 8), bytes.size() - offset);
  switch (static_cast<EditKind>(edit.kind % static_cast<uint8_t>(EditKind::kCount))) {
    case EditKind::kSet:
      bytes[offset] = character;
      break;
    case EditKind::kAdd:
      bytes[offset] = static_cast<char>(bytes[offset] + (edit.value % 5) - 2);
      break;
    case EditKind::kFill:
      std::fill_n(&bytes[offset], std::min<size_t>(length, 8), character);
      break;
    case EditKind::kInsert:
      bytes.insert(offset, 1 + (edit.value >> 8), character);
      break;
    case EditKind::kErase:
      bytes.erase(offset, length);
      break;
    case EditKind::kRepeat:
      bytes.insert(offset, bytes.substr(offset, length));
      break;
    default:
      bytes.resize(offset);
  }
}

}  // namespace cutover::fuzz
