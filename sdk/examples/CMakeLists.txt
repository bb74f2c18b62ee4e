find_library(SQLITE_ARCHIVE libsqlite3.a REQUIRED)

cutover_add_guest(counter counter.c)
cutover_add_guest(block-backend block_backend.c)
cutover_add_guest(block-verifier block_verifier.c block_frontend.c)
cutover_add_guest(sqlite-writer sqlite_writer.c sqlite_vfs.c block_frontend.c)
# A static program cannot load SQLite's extensions, and the linker would warn of that.
target_link_libraries(sqlite-writer PRIVATE ${SQLITE_ARCHIVE} m
                      -Wl,--wrap=dlopen,--defsym=__wrap_dlopen=abort)

install(TARGETS counter block-backend block-verifier sqlite-writer DESTINATION lib/cutover/guests)
