cutover_add_component(native_guest DEPENDS cutover_vm cutover_transport)
target_include_directories(cutover_native_guest PUBLIC ${PROJECT_SOURCE_DIR}/sdk/lib)

# On other processors any file serves, and starting a native guest fails with "Exec format error".
set(runner_file ${CMAKE_CURRENT_LIST_FILE})
if(CUTOVER_HAS_NATIVE_GUESTS)
  add_subdirectory(runner)
  add_dependencies(cutover_native_guest cutover-runner)
  set(runner_file ${CMAKE_CURRENT_BINARY_DIR}/runner/cutover-runner)
endif()
set_source_files_properties(runner_process.cc PROPERTIES
  COMPILE_DEFINITIONS CUTOVER_RUNNER_FILE="${runner_file}" OBJECT_DEPENDS ${runner_file})
