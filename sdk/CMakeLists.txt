include(GNUInstallDirs)
cutover_use_guest_options()

set(emulation_sources lib/clocks.c lib/descriptors.c lib/memory_map.c lib/random.c
                      lib/signal_actions.c lib/system_calls.c)
add_library(cutover-guest STATIC lib/accounts.c lib/calls.c lib/grant_access.c lib/queues.c
            lib/duplex_rings.c lib/rings.c ${emulation_sources})
target_include_directories(cutover-guest PUBLIC
  $<BUILD_INTERFACE:${CMAKE_CURRENT_SOURCE_DIR}/include> $<INSTALL_INTERFACE:include>)
target_link_options(cutover-guest INTERFACE -static -Wl,-u,cutover_image_note)
set_source_files_properties(${emulation_sources} PROPERTIES
  COMPILE_OPTIONS "-mgeneral-regs-only;-fno-stack-protector")

add_subdirectory(examples)
add_subdirectory(tests)

configure_file(cutover-guest.pc.in cutover-guest.pc @ONLY)
install(TARGETS cutover-guest EXPORT CutoverGuestConfig ARCHIVE DESTINATION lib)
install(EXPORT CutoverGuestConfig DESTINATION lib/cmake/CutoverGuest)
install(FILES include/cutover.h DESTINATION include)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/cutover-guest.pc DESTINATION lib/pkgconfig)
install(DIRECTORY examples DESTINATION ${CMAKE_INSTALL_DATADIR}/cutover/sdk
        FILES_MATCHING PATTERN *.c PATTERN *.h)
