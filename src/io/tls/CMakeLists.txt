cutover_add_component(tls DEPENDS cutover_system OpenSSL::SSL TEST_DEPENDS cutover_transport)

if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  find_library(IPSEC_MB_LIBRARY IPSec_MB REQUIRED)
  pkg_check_modules(GCRYPT REQUIRED IMPORTED_TARGET libgcrypt)
  target_link_libraries(cutover_tls PRIVATE ${IPSEC_MB_LIBRARY} PkgConfig::GCRYPT)
  target_compile_definitions(cutover_tls PUBLIC CUTOVER_HAS_IPSEC_MB)
endif()
