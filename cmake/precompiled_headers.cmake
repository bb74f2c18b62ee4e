# The "dev" preset parses the libraries' headers once. The "release" preset does not, so it finds a
# missing #include, and clang-tidy can read its commands.
option(CUTOVER_PRECOMPILED_HEADERS "Precompile the headers of the libraries." OFF)

if(CUTOVER_PRECOMPILED_HEADERS)
  set(library_headers
      <algorithm> <array> <atomic> <chrono> <deque> <filesystem> <fstream> <functional> <list> <map>
      <memory> <mutex> <optional> <random> <set> <span> <string> <thread> <variant> <vector>
      <absl/container/btree_map.h> <absl/container/flat_hash_map.h> <absl/status/statusor.h>
      <fmt/format.h> <nlohmann/json.hpp> <spdlog/spdlog.h>
      <google/protobuf/extension_set.h> <google/protobuf/generated_enum_reflection.h>
      <google/protobuf/map_entry.h> <google/protobuf/map_field_inl.h> <google/protobuf/message.h>
      <google/protobuf/repeated_field.h> <google/protobuf/unknown_field_set.h>)
  set(test_headers ${library_headers} <gmock/gmock.h> <gtest/gtest.h>)

  # Without CCACHE_DEPEND, ccache derives a precompiled header's key from its previous version, and
  # can return a stale one.
  if(CCACHE_PROGRAM)
    list(INSERT CMAKE_CXX_COMPILER_LAUNCHER 1 CCACHE_DEPEND=1 CCACHE_SLOPPINESS=pch_defines,time_macros)
  endif()
  # g++ accepts a precompiled header only with the options and macros that it was compiled with.
  add_compile_options(-pthread)
  # With one, g++ 12 reports false positives for these in std::string.
  add_compile_options(-Wno-array-bounds -Wno-stringop-overread -Wno-stringop-overflow)
  foreach(kind library test)
    file(CONFIGURE OUTPUT ${kind}_header.cc CONTENT "")
    add_library(cutover_${kind}_header OBJECT ${PROJECT_BINARY_DIR}/${kind}_header.cc)
    target_link_libraries(cutover_${kind}_header PRIVATE fmt::fmt spdlog::spdlog)
    target_precompile_headers(cutover_${kind}_header PRIVATE ${${kind}_headers})
  endforeach()
  target_link_libraries(cutover_test_header PRIVATE GTest::gmock)
endif()

# cutover_use_precompiled_header(TARGET library|test [header...])
#
# With headers, TARGET gets a precompiled header of its own, which also holds them.
function(cutover_use_precompiled_header target kind)
  if(NOT CUTOVER_PRECOMPILED_HEADERS)
    return()
  endif()
  target_link_libraries(${target} PRIVATE fmt::fmt spdlog::spdlog)
  target_compile_options(${target} PRIVATE -fpch-preprocess)
  if(ARGN)
    target_precompile_headers(${target} PRIVATE ${${kind}_headers} ${ARGN})
  else()
    target_precompile_headers(${target} REUSE_FROM cutover_${kind}_header)
  endif()
endfunction()
