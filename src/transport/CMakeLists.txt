pkg_check_modules(LIBURING REQUIRED IMPORTED_TARGET liburing)

cutover_add_component(transport
  DEPENDS cutover_migration cutover_hello_proto OpenSSL::SSL PkgConfig::LIBURING
          spdlog::spdlog Threads::Threads)

foreach(benchmark transport_benchmark roofline_benchmark)
  add_executable(${benchmark} ${benchmark}.cc)
  target_link_libraries(${benchmark} PRIVATE cutover_transport)
endforeach()
target_sources(roofline_benchmark PRIVATE bare_copy_benchmark.cc)
target_link_libraries(roofline_benchmark PRIVATE nlohmann_json::nlohmann_json)

if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  find_library(IPSEC_MB_LIBRARY IPSec_MB REQUIRED)
  pkg_check_modules(GCRYPT REQUIRED IMPORTED_TARGET libgcrypt)
  target_link_libraries(cutover_transport PRIVATE ${IPSEC_MB_LIBRARY} PkgConfig::GCRYPT)
  target_compile_definitions(cutover_transport PUBLIC CUTOVER_HAS_IPSEC_MB)
endif()
