# Guests for the tests, and for tools/native_benchmark.py.
include_directories(../examples ../lib)
add_compile_definitions(_GNU_SOURCE)
cutover_add_guest(grant-race grant_race.c)
cutover_add_guest(misbehaving misbehaving.c)
cutover_add_guest(self-checker self_checker.c)
cutover_add_guest(store-rate store_rate.c)
cutover_add_guest(grant-limits grant_limits.c)
cutover_add_guest(ping-pong ping_pong.c)
