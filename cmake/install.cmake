include(GNUInstallDirs)

foreach(program cutover cutoverd cutoverd-bench)
  if(TARGET ${program})
    list(APPEND programs ${program})
  endif()
endforeach()
add_custom_target(programs)
add_dependencies(programs ${programs} guests)

set(data_directory ${CMAKE_INSTALL_DATADIR}/cutover)
install(TARGETS ${programs})
install(DIRECTORY scenarios DESTINATION ${data_directory})
install(DIRECTORY proto/cutover/v1 DESTINATION ${data_directory}/proto/cutover)
install(FILES packaging/cutoverd.toml packaging/cutoverd.service packaging/60-cutover.conf
              packaging/cutover-patch.path packaging/cutover-patch.service
        DESTINATION ${data_directory})
install(PROGRAMS packaging/start-patch packaging/run-patch DESTINATION ${data_directory})
install(DIRECTORY packaging/prometheus packaging/grafana DESTINATION ${data_directory})
install(DIRECTORY docs DESTINATION ${CMAKE_INSTALL_DOCDIR})
install(FILES README.md CHANGELOG.md DESTINATION ${CMAKE_INSTALL_DOCDIR} OPTIONAL)
