cutover_add_component(migration DEPENDS cutover_vm OpenSSL::Crypto PRECOMPILE <vm/vm.h>)
