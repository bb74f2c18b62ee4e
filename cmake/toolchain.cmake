set(CUTOVER_SANITIZERS "" CACHE STRING "Comma-separated value of -fsanitize")

find_program(CCACHE_PROGRAM ccache)
if(CCACHE_PROGRAM)
  set(CMAKE_CXX_COMPILER_LAUNCHER
      env CCACHE_BASEDIR=${PROJECT_SOURCE_DIR} CCACHE_NOHASHDIR=1 ${CCACHE_PROGRAM})
endif()

set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG")
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -fno-omit-frame-pointer)
if(CMAKE_CXX_COMPILER_ID STREQUAL "GNU")
  # g++ 12 reports false positives for these in std::string and std::optional.
  add_compile_options(-Werror -Wno-restrict -Wno-maybe-uninitialized)
endif()
add_link_options(-fuse-ld=mold -Wl,--as-needed)

if(CUTOVER_SANITIZERS)
  add_compile_options(-O1 -fsanitize=${CUTOVER_SANITIZERS} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${CUTOVER_SANITIZERS})
endif()
