cutover_add_proto(cutover_types_proto FILES cutover/v1/types.proto cutover/v1/guest.proto)

cutover_add_proto(cutover_records_proto FILES cutover/internal/records.proto
                  DEPENDS cutover_types_proto)

cutover_add_proto(cutover_runner_proto FILES cutover/internal/runner.proto
                  DEPENDS cutover_types_proto)

cutover_add_proto(cutover_drain_proto FILES cutover/v1/drain.proto
                  cutover/internal/drain_records.proto
                  DEPENDS cutover_types_proto)

cutover_add_proto(cutover_scheduler_proto FILES cutover/internal/scheduler.proto
                  DEPENDS cutover_types_proto)

cutover_add_proto(cutover_api_proto FILES cutover/v1/api.proto grpc/health/v1/health.proto
                  DEPENDS cutover_types_proto)

cutover_add_proto(cutover_rollout_proto FILES cutover/internal/rollout_records.proto
                  DEPENDS cutover_drain_proto)

cutover_add_proto(cutover_etcd_proto FILES etcd/rpc.proto)

cutover_add_proto(cutover_hello_proto FILES cutover/internal/hello.proto
                  DEPENDS cutover_types_proto)

cutover_add_proto(cutover_wire_proto FILES cutover/internal/wire.proto DEPENDS cutover_types_proto)

cutover_add_proto(cutover_bench_proto FILES cutover/internal/bench.proto
                  DEPENDS cutover_runner_proto)
