add_library(cutover_test_main INTERFACE)
target_link_libraries(cutover_test_main INTERFACE GTest::gmock_main)
if(CUTOVER_SANITIZERS STREQUAL "thread")
  target_sources(cutover_test_main INTERFACE ${PROJECT_SOURCE_DIR}/tests/thread_sanitizer_options.cc)
  target_link_libraries(cutover_test_main INTERFACE spdlog::spdlog)
endif()

# Each shard has its own argv[0], from which GoogleTest names its XML report.
function(cutover_add_test_shards name shard_count)
  math(EXPR last_index "${shard_count} - 1")
  foreach(index RANGE ${last_index})
    add_test(NAME ${name}_${index}
             COMMAND bash -c "exec -a ${name}_test_${index} \"$0\"" $<TARGET_FILE:${name}_test>)
    set_tests_properties(${name}_${index} PROPERTIES COST 1000
                         ENVIRONMENT "GTEST_TOTAL_SHARDS=${shard_count};GTEST_SHARD_INDEX=${index}")
  endforeach()
endfunction()

# cutover_add_component(NAME [SHARD_COUNT count] [SUBDIRECTORIES name...] [DEPENDS target...]
#                       [TEST_DEPENDS target...] [PRECOMPILE header...] [TEST_PRECOMPILE header...])
#
# Builds the sources of the directory and its SUBDIRECTORIES as cutover_NAME, and their *_test.cc
# files as NAME_test. Each *_fuzzer.cc is a libFuzzer target. The parent directory is the include
# root, so a component sees the headers of another layer only if it links to that layer. PRECOMPILE
# names large headers that most of the sources include anyway.
function(cutover_add_component name)
  cmake_parse_arguments(ARG "" "SHARD_COUNT"
                        "SUBDIRECTORIES;DEPENDS;TEST_DEPENDS;PRECOMPILE;TEST_PRECOMPILE" ${ARGN})
  list(TRANSFORM ARG_SUBDIRECTORIES APPEND /*.cc OUTPUT_VARIABLE subdirectory_patterns)
  file(GLOB sources CONFIGURE_DEPENDS *.cc ${subdirectory_patterns})
  set(tests ${sources})
  set(fuzzers ${sources})
  list(FILTER tests INCLUDE REGEX "_test\\.cc$")
  list(FILTER fuzzers INCLUDE REGEX "_fuzzer\\.cc$")
  list(FILTER sources EXCLUDE REGEX "_(test|main|fuzzer)\\.cc$")
  if(sources)
    add_library(cutover_${name} STATIC ${sources})
    cutover_use_precompiled_header(cutover_${name} library ${ARG_PRECOMPILE})
    set(scope PUBLIC)
  else()
    add_library(cutover_${name} INTERFACE)
    set(scope INTERFACE)
  endif()
  cmake_path(GET CMAKE_CURRENT_SOURCE_DIR PARENT_PATH include_root)
  target_include_directories(cutover_${name} ${scope} ${include_root})
  set_property(GLOBAL APPEND PROPERTY CUTOVER_COMPONENTS cutover_${name})
  target_link_libraries(cutover_${name} ${scope} ${ARG_DEPENDS})
  if(tests)
    add_executable(${name}_test ${tests})
    cutover_use_precompiled_header(${name}_test test ${ARG_TEST_PRECOMPILE})
    target_link_libraries(${name}_test PRIVATE cutover_${name} ${ARG_TEST_DEPENDS} cutover_test_main)
    target_compile_definitions(${name}_test PRIVATE CUTOVER_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
    if(ARG_SHARD_COUNT)
      cutover_add_test_shards(${name} ${ARG_SHARD_COUNT})
    else()
      add_test(NAME ${name} COMMAND ${name}_test)
    endif()
  endif()
  foreach(source ${fuzzers})
    cutover_add_fuzzer(${source} cutover_${name} ${ARG_TEST_DEPENDS})
  endforeach()
endfunction()

# cutover_add_program(NAME SOURCE target...) builds bin/NAME.
function(cutover_add_program name source)
  add_executable(${name} ${source})
  cutover_use_precompiled_header(${name} library)
  target_link_libraries(${name} PRIVATE ${ARGN} CLI11::CLI11)
  target_compile_definitions(${name} PRIVATE CUTOVER_VERSION="${PROJECT_VERSION}")
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
endfunction()

# cutover_omit_mutations(PROGRAM)
#
# Compiles each source of src/core that tests for a mutation a second time, without that code. The
# linker takes a program's own objects in preference to those of its libraries.
function(cutover_omit_mutations program)
  file(GLOB_RECURSE sources ${PROJECT_SOURCE_DIR}/src/core/*.cc)
  list(FILTER sources EXCLUDE REGEX "_(test|fuzzer)\\.cc$")
  foreach(source ${sources})
    file(STRINGS ${source} uses REGEX "IsMutated|IsOneSided|kHasMutations" LIMIT_COUNT 1)
    if(uses)
      string(REGEX REPLACE ".*/src/core/([^/]+)/.*" "\\1" component ${source})
      target_sources(${program} PRIVATE ${source})
      set_source_files_properties(${source} PROPERTIES
        COMPILE_DEFINITIONS CUTOVER_OMIT_MUTATIONS
        COMPILE_OPTIONS $<TARGET_PROPERTY:cutover_${component},COMPILE_OPTIONS>)
    endif()
  endforeach()
endfunction()

# cutover_forbid_dependency(DIRECTORY FORBIDDEN_DIRECTORY)
#
# Fails if a component below DIRECTORY links to one below FORBIDDEN_DIRECTORY, even indirectly.
function(cutover_forbid_dependency directory forbidden_directory)
  get_property(components GLOBAL PROPERTY CUTOVER_COMPONENTS)
  foreach(component ${components})
    get_target_property(source_directory ${component} SOURCE_DIR)
    file(RELATIVE_PATH path ${PROJECT_SOURCE_DIR} ${source_directory})
    if(path MATCHES "^${directory}(/|$)")
      list(APPEND pending ${component})
    elseif(path MATCHES "^${forbidden_directory}(/|$)")
      list(APPEND forbidden ${component})
    endif()
  endforeach()
  while(pending)
    list(POP_FRONT pending component)
    list(APPEND visited ${component})
    get_target_property(dependencies ${component} LINK_LIBRARIES)
    foreach(dependency ${dependencies})
      if(dependency IN_LIST forbidden)
        message(FATAL_ERROR "${directory} must not depend on ${forbidden_directory}, but "
                            "${component} links to ${dependency}")
      elseif(dependency IN_LIST components AND NOT dependency IN_LIST visited)
        list(APPEND pending ${dependency})
      endif()
    endforeach()
  endwhile()
endfunction()

# cutover_add_fuzzer(SOURCE target...). Presets other than "fuzz" compile it and do not link it.
add_custom_target(fuzzers)
function(cutover_add_fuzzer source)
  cmake_path(GET source STEM fuzzer)
  if(CUTOVER_SANITIZERS MATCHES "fuzzer")
    add_executable(${fuzzer} ${source})
    target_link_options(${fuzzer} PRIVATE -fsanitize=fuzzer)
    set_target_properties(${fuzzer} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/fuzzers)
    add_dependencies(fuzzers ${fuzzer})
  else()
    add_library(${fuzzer} OBJECT ${source})
  endif()
  target_link_libraries(${fuzzer} PRIVATE ${ARGN})
endfunction()

# cutover_add_proto(TARGET [GRPC] FILES path... [DEPENDS target...]), with paths below proto/.
function(cutover_add_proto target)
  cmake_parse_arguments(ARG "GRPC" "" "FILES;DEPENDS" ${ARGN})
  set(input_directory ${PROJECT_SOURCE_DIR}/proto)
  set(output_directory ${PROJECT_BINARY_DIR}/proto)
  add_library(${target} STATIC)
  foreach(file ${ARG_FILES})
    string(REGEX REPLACE "\\.proto$" "" stem ${output_directory}/${file})
    set(outputs ${stem}.pb.cc ${stem}.pb.h)
    set(grpc_arguments)
    if(ARG_GRPC)
      list(APPEND outputs ${stem}.grpc.pb.cc ${stem}.grpc.pb.h)
      set(grpc_arguments --grpc_out=${output_directory} --plugin=protoc-gen-grpc=${GRPC_CPP_PLUGIN})
    endif()
    add_custom_command(
      OUTPUT ${outputs}
      COMMAND protobuf::protoc -I${input_directory} --cpp_out=${output_directory} ${grpc_arguments}
              ${input_directory}/${file}
      DEPENDS ${input_directory}/${file})
    target_sources(${target} PRIVATE ${outputs})
  endforeach()
  target_include_directories(${target} SYSTEM PUBLIC ${output_directory})
  target_compile_options(${target} PRIVATE -w)
  target_link_libraries(${target} PUBLIC protobuf::libprotobuf ${ARG_DEPENDS})
  if(ARG_GRPC)
    target_link_libraries(${target} PUBLIC PkgConfig::GRPC)
  endif()
endfunction()

# cutover_optimize_at_link_time(NAME...)
#
# An operation crosses many small functions of these components, and inlining them saves a tenth of
# its time (journal/catch-up.md). The others are left out, because each link repeats the work.
function(cutover_optimize_at_link_time)
  foreach(name ${ARGN})
    target_compile_options(cutover_${name} PRIVATE -flto=auto -O3)
    # mold 1.10 drops symbols when only some objects are optimized this way.
    target_link_options(cutover_${name} INTERFACE -flto=auto -fuse-ld=gold)
  endforeach()
endfunction()

# Guests and their runner are static, and can use neither a sanitizer nor mold's default address.
macro(cutover_use_guest_options)
  set_directory_properties(PROPERTIES COMPILE_OPTIONS "-O2;-Wall;-Wextra;-Werror" LINK_OPTIONS "")
endmacro()

# cutover_embed_image(LIBRARY SOURCE TARGET FILE) lets SOURCE include TARGET's output FILE with
# CUTOVER_EMBED_IMAGE. On other processors any file serves, and starting a native guest fails.
function(cutover_embed_image library source target file)
  if(CUTOVER_HAS_NATIVE_GUESTS)
    add_dependencies(${library} ${target})
  else()
    set(file ${CMAKE_CURRENT_LIST_FILE})
  endif()
  set_source_files_properties(${source} PROPERTIES
    COMPILE_DEFINITIONS CUTOVER_EMBEDDED_FILE="${file}" OBJECT_DEPENDS ${file})
  # With CCACHE_DEPEND, ccache does not notice .incbin, and would return an object with an old image.
  get_target_property(launcher ${library} CXX_COMPILER_LAUNCHER)
  if(CCACHE_DEPEND=1 IN_LIST launcher)
    list(INSERT launcher 1 CCACHE_EXTRAFILES=${file})
    set_target_properties(${library} PROPERTIES CXX_COMPILER_LAUNCHER "${launcher}")
  endif()
endfunction()

# cutover_add_guest(NAME source...) builds the image guests/NAME.
add_custom_target(guests)
function(cutover_add_guest name)
  add_executable(${name} ${ARGN})
  target_link_libraries(${name} PRIVATE cutover-guest)
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/guests)
  add_dependencies(guests ${name})
endfunction()
