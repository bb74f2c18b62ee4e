# Headers are included as "COMPONENT/file.h". A component depends only on those before it.
foreach(directory base core io daemon client testbed cli)
  add_subdirectory(${directory})
endforeach()

cutover_forbid_dependency(src/core src/io)
cutover_forbid_dependency(src/daemon src/testbed)
