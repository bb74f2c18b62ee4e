pkg_check_modules(LIBURING REQUIRED IMPORTED_TARGET liburing)

cutover_add_component(datagram DEPENDS cutover_session cutover_socket PkgConfig::LIBURING)
