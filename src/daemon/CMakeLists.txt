find_package(prometheus-cpp REQUIRED)

cutover_add_component(daemon
  DEPENDS cutover_api_proto
          cutover_drain
          cutover_etcd
          cutover_host
          cutover_native_guest
          cutover_process
          cutover_rpc
          cutover_transport
          nlohmann_json::nlohmann_json
          prometheus-cpp::core
)
target_compile_definitions(cutover_daemon PRIVATE CUTOVER_VERSION="${PROJECT_VERSION}")
target_compile_definitions(daemon_test PRIVATE CUTOVER_GUEST_DIRECTORY="${PROJECT_BINARY_DIR}/guests")
add_dependencies(daemon_test guests)

cutover_add_program(cutoverd cutoverd_main.cc cutover_daemon)
if(CUTOVER_OMIT_MUTATIONS)
  cutover_omit_mutations(cutoverd)
endif()

# daemon_test runs this test too, but links gRPC, which ThreadSanitizer cannot check.
if(CUTOVER_SANITIZERS STREQUAL "thread")
  add_executable(host_threads_test host_threads_test.cc host_loop.cc loop_core.cc)
  target_link_libraries(host_threads_test PRIVATE cutover_host cutover_native_guest cutover_test_main)
  add_test(NAME host_threads COMMAND host_threads_test)
endif()
