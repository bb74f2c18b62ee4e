cmake_minimum_required(VERSION 3.25)
project(cutover VERSION 0.7.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)

include(cmake/toolchain.cmake)
include(cmake/dependencies.cmake)
include(cmake/precompiled_headers.cmake)
include(cmake/targets.cmake)

option(CUTOVER_OMIT_MUTATIONS "Build cutoverd without the code of the testbed's mutations." ON)

enable_testing()
add_subdirectory(proto)

string(COMPARE EQUAL ${CMAKE_SYSTEM_PROCESSOR} x86_64 CUTOVER_HAS_NATIVE_GUESTS)
if(CUTOVER_HAS_NATIVE_GUESTS)
  add_subdirectory(sdk)
endif()

add_subdirectory(src)
add_subdirectory(benchmarks)

option(CUTOVER_LTO "Optimize the data path at link time. OFF makes links several times faster." ON)
if(CUTOVER_LTO AND NOT CUTOVER_SANITIZERS)
  cutover_optimize_at_link_time(base hypervisor channel vm host workload
                                system event_loop memory socket tls session
                                tcp datagram page_transport transport)
endif()
include(cmake/install.cmake)
