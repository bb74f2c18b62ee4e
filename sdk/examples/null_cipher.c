// Stores blocks as they are. The backend then needs 5 MiB less memory than with OpenSSL.

#include <string.h>

#include "block_cipher.h"

#pragma GCC diagnostic ignored "-Wunused-parameter"

static struct block_cipher {
  char unused;
} null_cipher;

block_cipher* create_cipher(void) { return &null_cipher; }
void destroy_cipher(block_cipher* cipher) {}

void encrypt_block(block_cipher* cipher, uint32_t block, const uint8_t* input, uint8_t* output) {
  memcpy(output, input, BLOCK_BYTES);
}

void decrypt_block(block_cipher* cipher, uint32_t block, const uint8_t* input, uint8_t* output) {
  memcpy(output, input, BLOCK_BYTES);
}
