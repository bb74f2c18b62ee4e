#include "client/image_file.h"

#include <elf.h>
#include <fmt/core.h>

#include <algorithm>
#include <fstream>

#include "base/bytes.h"
#include "base/units.h"
#include "native_guest/image_limits.h"
#include "system/system_error.h"

namespace cutover {
namespace {

// The offset at which the last segment ends, or 0 if `prefix` has no program headers.
uint64_t FindSegmentsEnd(ByteSpan prefix) {
  Elf64_Ehdr header{};
  if (!ByteReader(prefix).Read(header) || !AsText(prefix).starts_with(ELFMAG) ||
      header.e_ident[EI_CLASS] != ELFCLASS64 || header.e_phoff > prefix.size()) {
    return 0;
  }
  ByteReader reader(prefix.subspan(header.e_phoff));
  uint64_t end = 0;
  Elf64_Phdr segment{};
  for (int index = 0; index < header.e_phnum && reader.Read(segment); ++index) {
    end = std::max(end, segment.p_offset + segment.p_filesz);
  }
  return end;
}

// It stops early at the end of the file.
void ReadUpTo(std::ifstream& file, size_t size_bytes, std::string& bytes) {
  const size_t offset = bytes.size();
  if (size_bytes <= offset) return;
  bytes.resize(size_bytes);
  file.read(&bytes[offset], static_cast<std::streamsize>(size_bytes - offset));
  bytes.resize(offset + file.gcount());
}

}  // namespace

absl::StatusOr<std::string> ReadImageFile(const std::string& path) {
  std::ifstream file(path, std::ios::binary);
  std::string bytes;
  ReadUpTo(file, kMaxImagePartBytes, bytes);
  const uint64_t end = FindSegmentsEnd(AsBytes(bytes));
  if (end > kMaxImageBytes) {
    return absl::InvalidArgumentError(
        fmt::format("--image: the segments of {} take {} bytes; the limit is {}", path, end,
                    FormatSize(kMaxImageBytes)));
  }
  ReadUpTo(file, end, bytes);
  if (!file.is_open() || file.bad()) {
    return absl::InvalidArgumentError(
        fmt::format("--image: {}", std::string(MakeSystemError("read " + path).message())));
  }
  if (bytes.empty()) return absl::InvalidArgumentError("--image: " + path + " is empty");
  return bytes;
}

bool IsRecentImage(const std::string& file) {
  using std::string_view_literals::operator""sv;
  // The name and version in the note of an image for version 1 of the guest ABI.
  constexpr std::string_view kFirstAbiNote = "Cutover\0\1\0\0\0"sv;
  return file.size() > kMaxImagePartBytes || file.find(kFirstAbiNote) == std::string::npos;
}

}  // namespace cutover
