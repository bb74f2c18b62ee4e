#pragma once

// Defines the bytes from `start` to `end` as the file that CMake's cutover_embed_image names.
#define CUTOVER_EMBED_IMAGE(start, end)                                                \
  asm(".pushsection .rodata\n" #start ": .incbin \"" CUTOVER_EMBEDDED_FILE "\"\n" #end \
      ":\n.popsection");                                                               \
  extern "C" const char start[], end[]  // NOLINT(bugprone-macro-parentheses): declarators.
