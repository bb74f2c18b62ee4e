cutover_add_component(directory SUBDIRECTORIES store records recovery
                      DEPENDS cutover_base cutover_records_proto)
