cutover_add_component(simulator SHARD_COUNT 6
                      DEPENDS cutover_page_transport cutover_runner cutover_scenario
                              absl::any_invocable Threads::Threads
                      TEST_PRECOMPILE <simulator/transcript_test.h>)
