cutover_add_component(bench DEPENDS cutover_bench_proto cutover_cluster cutover_daemon cutover_runner absl::time)
cutover_embed_image(cutover_bench bench_host.cc native-workload
                    ${PROJECT_BINARY_DIR}/guests/native-workload)

cutover_add_program(cutoverd-bench cutoverd_bench_main.cc cutover_bench)
