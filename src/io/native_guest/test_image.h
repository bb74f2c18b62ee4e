#pragma once

#include <elf.h>

#include "abi.h"
#include "native_guest/shared_memory.h"

namespace cutover {

// The smallest file that LoadImage accepts.
struct TestImage {
  Elf64_Ehdr header{.e_ident = {ELFMAG0, ELFMAG1, ELFMAG2, ELFMAG3, ELFCLASS64},
                    .e_type = ET_EXEC,
                    .e_machine = EM_X86_64,
                    .e_entry = ABI_IMAGE_ADDRESS,
                    .e_phoff = sizeof(Elf64_Ehdr),
                    .e_phentsize = sizeof(Elf64_Phdr),
                    .e_phnum = 2};
  Elf64_Phdr text{.p_type = PT_LOAD,
                  .p_flags = PF_R | PF_X,
                  .p_vaddr = ABI_IMAGE_ADDRESS,
                  .p_filesz = sizeof(Elf64_Ehdr),
                  .p_memsz = ABI_PAGE_SIZE};
  Elf64_Phdr notes{.p_type = PT_NOTE,
                   .p_offset = sizeof(Elf64_Ehdr) + (2 * sizeof(Elf64_Phdr)),
                   .p_filesz = sizeof(Elf64_Nhdr) + sizeof(ABI_NOTE_NAME) + sizeof(abi_note)};
  Elf64_Nhdr note_header{sizeof(ABI_NOTE_NAME), sizeof(abi_note), 1};
  char note_name[sizeof(ABI_NOTE_NAME)] = ABI_NOTE_NAME;
  abi_note note{ABI_VERSION, ABI_IMAGE_ADDRESS};

  MutableByteSpan GetBytes() { return {reinterpret_cast<uint8_t*>(this), sizeof(*this)}; }
};

inline std::shared_ptr<SharedMemory> CreateTestMemory() {
  return SharedMemory::Create(2 << 20,
                              std::make_shared<LoopThread>("reclaim", ThreadPriority::kNormal))
      .value();
}

}  // namespace cutover
