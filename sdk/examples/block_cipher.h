// How a disk stores its blocks. A backend links openssl_cipher.c or null_cipher.c.
#pragma once

#include "block_protocol.h"

typedef struct block_cipher block_cipher;

// Each has its own random key. Returns null if memory is exhausted.
block_cipher* create_cipher(void);
void destroy_cipher(block_cipher* cipher);

void encrypt_block(block_cipher* cipher, uint32_t block, const uint8_t* input, uint8_t* output);
void decrypt_block(block_cipher* cipher, uint32_t block, const uint8_t* input, uint8_t* output);
