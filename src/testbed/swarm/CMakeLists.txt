cutover_add_component(swarm DEPENDS cutover_simulator PRECOMPILE <simulator/testbed.h>)
