"""The listing with which a stopping host records its own drain."""

import signal
import time

from harness import wait_until
from limits_harness import MEASUREMENT_LIFETIME_SECONDS, limit_memory
from partition_harness import run_in_namespace

# Their listing needs 18 MiB above the essential margin of 8 MiB.
KEY_COUNT = 6000
KEYS_PER_TRANSACTION = 100


@run_in_namespace
def test_short_host_refuses_its_own_listing_of_a_large_fleet(fleet):
    fleet.start_etcd()
    fleet.start_hosts("first")
    fleet.create_vm("web", "first")
    for first_index in range(0, KEY_COUNT, KEYS_PER_TRANSACTION):
        puts = "".join(f"put /cutover/usage/host{first_index + offset} x\n"
                       for offset in range(KEYS_PER_TRANSACTION))
        fleet.run_etcdctl("txn", input_text=f"\n{puts}\n\n")
    with limit_memory(fleet.get_pid("first"), "RLIMIT_DATA", 11):
        time.sleep(MEASUREMENT_LIFETIME_SECONDS)
        fleet.send_signal("first", signal.SIGTERM)
        wait_until(lambda: "too little memory" in fleet.read_log("first"),
                   "the host has refused the listing")
    fleet.run_etcdctl("del", "--prefix", "/cutover/usage/host")
    fleet.start_hosts("second")
    wait_until(lambda: fleet.get_exit_status("first") is not None, "the host has drained itself")
    assert fleet.get_exit_status("first") == 0
    assert fleet.get_vm("web")["host"] == "second"
