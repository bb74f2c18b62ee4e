# The workload's program as a native image, which cutoverd-bench contains.
cutover_use_guest_options()
set(workload_sources backlog boot guest initiator probes program ring_backend ring_frontend schedule)
list(TRANSFORM workload_sources REPLACE ".+" "../workload/\\0.cc")
cutover_add_guest(native-workload main.cc sdk_vcpu.cc trace_writer.cc ${workload_sources}
  ../../base/check.cc ../../core/hypervisor/guest_memory.cc ../../core/hypervisor/result.cc)
add_dependencies(native-workload cutover_drain_proto cutover_types_proto)
target_include_directories(native-workload PRIVATE
  $<TARGET_PROPERTY:cutover_workload,INTERFACE_INCLUDE_DIRECTORIES> ${PROJECT_SOURCE_DIR}/sdk/lib)
target_include_directories(native-workload SYSTEM PRIVATE ${PROJECT_BINARY_DIR}/proto)
target_compile_definitions(native-workload PRIVATE FMT_HEADER_ONLY FMT_STATIC_THOUSANDS_SEPARATOR=',')
# Unused functions refer to libraries that have no static build.
target_compile_options(native-workload PRIVATE -ffunction-sections -Wno-missing-field-initializers)
target_link_options(native-workload PRIVATE -s -Wl,--gc-sections)
