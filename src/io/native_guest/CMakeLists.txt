cutover_add_component(native_guest DEPENDS cutover_vm cutover_transport)
target_include_directories(cutover_native_guest PUBLIC ${PROJECT_SOURCE_DIR}/sdk/lib)

if(CUTOVER_HAS_NATIVE_GUESTS)
  add_subdirectory(runner)
endif()
cutover_embed_image(cutover_native_guest runner_process.cc cutover-runner
                    ${CMAKE_CURRENT_BINARY_DIR}/runner/cutover-runner)
