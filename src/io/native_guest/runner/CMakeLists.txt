cutover_use_guest_options()
add_executable(cutover-runner cpuid.c filters.c registers.c signals.c start.c)
target_include_directories(cutover-runner PRIVATE ${PROJECT_SOURCE_DIR}/sdk/lib)
target_compile_options(cutover-runner PRIVATE -ffreestanding -fno-stack-protector -fno-pie)
# Below guest memory.
target_link_options(cutover-runner PRIVATE -static -nostdlib -s -Wl,-Ttext-segment=0x100000)
