cutover_add_component(drain SUBDIRECTORIES agent commands report rollout scheduler
                      DEPENDS cutover_migration cutover_api_proto cutover_drain_proto
                              cutover_rollout_proto cutover_scheduler_proto
                      TEST_PRECOMPILE <drain/drain_fixture.h>)
