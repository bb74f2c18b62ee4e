cutover_add_component(session DEPENDS cutover_channel cutover_hello_proto cutover_tls
                      TEST_DEPENDS cutover_transport)
