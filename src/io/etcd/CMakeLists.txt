cutover_add_component(etcd
  DEPENDS cutover_directory cutover_etcd_proto cutover_rpc
  TEST_DEPENDS cutover_cluster)
