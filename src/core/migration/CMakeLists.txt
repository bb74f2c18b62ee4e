cutover_add_component(migration DEPENDS cutover_vm PRECOMPILE <vm/vm.h>)
