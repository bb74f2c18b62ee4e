# The protocol. It does no I/O, so the daemon and the simulator run the same code.
add_subdirectory(hypervisor)
add_subdirectory(directory)
add_subdirectory(congestion)
add_subdirectory(channel)
add_subdirectory(vm)
add_subdirectory(migration)
add_subdirectory(drain)
add_subdirectory(host)
