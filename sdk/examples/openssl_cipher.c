// AES-256-XTS, with the block's number as the tweak.

#include <openssl/evp.h>
#include <openssl/rand.h>
#include <string.h>

#include "block_cipher.h"
#include "require.h"

struct block_cipher {
  EVP_CIPHER_CTX* encryption;
  EVP_CIPHER_CTX* decryption;
};

block_cipher* create_cipher(void) {
  // A guest has no files.
  OPENSSL_init_crypto(OPENSSL_INIT_NO_LOAD_CONFIG, NULL);
  block_cipher* cipher = malloc(sizeof(*cipher));
  if (cipher == NULL) return NULL;
  *cipher = (block_cipher){EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_new()};
  uint8_t key[64];
  const bool is_ready =
      cipher->encryption != NULL && cipher->decryption != NULL &&
      RAND_priv_bytes(key, sizeof(key)) == 1 &&
      EVP_EncryptInit_ex2(cipher->encryption, EVP_aes_256_xts(), key, NULL, NULL) &&
      EVP_DecryptInit_ex2(cipher->decryption, EVP_aes_256_xts(), key, NULL, NULL);
  OPENSSL_cleanse(key, sizeof(key));
  if (is_ready) return cipher;
  destroy_cipher(cipher);
  return NULL;
}

void destroy_cipher(block_cipher* cipher) {
  EVP_CIPHER_CTX_free(cipher->encryption);
  EVP_CIPHER_CTX_free(cipher->decryption);
  free(cipher);
}

static void transform_block(EVP_CIPHER_CTX* context, uint32_t block, const uint8_t* input,
                            uint8_t* output) {
  uint8_t tweak[16] = {0};
  memcpy(tweak, &block, sizeof(block));
  int size;
  REQUIRE(EVP_CipherInit_ex2(context, NULL, NULL, tweak, /*enc=*/-1, NULL) &&
          EVP_CipherUpdate(context, output, &size, input, BLOCK_BYTES));
}

void encrypt_block(block_cipher* cipher, uint32_t block, const uint8_t* input, uint8_t* output) {
  transform_block(cipher->encryption, block, input, output);
}

void decrypt_block(block_cipher* cipher, uint32_t block, const uint8_t* input, uint8_t* output) {
  transform_block(cipher->decryption, block, input, output);
}
