"""Restores of etcd from a backup, at any moment of the other faults."""

import contextlib
import subprocess

from history import Backup, record_fault
from test_directory_recovery import erase_disk, restore_disks, run_etcdctl


@contextlib.contextmanager
def record_restore(run, backup):
    """Erase every member, and after the block restore it from `backup`."""
    with contextlib.ExitStack() as stack:
        for member in run.members:
            stack.enter_context(run.node_locks[member])
        fault = stack.enter_context(record_fault(run, "restore", run.members, backup.name))
        run.has_restored = True
        for member in run.members:
            erase_disk(run.cluster, member)
        fault.exit_time = run.history.get_time()
        yield
        restore_disks(run.cluster, backup)
        fault.restart_time = run.history.get_time()
        for member in run.members:
            run.cluster.run("cluster", "restart", member)


def save_backup(run, member):
    """Return the backup's path, or None if `member` did not give one."""
    path = run.cluster.directory / f"backup{next(run.id_counter)}"
    start = run.history.get_time()
    with contextlib.suppress(subprocess.TimeoutExpired):
        run_etcdctl(run.cluster, member, "--command-timeout=5s", "snapshot", "save", path,
                    expected_status=None)
    run.history.add(Backup(path.name, start, run.history.get_time()))
    return path if path.exists() else None


def inject_restores(run, rng):
    """Some restores interrupt the recovery from the last one, and some use a backup from it."""
    backups = []
    while not run.stop_faults.wait(rng.choice((1, 5, 15, 20, 25))):
        backups += filter(None, [save_backup(run, rng.choice(run.members))])
        if backups and not run.stop_faults.wait(rng.uniform(0, 5)):
            with record_restore(run, rng.choice((backups[-1], rng.choice(backups)))):
                pass
