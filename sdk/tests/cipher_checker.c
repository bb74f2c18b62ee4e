// Checks that the example's ciphertext depends on the disk and the block, and decrypts.

#include "block_cipher.h"
#include "test_guest.h"

static bool is_same_block(const uint8_t* left, const uint8_t* right) {
  return memcmp(left, right, BLOCK_BYTES) == 0;
}

int main(void) {
  static block_page plaintext, first, other_block, other_disk, decrypted;
  block_cipher* cipher = create_cipher();
  block_cipher* other_cipher = create_cipher();
  REQUIRE(cipher != NULL && other_cipher != NULL);
  encrypt_block(cipher, 1, plaintext, first);
  encrypt_block(cipher, 2, plaintext, other_block);
  encrypt_block(other_cipher, 1, plaintext, other_disk);
  REQUIRE(memmem(first, BLOCK_BYTES, plaintext, 8) == NULL);
  REQUIRE(!is_same_block(first, other_block) && !is_same_block(first, other_disk));
  memset(decrypted, 1, BLOCK_BYTES);
  decrypt_block(cipher, 1, first, decrypted);
  REQUIRE(is_same_block(decrypted, plaintext));
  return 0;
}
