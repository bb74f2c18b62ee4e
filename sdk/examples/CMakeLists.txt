find_library(SQLITE_ARCHIVE libsqlite3.a REQUIRED)
find_library(CRYPTO_ARCHIVE libcrypto.a REQUIRED)

cutover_add_guest(counter counter.c)
set(backend_sources block_backend.c block_channel.c block_disk.c)
cutover_add_guest(block-backend ${backend_sources} null_cipher.c)
add_library(openssl-cipher STATIC openssl_cipher.c)
target_link_libraries(openssl-cipher PUBLIC ${CRYPTO_ARCHIVE} cutover-guest)
# The linker would warn that a static program has no modules and no resolver.
foreach(symbol dlopen getaddrinfo gethostbyname)
  target_link_options(openssl-cipher INTERFACE -Wl,--wrap=${symbol},--defsym=__wrap_${symbol}=abort)
endforeach()
cutover_add_guest(encrypted-block-backend ${backend_sources})
target_link_libraries(encrypted-block-backend PRIVATE openssl-cipher)
cutover_add_guest(block-verifier block_verifier.c block_frontend.c)
cutover_add_guest(sqlite-writer sqlite_writer.c sqlite_vfs.c block_frontend.c)
# A static program cannot load SQLite's extensions, and the linker would warn of that.
target_link_libraries(sqlite-writer PRIVATE ${SQLITE_ARCHIVE} m
                      -Wl,--wrap=dlopen,--defsym=__wrap_dlopen=abort)

install(TARGETS counter block-backend encrypted-block-backend block-verifier sqlite-writer
        DESTINATION lib/cutover/guests)
