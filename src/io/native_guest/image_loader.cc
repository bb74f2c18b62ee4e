#include "native_guest/image_loader.h"

#include <elf.h>
#include <fmt/core.h>

#include <array>
#include <random>
#include <vector>

#include "base/bytes.h"
#include "base/check.h"
#include "base/units.h"

namespace cutover {
namespace {

// The C library allocates from the heap before main.
constexpr uint64_t kMinHeapBytes = 256 << 10;
constexpr size_t kMaxSegmentCount = 256;

template <typename... Arguments>
absl::Status RejectImage(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return absl::InvalidArgumentError("the image " +
                                    fmt::format(format, std::forward<Arguments>(arguments)...));
}

uint64_t RoundUp(uint64_t value, uint64_t unit) { return (value + unit - 1) / unit * unit; }

bool IsInRange(uint64_t offset, uint64_t length, uint64_t size) {
  return offset <= size && length <= size - offset;
}

absl::Status ReadHeaders(ByteSpan file, Elf64_Ehdr& header, std::vector<Elf64_Phdr>& segments) {
  if (!ByteReader(file).Read(header) || std::memcmp(header.e_ident, ELFMAG, SELFMAG) != 0) {
    return RejectImage("is not an ELF file");
  }
  if (header.e_ident[EI_CLASS] != ELFCLASS64 || header.e_machine != EM_X86_64) {
    return RejectImage("is not for x86-64: e_machine is {}", header.e_machine);
  }
  if (header.e_phentsize != sizeof(Elf64_Phdr) ||
      !IsInRange(header.e_phoff, header.e_phnum * sizeof(Elf64_Phdr), file.size())) {
    return RejectImage("has no complete program header table");
  }
  if (header.e_phnum > kMaxSegmentCount) {
    return RejectImage("has {} segments; the limit is {}", header.e_phnum, kMaxSegmentCount);
  }
  segments.resize(header.e_phnum);
  ByteReader reader(file.subspan(header.e_phoff));
  for (Elf64_Phdr& segment : segments) {
    reader.Read(segment);
    if (segment.p_type == PT_INTERP) return RejectImage("is dynamically linked; link with -static");
    if ((segment.p_type == PT_LOAD || segment.p_type == PT_NOTE) &&
        !IsInRange(segment.p_offset, segment.p_filesz, file.size())) {
      return RejectImage("is truncated: a segment ends after byte {}", file.size());
    }
  }
  if (header.e_type != ET_EXEC) {
    return RejectImage("is not a fixed-address executable; link with -static, not -static-pie");
  }
  return absl::OkStatus();
}

void ReadNotes(ByteSpan notes, v1::NativeImage& image) {
  ByteReader reader(notes);
  Elf64_Nhdr header{};
  ByteSpan name;
  ByteSpan contents;
  while (reader.Read(header) && reader.ReadBytes(RoundUp(header.n_namesz, 4), name) &&
         reader.ReadBytes(RoundUp(header.n_descsz, 4), contents)) {
    abi_note note{};
    if (AsText(name) != std::string_view(ABI_NOTE_NAME, sizeof(ABI_NOTE_NAME)) ||
        !ByteReader(contents).Read(note)) {
      continue;
    }
    image.set_abi_version(note.version);
    image.set_system_call_entry(note.system_call_entry);
  }
}

// Returns the address at which the last segment ends.
absl::StatusOr<uint64_t> CheckLayout(std::span<const Elf64_Phdr> segments, v1::NativeImage& image) {
  uint64_t end = ABI_IMAGE_ADDRESS;
  for (const Elf64_Phdr& segment : segments) {
    if (segment.p_type != PT_LOAD) continue;
    const uint64_t start = segment.p_vaddr / kPageSize * kPageSize;
    if (start < end || segment.p_filesz > segment.p_memsz ||
        !IsInRange(segment.p_vaddr, segment.p_memsz, ABI_MAX_MEMORY_BYTES)) {
      return RejectImage("has a segment of {} bytes at {:#x}; expected one from {:#x} to {:#x}",
                         segment.p_memsz, segment.p_vaddr, end, ABI_MAX_MEMORY_BYTES);
    }
    end = RoundUp(segment.p_vaddr + segment.p_memsz, kPageSize);
    if ((segment.p_flags & PF_X) == 0) continue;
    if ((segment.p_flags & PF_W) != 0 || image.text_bytes() != 0) {
      return RejectImage("must have one executable segment, which is not writable");
    }
    image.set_text_address(start);
    image.set_text_bytes(end - start);
  }
  return end;
}

// Returns the stack pointer. The layout is that of the System V ABI, with an empty environment.
uint64_t WriteStack(std::span<const std::string> arguments, std::span<const Elf64_Phdr> segments,
                    GuestMemory& memory) {
  uint64_t address = ABI_CONSOLE_ADDRESS;
  const auto push = [&](const void* data, size_t size) {
    address -= RoundUp(size, 16);
    memory.Write(address - ABI_MEMORY_ADDRESS, {static_cast<const uint8_t*>(data), size});
    return address;
  };
  std::vector<uint64_t> words = {arguments.size()};
  for (const std::string& argument : arguments) {
    words.push_back(push(argument.c_str(), argument.size() + 1));
  }
  std::random_device device;
  const std::array<uint32_t, 4> random = {device(), device(), device(), device()};
  words.insert(words.end(),
               {0, 0, AT_RANDOM, push(random.data(), sizeof(random)), AT_PHDR,
                push(segments.data(), segments.size_bytes()), AT_PHNUM, segments.size(), AT_PHENT,
                sizeof(Elf64_Phdr), AT_PAGESZ, kPageSize, AT_NULL, 0});
  return push(words.data(), words.size() * sizeof(uint64_t));
}

absl::Status CheckArguments(std::span<const std::string> arguments) {
  size_t size_bytes = 0;
  for (const std::string& argument : arguments) size_bytes += argument.size() + sizeof(char*);
  if (size_bytes <= kMaxArgumentBytes) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("the arguments take {} bytes; the limit is {}", size_bytes, kMaxArgumentBytes));
}

}  // namespace

absl::StatusOr<v1::NativeImage> LoadImage(ByteSpan file, std::span<const std::string> arguments,
                                          GuestMemory& memory) {
  CUTOVER_RETURN_IF_ERROR(CheckArguments(arguments));
  Elf64_Ehdr header{};
  std::vector<Elf64_Phdr> segments;
  CUTOVER_RETURN_IF_ERROR(ReadHeaders(file, header, segments));
  v1::NativeImage image;
  for (const Elf64_Phdr& segment : segments) {
    if (segment.p_type == PT_NOTE)
      ReadNotes(file.subspan(segment.p_offset, segment.p_filesz), image);
  }
  if (image.abi_version() == 0) {
    return RejectImage("is not linked with the SDK; use `pkg-config --libs cutover-guest`");
  }
  const absl::StatusOr<uint64_t> end = CheckLayout(segments, image);
  if (!end.ok()) return end.status();
  if (const uint64_t min_bytes = *end - ABI_MEMORY_ADDRESS + kMinHeapBytes;
      min_bytes > memory.GetSizeBytes()) {
    return RejectImage("needs {} of memory, and the VM has {}",
                       FormatSize(RoundUp(min_bytes, kMiB)), FormatSize(memory.GetSizeBytes()));
  }
  CUTOVER_RETURN_IF_ERROR(ValidateImage(image, memory.GetSizeBytes()));
  if (header.e_entry - image.text_address() >= image.text_bytes()) {
    return RejectImage("has its entry point {:#x} outside its executable segment", header.e_entry);
  }
  for (const Elf64_Phdr& segment : segments) {
    if (segment.p_type != PT_LOAD) continue;
    memory.Write(segment.p_vaddr - ABI_MEMORY_ADDRESS,
                 file.subspan(segment.p_offset, segment.p_filesz));
  }
  image.set_entry_point(header.e_entry);
  image.set_stack_pointer(WriteStack(arguments, segments, memory));
  return image;
}

absl::Status ValidateImage(const v1::NativeImage& image, uint64_t memory_bytes) {
  if (image.abi_version() == 0 || image.abi_version() > ABI_VERSION) {
    return RejectImage("is for version {} of the guest ABI, and this host has version {}",
                       image.abi_version(), ABI_VERSION);
  }
  if (memory_bytes > ABI_MAX_MEMORY_BYTES) {
    return RejectImage("cannot run in {} of memory; the limit is {}", FormatSize(memory_bytes),
                       FormatSize(ABI_MAX_MEMORY_BYTES));
  }
  if (image.text_bytes() == 0 || image.text_address() < ABI_IMAGE_ADDRESS ||
      !IsInRange(image.text_address() - ABI_MEMORY_ADDRESS, image.text_bytes(), memory_bytes)) {
    return RejectImage("has no executable segment within the VM's memory");
  }
  return absl::OkStatus();
}

abi_registers CreateBootRegisters(const v1::NativeImage& image) {
  constexpr uint32_t kDefaultMxcsr = 0x1f80;
  abi_registers registers{};
  registers.general[ABI_INSTRUCTION_POINTER] = image.entry_point();
  registers.general[ABI_STACK_POINTER] = image.stack_pointer();
  std::memcpy(&registers.legacy[ABI_MXCSR_OFFSET], &kDefaultMxcsr, sizeof(kDefaultMxcsr));
  return registers;
}

}  // namespace cutover
