cutover_add_component(client
  DEPENDS cutover_api_proto cutover_directory cutover_rpc nlohmann_json::nlohmann_json)

add_subdirectory(cluster)
