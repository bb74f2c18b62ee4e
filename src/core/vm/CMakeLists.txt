cutover_add_component(vm DEPENDS cutover_api_proto cutover_channel PRECOMPILE <vm/domain.h>)
